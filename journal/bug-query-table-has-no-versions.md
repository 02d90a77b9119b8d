# The table of `storesum query` had no store versions

- **Found by** an independent tester (a model).
- **Cause.** Its footer only counted them.
- **Fix.** The footer lists them. Like its other lists, it names 8 stores and refers to `--format json` for the rest, since 2,400 entries would scroll the table away.
- **Test.** `export.TestTextFormatsMatchGoldenFiles`
