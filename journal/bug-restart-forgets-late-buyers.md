# A restart forgot the late buyers

An independent tester (a model) found it. Nine late buyers, a checkpoint and a restart, and nine more left their day exact until the next release.

- **Cause:** The count was in no checkpoint, and a start applies only the later log.
- **Fix:** The checkpoint has the buyers' hashes, as it has those of the fold.
- **Cost:** One more checkpoint field.
- **Test:** `gateway.TestLateBuyersCountAcrossARestart`
