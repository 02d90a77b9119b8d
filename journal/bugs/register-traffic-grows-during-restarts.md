# The register's traffic grows while nine members restart repeatedly

**Open.** It costs network and processor time. No run gave a wrong answer or lost an edit.

- **Found by** a second reader (a model), who asked why the simulation of nine members needed three times the event limit.
- **Symptom.** Seed 10547 of `simulation.TestRegisterHoldsWithSixAndNineMembers` passes 3,000,000 events. Without that limit it reaches 370,000 events a second, against about 350 when idle. It is idle again 4 s after the faults end, and keeps every other property.
- **Cause,** from the code and not confirmed by a fix. `HandleReport` cannot order two incarnations of a peer, so a late report of an earlier one counts as a restart. That renews nonces, each of which causes further reports, and some of those are late at the next restart.
- **Wrong guess.** The faults after each save were blamed, and their rate was cut to a third. A seed without any such fault had 831,793 events.
- **Fix.** None was tried.
- **Test.** `simulation.TestRepeatedRestartsKeepTheRegistersTrafficBounded`

Events a second while all nodes crash once a second, in two seeds of 25 s:

| Members | Network | Events |
|---|---|---|
| 9 | No faults | At most 1,673 |
| 9 | 30% delayed | At most 6,899 |
| 9 | 15% lost, 15% duplicated, 2% delayed | From about 1,000 to over 50,000, in 13 and 17 s |
| 6 | The same | At most 894 |
| 3 | The same | At most 259 |
