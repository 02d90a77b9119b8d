# A clean restart beside two dead members and an excluded one stops queries (open)

- **Found by** an independent tester (a model). The [in-sync majority](../decisions/in-sync-majority.md) introduced it; 0.5.0 answers.
- **Symptom.** Of five members, a0 is excluded. a2 and a3 die, and then a0 returns. Queries are answered until a1 restarts after SIGTERM. Then all get 503, until a2 or a3 returns or they are removed with `--lost`. The manual said that only edits wait.
- **Cause.** a0's readmission is an edit, so it stays excluded. The [witnesses](../decisions/witnessed-stop.md) a0 and a4, with a1, are only two of the four in-sync members, so a1 does not recover.
- **Tests.** `simulation.TestMemberRecoversAfterACleanStopBesideAnExcludedMember` is expected to fail. In `TestMemberRecoversAfterACleanStopBesideAReadmittedMember`, a0 returns first.

## Options

Neither was implemented.

| Option | Verdict |
|---|---|
| Accept witnesses that are any majority, as before | Unsafe. If a2 and a3 are only cut off, a1 can recover from them, commit an edit with them, and boot from its image beside a0 and a4. These three see the same in both histories. |
| Also end the recovery from half of the in-sync members | It brings back the [wait after a crash beside a lost site](restart-beside-a-lost-site-stops-queries.md), which needs one failure fewer. |
