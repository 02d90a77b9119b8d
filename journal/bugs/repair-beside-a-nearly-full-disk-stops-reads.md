# A repair stops all reads beside a nearly full disk (open)

- **Found by** an independent tester (a model). 0.5.0 has it too.
- **Symptom.** One of three aggregators is dead, and a survivor's disk has space for a vote but not for the catalog. Once the automatic repair starts, every query gets 503. Without a repair, or with no space at all, queries are answered.
- **Cause.** The move commits with that survivor's vote, and the survivor cannot install it. The two survivors then have different catalogs, so they form no quorum, and none to cancel the move.
- **Considered, not built.** A member could reserve the catalog's space before it accepts a proposal. That adds a write of the whole catalog to every vote.
- **Workaround.** Free space on the survivor, which retries the save.
- **Test.** `cases.TestReadsContinueIfASurvivorCannotSaveTheCatalogOfARepair`, marked.
