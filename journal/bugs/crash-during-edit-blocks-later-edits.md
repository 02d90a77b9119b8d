# A crash during an edit beside a dead member blocked later edits

- **Found by** a developer (a model), from reading; an independent tester (a model) reproduced it.
- **Symptom.** One of three aggregators was dead, and another crashed while it installed an edit. No edit committed until the dead one returned.
- **Cause.** A signed value began without exclusions, and a second round added them. A member that restarted in between had to wait for every voter.
- **Fix.** Edits and adoptions carry the exclusions, as repairs did; see [the decision](../decisions/register-recovery.md).
- **Earlier attempt.** The command waited for the second round, which protected only the restarts that follow it.
- **Test.** `register.TestFirstRecordOfAnEditKeepsTheExclusions`
