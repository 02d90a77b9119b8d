# Totals without a count ended the gap of an unreadable void

**Found by** an independent tester (a model).

**Symptom.** The void of yesterday's sale had an unquoted comma, or no original. Net sales were 43,500 for 42,500 cents, exact.

**Cause.** A rejected row counted as a void only beside a usable original.

**Fix.** A void without one reports each day of the correction window under one id. Only the corrected receipt, or the count of the void's own day, resolves them.

**Failed attempts.** Taking every row of an unknown type for a void, as the tester suggested, was not built: one unmapped tip would flag a month. A row is a void if its type, or any field of a shifted row, says so.

**Tests.** `importer.TestVoidWithoutAReadableOriginalNeedsItsDaysCount`.
