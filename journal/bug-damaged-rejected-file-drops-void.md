# Gateway: a damaged rejected file drops a waiting void

- **Found by** an independent tester (a model). The void's sale then counted on an exact day.
- **Cause.** Only the listed gaps outlived the file, and a waiting void is none.
- **Fix.** Each waiting void is in the log too, and recovery reads them all when the file is lost.
- **Cost.** One log record for each such void.
- **Test.** `internal/gateway`: TestWaitingVoidSurvivesDamageOfTheRejectedFile.
