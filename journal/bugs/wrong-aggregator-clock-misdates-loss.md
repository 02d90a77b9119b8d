# One aggregator's wrong clock dated a replaced gateway's loss

- **Found by** an independent tester (a model).
- **Symptom.** With a clock 12 hours slow, the gap ended yesterday, and today was exact with 2,400 of 3,600 cents. With one 30 days ahead, the next 30 days were gaps without hours or categories.
- **Cause.** An adoption saves the start time once, and took it from whichever aggregator answered first.
- **Fix.** Before a claim, [a third clock decides](../decisions/disputed-clocks.md). If none could, the gap is extended when the clocks agree.
- **Test.** `links.TestGatewayClaimsOnlyUnderAClockThatAnotherConfirms`, `uplink.TestDisputedClockNeedsASecondOneOrASecondRound`, `gateway.TestLossGapReachesTheConfirmedStart`
