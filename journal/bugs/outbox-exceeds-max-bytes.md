# An outbox outgrew its size limit

- **Found by** an independent tester (a model).
- **Symptom.** With `MaxBytes` of 2 MiB the directory reached 3.1 MB, and failed on a file system with 20% to spare.
- **Cause.** Each of the 32 segments kept up to 32 KiB of padding, which was not counted.
- **Fix.** A new segment truncates the previous one. The limit includes one padding, one state record and the other files. The peak is now 2,094,234 of 2,097,152 bytes.
- **Test.** `outbox.TestDirectoryStaysWithinMaxBytes`
