# A restore onto a full disk claimed 30 epochs a second

- **Found by** an independent tester (a model). That exceeded the margin of a later central restore, and versions fell.
- **Cause.** Each connection dropped the granted epoch, and the download reset the backoff.
- **Fix.** The grant and the downloaded days are kept until the epoch is saved, and a failed adoption backs off.
- **Cost.** None.
- **Test.** `uplink.TestFailedRestoreKeepsItsEpoch`
