# An upgraded watcher skipped the new receipts of a rewritten export

**Found by** an independent tester (a model).

**Symptom.** A till rewrote a cumulative export, with the same first 1,024 bytes, between the relay's first listing after 0.5.0 and its first read. The day was exact with 321,000 of 340,000 cents.

**Cause.** The first listing checked the hash of the bytes that 0.5.0 had saved, and kept only their number. The later read took fingerprints of whatever was there by then, as saved receipts. A finished file had no hash at all.

**Fix.** The record keeps a hash of those bytes, without the mapping, and each such read checks it. A difference is a rewrite of unread content: the whole file is sent, and its days are a gap, since the receipts that 0.5.0 held are unknown.

**Cost.** The first listing reads each finished file once more. The tester's day has the right sum and a gap, where a restart without an upgrade leaves it exact.

**Test.** `watch.TestRewriteBeforeTheFirstReadAfterAnUpgradeIsSaved`.
