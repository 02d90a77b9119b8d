# The dates of `replace-gateway` omitted late sales

- **Found by** an independent tester (a model).
- **Symptom.** A replay of the printed dates gave 749,769 of 756,556 cents.
- **Cause.** The command searched `withholding`, which lacks the days that await a posting.
- **Fix.** Store health has the first such day. The command also asks for the whole window's control totals.
- **Cost.** One field in `GET /v1/stores`.
- **Test.** `cases.TestReplayDatesIncludeLateSales`
