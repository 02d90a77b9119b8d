# The register's traffic grew while nine members restarted repeatedly

It cost network and processor time. No run gave a wrong answer or lost an edit.

- **Found by** a second reader (a model), who asked why the simulation of nine members needed three times the event limit.
- **Symptom.** Seed 10547 of `simulation.TestRegisterHoldsWithSixAndNineMembers` passes 3,000,000 events. Without that limit it reaches 370,000 events a second, against about 350 when idle. It is idle again 4 s after the faults end, and keeps every other property.
- **Cause.** `HandleReport` cannot order two incarnations of a peer, so a late report of an earlier one counted as a restart. That renewed nonces, each of which caused further reports, and some of those were late at the next restart.
- **Wrong guess.** The faults after each save were blamed, and their rate was cut to a third. A seed without any such fault had 831,793 events.
- **Fix.** While a peer has just echoed the nonce, a report of another incarnation that echoes an older one is dropped, and only answered. A real successor then echoes the present nonce. No restart of the test has over 3,800 events, and nine members need no higher event limit.
- **Test.** `simulation.TestRepeatedRestartsKeepTheRegistersTrafficBounded`

Events a second while all nodes crash once a second, in two seeds of 25 s, before the fix:

| Members | Network | Events |
|---|---|---|
| 9 | No faults | At most 1,673 |
| 9 | 30% delayed | At most 6,899 |
| 9 | 15% lost, 15% duplicated, 2% delayed | From about 1,000 to over 50,000, in 13 and 17 s |
| 6 | The same | At most 894 |
| 3 | The same | At most 259 |
