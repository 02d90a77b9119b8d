# A forced edit gave excluded members their vote back

- **Found by** an independent tester (a model), as a lead beside [a forced removal](forced-removal-bypasses-witnesses.md).
- **Symptom.** Of three members, a was excluded. It returned while c was cut off, and the operator changed c's address, or ran `cluster recover`. Then a and b committed edits without c, from which b on an old disk would recover.
- **Cause.** A forced value was installed without the exclusions in force.
- **Fix.** It keeps them, unless it declares an in-sync member lost ([since narrowed](true-lost-removal-drops-exclusions.md)). Edits then wait for c, as writes do.
- **Left.** Only a node that knows of the exclusion adds it. If the command reaches none that does, the value spreads without it.
- **Failed attempt.** The first test restarted a, which then was not ready, and passed without the fix.
- **Test.** `register.TestForcedEditLetsNoExcludedMemberCommitWithoutAnInSyncOne`
