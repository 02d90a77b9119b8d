# A void after a restart broke the reserve

- **Found by** a developer (a model), who ran `privacy.TestPropertiesHoldOnRandomHistories` with `-histories 3000`: a cell depended on a restart. The default count of histories passed.
- **Symptom.** Between a restart and the next release, a void could cancel one of the open hour's last 10 buyers, so that the close posted the other nine late.
- **Cause.** [The first fix](void-breaks-reserve.md) left those buyers out of the fold snapshot, on the argument that a late posting is flagged. That made the fold depend on restarts, which the model forbids.
- **Fix.** Version 6 of the snapshot ends with them. They are shoppers of pending sales, so it holds no new hash.
- **Not chosen.** Deriving them from the pending sales at a start: whether a reserve needs the open hour is a result of the last run.
- **Cost.** About 10 bytes for each buyer since the last run, on a day whose reserve needs them.
- **Tests.** `privacy.TestRestartKeepsTheReserveOfTheOpenHour`, and the model with 3,000 histories.
