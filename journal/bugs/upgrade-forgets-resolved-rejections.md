# Rejections that were resolved under 0.5.0 count twice after the upgrade

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** After an upgrade and a takeover, the days had 22,000 cents for 16,000, and were exact.
- **Cause.** Only a new rejection marks its day, and only settled days were compared with their replay.
- **Fix.** A line with an estimated arrival precedes the upgrade of its outbox. Its day is unverified if the replay adds to cells that were whole.
- **Cost.** The lines still count twice, under a flag. A late sale that the lost gateway never had flags such a day too. `TestReplayFlagsALineThatItsEstimatedArrivalMisdates` expected an exact day for this very input, timely lines that precede a claim and that the cells lack. It now expects a flag there, and an exact day if the cells have them.
- **Still open.** An outbox that still runs 0.5.0 sends no estimate. Proposed, not built: make each day of a line without any confirmation suspect. The test harness's lanes send none, so their late sales need confirmations first. A day that was open or withheld at the takeover is not compared either.
- **Test.** `gateway.TestReplayWithoutArrivalTimesFlagsOnlyTheDaysOfMisdatedLines`. Marked: `gateway.TestReplayWithoutEstimatesFlagsAResolvedRejection`.
