# After a copy, one day's totals ended the flags of the whole window

An independent tester (a model) copied a running, offline gateway, uploaded late sales of an earlier day, and returned to the copy. The gateway detected the copy. The usual close of that day then made the earlier day exact without those sales.

The window was flagged as the possible target of a lost refund, but stayed proven, and kept its earlier totals.

The lost disk may have accepted a late transaction of any day of the window. Each of those days is now unproven and loses its totals. The cost is one window of totals after a copy; lanes supply that evidence themselves.

Test: `gateway.TestEachDayOfACopysWindowNeedsItsOwnEvidence`.
