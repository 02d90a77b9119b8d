# A CSV file that ended in 0x1A was refused as cut

**Found by** an independent tester (a model).

**Symptom.** The message said that the last line had one field, and did not name the byte.

**Cause.** The DOS end-of-file byte was a row.

**Fix.** It is an empty one.

**Tests.** `importer.TestDOSEndOfFileByteIsNoRow`.
