# A closed day or an estimate hides a misdated line of a 0.5.0 outbox

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** 0.5.0 rejected 12 sales that were dated 47 hours ahead, and they were entered again. After an upgrade and a takeover their stated day had 8,000 cents for 2,000, and was exact.
- **Cause.** After a pause of over 24 hours every line counted as ahead, so none refuted another. And an upgraded relay's estimate counted as an arrival time, although it is raised by up to 24 hours towards the line's date.
- **Fix.** A second jump accepts the lines before it as timely. Lines with an estimate enter the [order](old-outbox-replays-a-misdated-line.md) too.
- **Cost.** The lines still count twice, under a flag. In an outbox of 0.5.0, a late sale from before the latest closure can flag the days that a takeover finds open.
- **Test.** `gateway.TestReplayWithoutArrivalTimesFlagsOnlyTheDaysOfMisdatedLines`.
