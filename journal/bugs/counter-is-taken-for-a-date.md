# A receipt counter is taken for a date

- **Found by** a developer (a model), by reading. Another reproduced it in a test, not on real processes.
- **Symptom.** The till's 20 ids of day 4 were a counter of ten digits, whose first eight equalled the date. A return named the number 50 receipts earlier, of an imported sale of day 1. That read as day 3, and day 1 had no flag.
- **Cause.** `dateSchemes` [learns a date field](series-of-ids-removed-flags.md) from 10 ids of one day. A counter's leading digits are constant for 100 receipts or more.
- **Open.** No fix was tried. Proposed: accept a field only once it has followed the date on two days. A refund on the till's first day would flag each imported day of the window.
- **Test.** Marked: `gateway.TestCounterThatResemblesADateFlagsTheDayOfItsSale`.
