# A takeover forgets an early close

**Found by** an independent tester (a model), before the release of 0.6.0.

**Symptom.** The tills close a day remotely at 00:10, and one basket of 777 cents arrives at 00:20. The standby takes over, before or after that upload, and the store is then idle for a day. The central total steps from 6000 to 6777. Without the close it steps from 4000 to 6777; without the takeover nothing leaves. 0.5.0 has the bug too.

**Cause.** `earlyClosedDays` and `followsEarlyClose` exist only in the fold snapshot. The successor adopts a day without a reserve, and its idle release forces the replayed or new sale.

**Fix.** A version lists each ended day that is open. So an adoption closes the unlisted days that are still in their late windows, which its own versions then show to a second successor.
Those days, and the earlier ones that the version lists as withheld or posted late, become `unforced_days`. The idle release forces neither their sales nor their corrections. So does [a listed day without a reserved hour](takeover-forgets-the-close-of-a-withheld-day.md).

**Considered,** not built:

| Option | Why not |
|---|---|
| Only keep the closes | A replayed sale can be a correction, which has no mark, and a takeover after the window finds no close. |
| Mark a replayed sale by its outbox's confirmation time | After the window, nothing shows whether the day had closed early. A store without lanes has no such time. |
| Force no day before the adoption, or none without a reserved hour | A reserve in a day cell lists no hour, so an ordinary night takeover could withhold its day over a weekend. |
| Send the early closes in the summary | It changes the protocol, and misses a predecessor of 0.5.0. |

**Cost.** If the store goes idle after an adoption, a few late sales of an unforced day wait for the next trading day or a local settle, even if they arrived after the window. The day is listed under `withholding`.
The successor does not know a downtime that has extended the window of a closed day. A sale that arrives in that extension, after the last version, is [forced like any sale after the window](remote-settle-of-an-idle-store.md#the-idle-release-stays).

**Test.** `gateway.TestIdleReleaseAfterALossWithholdsASaleThatFollowsAnEarlyClose` has eight schedules of takeovers. Each fails without the fix, and reconciles without the close.
