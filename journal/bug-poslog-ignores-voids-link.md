# POSLog: ignores voids link

- **Found by** an independent tester (a model). Under `negative_line`, a line that a `Voids` link cancels counted.
- **Cause.** The link was read only under `flagged_row`.
- **Fix.** A link without an amount drops its line in either style.
- **Cost.** None.
- **Test.** `internal/importer`: TestPOSLogVoidsLinkWithoutAReversingLine.
