# A lane kept a gateway's wrong clock

- **Found by** an independent tester (a model), before the release, as a regression of [the lane's clock](../decisions/lane-clock.md).
- **Symptom.** A standby that was 3 days fast took over for the first time. A relay then claimed 3 days ahead, and a day on which it was cut off was exact with 576,000 of 616,000 cents. With a standby 30 hours slow, 112 valid sales were `future_time` on every gateway.
- **Cause.** A gateway offered the clock of its first start as `system`, although nothing had checked it. Once the aggregators disputed it, its replies set no clock, so the lane kept the wrong one. Claims were limited by the gateway's latest clock, while releases follow the trusted one.
- **Fix.** A gateway's clock is `unverified` until an aggregator or an operator has agreed with it, and a lane takes it only within 10 minutes of its own. An unchecked lane that disagrees claims no new time. Claims end at the later of the trusted time and the aggregators', and are cut when that steps back. A gateway that has had no aggregator's time does not limit a confirmation by its own.
- **Wrong guess.** I expected the lanes' right clock to end the rejections. The slow standby still rejected 28 replayed sales in its first seconds, and its successor inherited that gap.
- **Considered and rejected.** Unchecking the lane at a disputed reply: its later lines would get the late confirmation of the process's first reply, which precedes them. Letting an unchecked lane take any unverified time: it would correct its losses and downtimes by a wrong clock, which cannot be undone.
- **Second fix.** After the failback from a slow standby, that day was `posted_late`. The standby's sales were ahead of its clock, so it bounded them by the end of their day, and its successor had to book all later sales of that day without their shoppers. It now bounds them by the aggregator's time. The first guess, that its released time steps back, was wrong. `gateway.TestFailbackFromASlowStandbyPostsNothingLate` shows it.
- **Cost.** A lane that starts with a wrong clock, under a gateway that has been offline since its own start, is missing until the store is online.
- **Test.** `relay.TestNoClaimCoversARefusedOrLostLine`, `gateway.TestClockIsUnverifiedUntilAnAggregatorAgrees`, `gateway.TestClaimEndsAtTheTrustedTime`, `gateway.TestSlowUncheckedClockRejectsNoConfirmedSale`
