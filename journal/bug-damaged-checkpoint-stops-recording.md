# A damaged checkpoint or day file stopped the recording

- **Found by** an independent tester (a model). The gateway refused to start, or refused every request, until someone ran `--rebuild`.
- **Cause.** A rebuild could lose and disclose sales, so it was manual.
- **Fix.** With those bugs fixed, it is automatic, also while running. The sync client then claims a new epoch, since it would otherwise push the emptied state. Until then remote callers get no cells or totals, since a second fold can differ from the first by one basket. An unreadable checkpoint is kept for diagnosis.
- **Failed.** The first version discarded every day file for one damaged one. A reviewer (a model) showed that after a central loss those are the last copy. Only the damaged day is dropped now. For a damaged checkpoint, see bug-damaged-checkpoint-discards-day-files.md.
- **Cost.** The days since the last ack become gaps, and their unacked sales leave as day totals.
- **Test.** `gateway.TestDamagedCheckpointStopsNoRecording`, `TestDayFileDamagedWhileRunningIsFetchedAgain`, `TestDamagedDayFileDeletesNoOtherDay`, `TestDamageIsNeverSilent`
