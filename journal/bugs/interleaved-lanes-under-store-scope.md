# Another lane's receipt ended an unfinished one

**Found by** an independent tester (a model).

**Symptom.** Under `receipt_scope: store`, two lanes wrote to one file, and half a receipt was recorded: 1,000 cents less, and a gap.

**Cause.** The lane was parsed from the id, which has none under that scope.

**Fix.** The CSV reader gives each row's lane column.

**Tests.** `importer.TestWindowsAreBoundedAndKeepAnIdleLanesReceipt`.
