# A forward clock step flags a lane (open)

- **Found by** an author of the fixes of 0.6.0 (a model), by reading the new rule.
- **Symptom.** A forward clock step of 30 s or more at both relays makes its day `missing_lane`, although nothing is lost.
- **Cause.** `isPause` takes such a step for a suspension.
- **Why no fix is possible.** In one history, both machines' clocks are two minutes slow, and NTP steps them forward. In the other, their host suspends both for two minutes, a till fails to post a sale, and NTP steps them after the resumption. The monotonic and boot clocks show no time in either, and no request arrives. While the store is offline, no outside clock has timed the interval. Only the second history lacks a sale.
- **Failed attempt.** [A higher threshold](clock-step-makes-relay-downtime.md) only [hid the suspensions below it](short-suspension-hides-refused-sales.md).
- **Considered, not built.** Letting a gateway's reply refute the pause. A gateway on the suspended host whose clock is not corrected yet gives the same reply, and a claim cannot be retracted. Where both relays' clocks step, those of the gateways beside them step too.
- **Method.** The clocks of a `synctest` bubble cannot diverge, so the test passes a wall clock step to `isPause` and applies its verdict.
- **Test.** `relay.TestForwardClockStepOfBothRelaysFlagsNothing`, expected to fail.
- **Second reading.** A second developer (a model) tried to refute this, by reasoning. The kernel reports that a clock was set, and a time daemon its offset, but both also follow a resumption. The relays cannot time each other, since one host can suspend both. Both histories are flagged, and `tills_retry` or totals end that, so the argument stands.
