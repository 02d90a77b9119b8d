# A negative shopper id counted twice

- **Found by** an independent tester (a model).
- **Symptom.** Five people, each spelled `-700` and `-700.0`, made a cell. So did a Greek id in capitals and with a final sigma.
- **Cause.** Numbers were normalized only without a sign, and the case was only lowered.
- **Fix.** The sign is kept and the rest normalized. Case is folded through the capital. The hash that 0.5.0 stored takes the path that ids with capitals already had, so a replay is no conflict and no person counts under both.
- **Test.** `gateway.TestSpellingsOfOneShopperCountOnce`, `gateway.TestRecordUnderAFormerSpellingIsNoConflict`
