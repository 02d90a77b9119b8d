# Import: a corrected file leaves its gap

- **Found by** an independent tester (a model). It did after a file of shifted rows, a reused number, and over 2,000 rejections with a linked return.
- **Cause.** The reports asked for evidence that no correction has.
- **Fix.** Shifted rows are matched by their times, and reused numbers by the rows without numbers. An original's day shares the daily report of its return.
- **Cost.** A file whose times have all shifted too still needs a manual resolution. No stored format changed.
- **Test.** `internal/importer`: TestCorrectedFileEndsTheGapOfShiftedRows, TestCorrectedFileEndsTheGapOfAReusedNumber, TestDailyReportOfAnOriginalsDayEndsWithItsReturn.
