# A malformed refund in a watched file left its sale's day exact

**Found by** an independent tester (a model). Release 0.5.0 flagged both days of a JSON line, and stalled on a CSV row.

**Symptom.** A void of a sale of day 0 lacked its last brace, or had an unclosed quote. Only its own day was a gap, and day 0 was exact with 0 of 1,000 refund cents.

**Cause.** [To reject it alone](bad-record-blocks-watched-file.md), the reader replaced the record by a placeholder, which had no type or original.

**Fix.** The record's text now gives its link, by the rule for [unreadable refunds](../decisions/days-of-unreadable-refunds.md).

**Tests.** `importer.TestMalformedJournalRecordKeepsWhatIsReadableOfItsLink`, `watch.TestMalformedRefundsOfOneReadShareTheirWindow`, and the step "malformed refund" of the random histories.
