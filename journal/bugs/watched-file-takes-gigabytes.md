# A watched file took 14 times its size in memory

**Found by** an independent tester (a model).

**Symptom.** A CSV file of 100 MiB took the relay to 1.4 GB. With 1 GiB, it exited at each start.

**Cause.** Each read held the whole file, with all of its rows and receipts.

**Fix.** A read has at most 16 MiB of new text, the unfinished receipts and 256 KiB of context ([rule](../decisions/watched-file-state.md)).

**Tests.** `importer.TestWindowsAreBoundedAndKeepAnIdleLanesReceipt`.
