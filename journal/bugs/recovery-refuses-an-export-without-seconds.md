# A recovery refused an export without seconds

**Found by** an independent tester (a model), before the release.

**Symptom.** The recovery page's last import repeats a day that the till has posted. Without seconds it was refused, or each receipt was a conflict.

**Cause.** A till's transaction matched a receipt only at an equal second.

**Fix.** A lane's day without seconds matches by the minute, if each new receipt has its own transaction, they have three amounts, and most have no match three minutes later. Only the tills' totals verify that day.

**Rejected.** Matching a part of the day would drop another lane's real sales in a busy store. Such an import is still refused.

**Tests.** `importer.TestExportWithoutSecondsRepeatsATillsDay`, `importer.TestExportWithoutSecondsIsNoRepeatOfABusyLaneWithItsPrices`.
