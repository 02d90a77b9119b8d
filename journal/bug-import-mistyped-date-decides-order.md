# Import: one mistyped date decided the date order

- **Found by** an independent tester (a model), from reading the code. The test reproduced it.
- **Symptom.** One `21/04/2026` moved the sales of `01/04/2026` from January to April.
- **Cause.** Any date that only one order allows was proof.
- **Fix.** The order must not depend on one date that has one field, or under a twentieth of them.
- **Cost.** Such a file needs `date_order`, as its till does on 12 days of each month anyway.
- **Test.** `importer.TestOneMistypedDateDoesNotDecideTheDateOrder`
