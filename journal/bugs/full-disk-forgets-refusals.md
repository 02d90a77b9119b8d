# A till's outbox forgot its refusals on a full or failed disk

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** A disk filled overnight, `Append` refused 400 sales, and the till restarted. The day was exact with no sales. So it was after a failed write.
- **Cause.** [The refusals](full-till-outbox-leaves-day-exact.md) were in the log's state record. The daily segment has no allocated space, and a failed log takes no commit.
- **Fix.** The name of an empty file has the consecutive refusals so far, and each refusal renames it. The next commit of a line, or the first of the next process, takes them over. The log is the fallback, and `Close` tries again and reports a failure. A crash no longer extends the downtime to the next open.
- **Considered and rejected.** A preallocated file, like the gateway's `failed-days`: a file size limit, and a full copy-on-write file system, refuse an overwrite too.
- **Cost.** One rename and one fsync of the directory for each refusal.
- **Open.** A disk that accepts no write at all until the process ends records nothing. The next process then has the files of a till that was idle and lost power, which is an ordinary day. Only the failing process can tell the two apart, by a report to a gateway, and its sender stops with the log. For an offline till, as in the marked test, the two histories have the same input and need different outputs.
- **A report by a connected till,** examined by a second developer (a model), and not built. The protocol has no lasting form of it: the next batch replaces `pending`, and the next claim replaces `losses`, and the restarted till has forgotten both. So the gateway would have to keep the report, and pass it to its successor. It would also miss each sale after the till's failed attempt to open its outbox again.
- **Tests.** `outbox.TestRandomRefusalsOutlastRestartsAndRetractTheirDates`; `outbox.TestRefusalOutlastsADiskThatAcceptsNoWrite` is marked
