# A mirror restores an outbox in place

- **Found by** an outside trial (a model), with an emulation of `robocopy /MIR` on Linux.
- **Symptom.** An offline outbox was restored over its own files, and the later ones were deleted. Its lost sales had no flag.
- **Cause.** The high-water mark kept its creation time, and the later end marker was gone.
- **Rejected.** The mark's file id, which an overwrite keeps too. Its ctime, which `chown` and a relabelling change.
- **Fix.** Such a restore must create the backup's end marker again. So the marker's name has the creation time of its own file, and on Windows, where a copy can keep that, also its file id. The Windows code is compiled, and was not run.
- **What remains.** A crash before the marker has advanced, which takes up to a minute, and file systems without creation times.
- **Test.** `outbox.TestMirrorThatOverwritesInPlaceAndDeletesLaterFilesCoversNoEarlierTime`.
