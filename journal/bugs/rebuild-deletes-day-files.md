# The loss of both checkpoints deleted intact day files

The project had noted this bug, and an independent tester (a model) reproduced it: after a central loss, a start with both checkpoint files damaged deleted the day files, the last copy of the days before the log. Those days were 0 and `complete`.

Only the checkpoint listed the days and their digests, so the rebuild began with no cells.

The rebuild now takes the list from the files. A file lacks the changes that were still in the checkpoint's overlay, and a small day has no file, so each recorded day before the log is a gap until the aggregators restore it or evidence proves it.
A file that can hold a late posting of a sale in the log is not used, since that sale would count twice.

Test: `gateway.TestLossOfBothCheckpointsKeepsTheDayFiles`.
