# Rejections that were resolved under 0.5.0 count twice after the upgrade

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** After an upgrade and a takeover, the days had 22,000 cents for 16,000, and were exact.
- **Cause.** Only a new rejection marks its day, and only settled days were compared with their replay.
- **Fix.** A line with an estimated arrival precedes the upgrade of its outbox. Its day is unverified if the replay adds to cells that were whole.
- **Cost.** The lines still count twice, under a flag. A late sale that the lost gateway never had flags such a day too. `TestReplayFlagsALineThatItsEstimatedArrivalMisdates` expected an exact day for this very input, timely lines that precede a claim and that the cells lack. It now expects a flag there, and an exact day if the cells have them.
- **Second fix.** An outbox that still runs 0.5.0 sends no estimate, so a line of protocol 1 is suspect too, at the same cost, if a gateway of 0.5.0 may have judged its day. Each version states the last such day, in `unmarked_through`.
  Without that limit, late sales flagged their days in up to 7 of 80 random failovers. The lanes of the gateway's test harness had named no protocol; they now name 2 unless a test asks for 1.
  An open day has [its own rule](resolved-rejection-of-an-open-day-counts-twice.md).
- **Test.** `gateway.TestReplayWithoutArrivalTimesFlagsOnlyTheDaysOfMisdatedLines`, `gateway.TestReplayWithoutEstimatesFlagsAResolvedRejection`.
