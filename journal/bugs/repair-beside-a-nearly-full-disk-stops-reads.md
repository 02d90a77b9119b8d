# A repair stopped all reads beside a nearly full disk

- **Found by** an independent tester (a model). 0.5.0 has it too.
- **Symptom.** One of three aggregators was dead, and a survivor's disk had space for a vote but not for the catalog. Once the automatic repair started, every query got 503. Without a repair, or with no space at all, queries were answered. An operator's move or `--lost` had the same effect.
- **Cause.** The move committed with that survivor's vote, and the survivor could not install it. The two survivors then had different placements, so they formed no quorum, and none to cancel the move.
- **Fix.** A repair changes no signed object, so it no longer rewrites the two catalog files. And a member casts no vote unless its disk has space for the catalog, so a nearly full disk acts like a full one.
- **Failed attempt.** To reserve the space only when a member accepts a proposal. The proposer has accepted by then, and confirms no catalog while its proposal changes the members, so `--lost` would still have stopped all queries. The promise needs the check too.
- **Cost.** Two `stat` calls for each vote, and a trial write if the available space looks too small. A member with less free space than its catalog and 64 KiB takes no part in edits or exclusions.
- **What remains.** The space is checked, not reserved, so it can run out between the vote and the installation. A quota that `statfs` does not report escapes the check. The node then retries until space is freed.
- **Tests.** `cases.TestReadsContinueIfASurvivorCannotSaveTheCatalogOfARepair`, and `register.TestMemberWithoutSpaceForTheCatalogCastsNoVote`, which needs to mount a tmpfs.
