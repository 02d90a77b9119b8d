# A takeover forgets an early close

**Found by** an independent tester (a model), before the release of 0.6.0.

**Symptom.** The tills close a day remotely at 00:10, and one basket of 777 cents arrives at 00:20. The standby takes over, before or after that upload, and the store is then idle for a day. The central total steps from 6000 to 6777. Without the close it steps from 4000 to 6777; without the takeover nothing leaves. 0.5.0 has the bug too.

**Cause.** `earlyClosedDays` and `followsEarlyClose` exist only in the fold snapshot. The successor adopts a day without a reserve, and its idle release forces the replayed or new sale.

**Open. Proposed fix,** not tried: at an adoption, add to `earlyClosedDays` each day that the adopted summary shows as released within its late window. A replay after that window also needs the outbox's confirmation time, to set `followsEarlyClose`.

**Test.** `gateway.TestIdleReleaseAfterATakeoverWithholdsASaleThatFollowsAnEarlyClose`, marked.
