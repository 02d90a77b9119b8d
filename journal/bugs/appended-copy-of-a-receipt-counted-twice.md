# A receipt that was appended twice to a watched file counted twice

**Found by** an independent tester (a model). 0.5.0 has it too.

**Symptom.** Each appended export started with the last receipt of the one before, so its rows were A, B, A, B. Another receipt had an item that was scanned twice. The day was exact with 43,000 cents for 40,000.

**Cause.** Once a file showed that its till writes equal rows, `rejectEqualRows` accepted each wholly repeated receipt. An import's day then still needs totals, and a watched day does not.

**Fix.** In a watched file, a receipt that wholly repeats several different rows is rejected, unless a subtotal, line numbers or `writes_equal_rows` decide. Using the boundary between two reads as evidence was not chosen: a till that writes each scan has such boundaries too, and a downtime hides them.

**Cost.** A basket that really is A, B, A, B is a gap until the mapping has `writes_equal_rows`.

**Remaining.** The copy of a receipt of one row still counts as a second scan, if the file shows such scans. The bytes are the same, and rejecting those would flag nearly every day of such a till.

**Test.** `watch.TestAppendedCopyOfTheLastReceiptIsAGap`.
