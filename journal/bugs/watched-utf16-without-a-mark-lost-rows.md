# A watched UTF-16 journal without a byte order mark lost rows

**Found by** an independent tester (a model), before the release of the rewritten watcher.

**Symptom.** Under `encoding: utf-16le`, rows after an idle time were never recorded: 22,000 of 40,000 cents on an exact day. Under `utf-16be` nothing was.

**Cause.** A window was decoded only by a byte order mark. Its lines were then split in raw UTF-16, where CR LF counted as two, so each record got too low an offset and passed for one already saved. The removal of leading NUL bytes also shifted big-endian text by a byte.

**Fix.** A CSV file is decoded from the mapping's UTF-16 before it is split, and NUL bytes are removed in whole code units. JSON Lines and POSLog ignore the key, as in an import.

**Test.** `watch.TestUTF16JournalNeedsNoByteOrderMark`.
