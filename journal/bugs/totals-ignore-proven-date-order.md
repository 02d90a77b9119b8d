# A totals file was refused although its dates proved their order

**Found by** an independent tester (a model).

**Symptom.** `2/3/2025` was ambiguous beside `2/14/2025`.

**Cause.** In an export, a date that occurs once can be a typing error, and proves nothing. In a totals file each date occurs once.

**Fix.** One date is enough there, since a misread total only makes its day differ.

**Tests.** `importer.TestOneDateProvesTheOrderOfATotalsFile`.
