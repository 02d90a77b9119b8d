# Import: a repeat ended the gap of other sales with its numbers

- **Found by** an independent tester (a model).
- **Symptom.** A till restarted its numbers, and its new receipts were conflicts. Importing the earlier export again made the day exact without them.
- **Cause.** Any receipt with the lane and number within an hour was the correction, also of an invalid receipt.
- **Fix.** The margin is 59 seconds plus the span of the rejected rows, and 59 seconds for a conflict at another time.
- **Cost.** A receipt whose time is corrected by more than that can need a resolution.
- **Test.** `importer.TestRepeatDoesNotEndTheGapOfAReusedNumber`
- **Second tester.** The finished copy of an open POSLog transaction has a later time, so that rejection keeps its hour (`TestPOSLogFinishedCopyEndsTheGapOfAnOpenTransaction`).
