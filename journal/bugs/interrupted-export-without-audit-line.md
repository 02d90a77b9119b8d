# An interrupted export had no audit line

- **Found by** an independent tester (a model).
- **Symptom.** An aggregator was killed 4 s into a download, and its log lacked the request.
- **Cause.** A request was logged only at its end.
- **Fix.** A streamed reply is also logged before its first byte, with the outcome `started`.
- **Test.** `server.TestStreamedReplyIsLoggedBeforeItsFirstByte`
