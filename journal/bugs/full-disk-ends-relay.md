# A full disk ended the relay

- **Found by** an independent tester (a model).
- **Symptom.** The relay answered 507 and exited three times before it answered 503. Nothing was lost or doubled.
- **Cause.** A peer may already have the staged entries, so a commit of entries that meets a full disk must fail the outbox. Only a failed commit without entries made it refuse new lines, and a restart forgot that.
- **Fix.** A line is staged only once the log's padding has room for it. A full segment is replaced before that, by a commit without entries.
- **Failed attempts.** Allocating one more padding for a commit that starts a segment: a disk of 60 KB then refused lines for good. Freeing space in a loop: it replaced a segment without entries for ever. Allocating no slack: the state outgrew its estimate in 1 of 300 histories.
- **Wrong guess.** The marked test had never shown the bug: its line of 4,000 bytes fitted the padding, and it failed because there was no error at all.
- **Cost.** Once in 32 KiB, a request waits for the commit in progress before it is staged. Each segment takes one more commit.
- **What remains.** The outbox still fails if a copy-on-write file system refuses allocated space. [Large annotations](large-annotation-fails-a-full-outbox.md) and [the day's new segment](daily-segment-fails-a-full-outbox.md) were fixed later.
- **Tests.** `outbox.TestFullDiskRefusesALineWithoutFailingTheOutbox`, `outbox.TestOutboxThatFillsItsDiskKeepsExactlyTheConfirmedLines`.
