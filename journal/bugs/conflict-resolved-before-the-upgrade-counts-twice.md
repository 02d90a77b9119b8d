# A conflict that was resolved under 0.5.0 counted twice without a flag

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** 15 conflicts were entered again and resolved under 0.5.0. After the upgrade and the deletion of their ids' owners, a relay restarted on an empty directory. The day was exact with 5000 cents, not 3500.
- **Cause.** 0.5.0 kept no removed conflict and no mark, and its lines have only an estimated confirmation. [Both rules for repeated lines](repeated-delivery-saves-a-conflict.md) need one of those.
- **Fix.** A replay or a copy that saves a line with an estimate makes its day unverified, if 0.5.0 may have judged that day and the origin's cursor covers the estimate. So it does for the day of a return's sale. A successor's first replay has no such cursor.
- **Not built.** Dropping the line. An estimate can precede the confirmation, so the copy may be its only delivery.
- **First attempt.** That rule alone left three variants exact at 5000 cents, on real processes: a refilled relay that still runs 0.5.0, and a stopped peer that returns with either release. Now a line of protocol 1 is judged by its own time. A relay's line also counts if its peer's cursor covers it and is ahead of its own, since 0.5.0 records no origin. Requiring that its own does not cover it missed a sale that was dated just before the relay stopped.
- **Cost.** The line still counts twice, under the flag. On a day that 0.5.0 may have judged, a valid line of 0.5.0 that is over 10 minutes late can flag its day too: if a replay first brings it, or only one relay had it and [that relay was behind at the upgrade](old-relay-that-falls-behind-flags-the-upgrade-day.md).
- **Tests.** `gateway.TestCopyOfALineThatAnEarlierReleaseMayHaveRejectedFlagsItsDays`, `gateway.TestLateRelayFlagsALineThatAnEarlierReleaseMayHaveRejectedFromItsPeer`, `gateway.TestReplayOfProtocol1FlagsALineThatAnEarlierReleaseMayHaveRejected`
