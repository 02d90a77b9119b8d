# Net sales fall short after a restore, log damage and two replays (open)

- **Found by** the developers (models), with an independent tester's random load on real processes. It also occurs on 2bed0dd.
- **Symptom.** With a window of 5 days, a gateway was restored from a backup, and its log was damaged hours later. A whole replay followed each fault, without control totals. In about half of the runs, net sales ended 15,256 to 25,981 cents short of 10,592,989. The answer was partial, with gaps.
- **Cause.** Not found. The second replay was refused for the days whose raw data was deleted. Whether control totals end the shortfall was not tested.
- **Test.** None: it has not been reduced to a unit test.
