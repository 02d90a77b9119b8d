# Concurrent commands took gigabytes of a gateway's memory

- **Found by** an independent tester (a model).
- **Symptom.** 40 malformed bodies of 1 MB for `POST /v1/rejected` peaked at 1,588 MiB. Now 222.
- **Cause.** Only transactions passed admission, and a decoded list is up to 35 times its text.
- **Fix.** Every route reads its body through the same admission. Commands over 4 KiB are decoded and served 1 MiB at a
  time.
- **Considered.** The first test counted buffered bytes, which were never the problem. It now counts the commands in
  progress.
- **Cost.** Large commands wait for each other.
- **Test.** `server.TestOnlyOneLargestCommandIsInProgress`
