# Import: types ignore minus sign

- **Found by** an independent tester (a model). `types: {"1": sale, "-1": return}` gave random totals.
- **Cause.** Both keys had one normal form, and map order chose.
- **Fix.** A type keeps its minus sign, and colliding keys of `types` and `stores` are refused.
- **Cost.** No format change.
- **Test.** `internal/importer`: TestTypesKeepTheirMinusSign.
