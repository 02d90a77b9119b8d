# A running gateway continued on an empty or old directory

An independent tester (a model) emptied a gateway's data directory while it ran, as an unmount does. After one failed write, the gateway deleted every earlier central day.
With a backup in its place, an acked late upload vanished from an exact day.

After a failed commit, the process reopens its directory. It kept its epoch and its acked version, so it never compared that directory with the central state.

A reopened directory with a lower version, or a shorter log, than this process has saved now counts as a copy: the gateway claims again, and adopts the central cells or lists a gap.
The version alone, as first proposed, misses sales that were saved since the last release. Replicas that refuse lower versions would break reordered retries.

Tests: `gateway.TestSwappedDirectoryDeletesNoCentralDay`, `gateway.TestSwappedDirectoryWithTheSameVersionIsAGap`.
