# On Windows, one bad sector kept an outbox from opening

- **Found by** an independent tester (a model), from reading.
- **Symptom.** By the code, each `OpenOutbox` would fail where Linux salvages the intact entries.
- **Cause.** Damage was recognized by `syscall.EIO`, which no Windows call returns.
- **Fix.** `vfs.IsUnreadable` and `vfs.IsFull` have a list of errors for each system.
- **Test.** `vfs.TestWindowsErrorsAreClassified`. It was compiled for Windows, but no Windows machine has run it.
