# A return of an imported sale before the upgrade left both days exact

**Found by** an independent tester (a model), before the release.

**Symptom.** 0.5.0 imported history, and the till returned 12 of its sales. After the upgrade the refunds were on the wrong day, without a flag.

**Cause.** An unmarked return was never compared with unmarked imports, since it could be that import's own.

**Fix.** It is compared if it names an id that no import spells, as voids already were.

**Test.** `gateway.TestUnmarkedReturnOfAnUnmarkedImportFlagsBothDays`.
