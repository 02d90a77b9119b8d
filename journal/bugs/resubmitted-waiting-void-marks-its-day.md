# A resubmission that saved nothing marked a waiting void's day

- **Found by** an independent tester (a model), on real processes. It is a regression of [the earlier mark](takeover-loses-a-confirmed-resubmission.md).
- **Symptom.** The operator resubmitted the whole list, which had only a void of an unknown id. Nothing was saved. After one clean takeover, 3 of 8 days were exact.
- **Cause.** The permanent mark precedes the verdict, and exempted only misdated lines.
- **Fix.** The check of a void runs before the mark. One that would wait again marks nothing, unless the same request may save its original.
- **Not built.** A dry run of the whole batch, which needs a rollback of the log and the links. A lane's `conflict` or `store_closed` line has marked its day already.
- **Cost.** One more lookup for each resubmitted waiting void.
- **Test.** `gateway.TestResubmittedVoidMarksItsDayOnlyWithItsOriginal`
