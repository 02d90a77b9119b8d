# A failed direct post misses the standby's poll (open)

- **Found by** a developer (a model), by reading. A Go test reproduced it.
- **Symptom.** A direct return fails on a failing disk, and the standby takes over without [the failed days](takeover-forgets-a-failed-direct-post.md). Its sale's day is exact.
- **Cause.** The gateway died or hung before the next poll, or the standby runs 0.5.0 and ignores them. The successor's input then equals that of a clean takeover, so the test has one case for all three.
- **No fix was tried.** A flag would follow every takeover.
- **Test.** `gateway.TestLossFlagsAFailedDirectPost`, marked.
