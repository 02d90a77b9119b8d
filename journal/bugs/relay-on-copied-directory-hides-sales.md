# A relay that rebooted on a copy from when it was stopped hid its later sales

- **Found by** the developers, who had listed it as a limit; an independent tester (a model) reproduced it.
- **Symptom.** Sales with one copy were lost from an exact day: 60,000 of 80,000 cents.
- **Cause.** Such a start looked like one after the night.
- **Fix.** A directory that was restored file by file has another creation time. After a reboot, that is a loss from its last saved uptime.
- **Considered.** Flagging a reboot if the peer confirmed sales during the absence, as a reviewer (a model) suggested. It flags every clean reboot in trading hours, and misses the tester's case, in which the peer confirmed none.
- **A gateway as witness.** A relay with a peer ignored a cursor that it did not know, since a crash or a former outbox leaves one too. If the cursor's incarnation is unknown and its last batch follows the disk's last uptime, the time since is now a loss. That helps unless the gateway is on the same snapshot. It misses a relay that reconciles and restarts again before it reaches that gateway. The randomized test also showed that a fast clock's uptime could stay saved, if a gateway corrected the clock before `recordUptime` started.
- **What remains.** A snapshot of the whole disk keeps the creation time. If the relay reached neither its peer nor a gateway since, then every disk and message equals that of a history in which it was switched off. A rule that flags it flags that history too.
- **Failed attempt.** Flagging the absence after every reboot passes the marked test, and fails `relay.TestRollingRestartIsNoDowntime` and `relay.TestShutdownAndPowerLossOfBothMachinesAreNoLoss`: each night and each clean takeover would be a gap.
- **A witness for the absence.** A peer that was running has seen only refused or silent connections in both histories, and at night there is none. So that rule equals the failed attempt, and was not built.
- **Not built.** Refusing sales after a boot until the peer has saved the new incarnation. The snapshot would then be noticed, but a survivor that reboots beside a dead peer would refuse every sale, and a relay without a peer or an offline till has no witness at all.
- **Files that are overwritten in place.** `cp -a` keeps the creation and modification times, and changes only the inode's change time. So does the `chown -R` that many containers run at each start. But such a restore leaves the files that the backup lacks, so an empty file now has a recent sequence number in its name. It is renewed at each open and close, and once a minute, so a restore is missed only if all lost lines are of the last minute before a crash, or if the tool also deletes that file.
- **Test.** `relay.TestNoClaimCoversARefusedOrLostLine`, `relay.TestGatewayWitnessesARelayThatItsSnapshotLacks`, `outbox.TestBackupThatOverwritesTheFilesInPlaceCoversNoEarlierTime`. `relay.TestRebootOnADiskSnapshotFlagsTheLostSale` is expected to fail.
- **Second reading.** A second developer (a model) tried to refute this, by reasoning. A peer could testify that the machine was off only if that differed from a partition, and both leave its connections unanswered. Counters outside the disk, such as a TPM's resets or a drive's power cycles, are missing or restored with a virtual machine. The till has the only other trace, and a plain HTTP till reports none. The other history is each night, so the argument stands.
