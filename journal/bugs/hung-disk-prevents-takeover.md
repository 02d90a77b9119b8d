# A hung disk prevented a takeover

An independent tester (a model) delayed each fsync of the active gateway by 100 seconds. It kept reporting its last, healthy state, so the standby never took over.

The state is read in the background, so that a long release is not taken for silence. That read waited for the disk too.

A paired gateway now times each operation on its data directory, and reports a failing disk once one has taken the takeover timeout, and at least 20 seconds. Timing a whole commit would also count a long release on a healthy disk.
The report must outlast the change of role: the service cannot stop on a hung disk, and as a healthy standby with the higher epoch it would outrank its peer again.

Test: `standby.TestStandbyTakesOverFromAHungDisk`.
