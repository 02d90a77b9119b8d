# A clean restart beside two dead members and an excluded one stops queries (open)

- **Found by** an independent tester (a model). The [in-sync majority](../decisions/in-sync-majority.md) introduced it; 0.5.0 answers.
- **Symptom.** Of five members, a0 is excluded. a2 and a3 die, and then a0 returns. Queries are answered until a1 restarts after SIGTERM. Then all get 503, until a2 or a3 returns or they are removed with `--lost`. The manual said that only edits wait.
- **Cause.** a0's readmission is an edit, so it stays excluded. The [witnesses](../decisions/witnessed-stop.md) a0 and a4, with a1, are only two of the four in-sync members, so a1 does not recover.
- **Tests.** `simulation.TestMemberRecoversAfterACleanStopBesideAnExcludedMember` is expected to fail. In `TestMemberRecoversAfterACleanStopBesideAReadmittedMember`, a0 returns first.

## Options

| Option | Verdict |
|---|---|
| Accept witnesses that are any majority, as before | Unsafe. If a2 and a3 are only cut off, a1 can recover from them, commit an edit with them, and boot from its image beside a0 and a4. These three see the same in both histories. |
| Also end the recovery from half of the in-sync members | It brings back the [wait after a crash beside a lost site](restart-beside-a-lost-site-stops-queries.md), which needs one failure fewer. |
| Accept witnesses that are a majority with half of the in-sync members. A process that has recovered from the other half answers, but *abstains* until a witness can have seen it. | Built and rejected; see below. |

## The attempt

Reports got a flag `abstains`, and such a vote counted in no quorum. An abstaining process named no witnesses at its own stop. The marked test passed, and so did 2,000 new seeds of each of six profiles of the register. Its cost within the fault model was small: with an odd number of members, one excluded and the largest minority dead, edits waited after a crash.

It adds a wrong answer outside that model, and so would any fix:

1. a1 stops beside a0 and a4, and starts again. It must recover.
2. a1 stops beside them. They are destroyed, a2 and a3 return, and the operator removes a0 and a4 with `--lost`.
3. As 2, but a0 and a4 are only cut off, and a1 later boots from an image of its stop beside them.

The three get the same messages in 1 and 3. Today 3 gets 503. With the attempt it recovered under the old record, which widens [the bug of a false `--lost`](forced-removal-bypasses-witnesses.md). An outage was preferred to a wrong answer.
`simulation.TestNoProcessRecoversFromRemovedWitnessesBesideAnExclusion` has history 3. It and the marked test cannot both pass.
That was measured again with the first option, a change of one line: the marked test passed, and in history 3 the image recovered under record 1 after record 2.
