# A relay's watermark

## Problem

A relay that returned on an empty disk kept its coverage if its peer had seen only refused connections. A firewall refuses those of a running relay, so a sale could be lost with no flag.
So could one under a snapshot that was newer than the last contact. `TestLostDiskIsFlaggedUnlessTheWatermarkShowsNoLoss` has both histories.

## Options

None was timed.

| Option | Result |
|---|---|
| An idle connection, which only a dying process closes unprompted | Not built. A proxy closes it too, and the process can restart behind the firewall. |
| Creation times of files, as in the gateway | Not built. A block snapshot keeps them. |
| **A file in memory with the vector of confirmed entries, valid for one boot id** | Built. One 8-byte write for each reply. It is exact, and needs neither the peer's uptime nor the lease. |

Without `--trust-peer-silence`, a till therefore waits 0.2 s for a lost peer, not up to 0.8 s.

## Where no evidence can exist

Take two histories. In one, machine A dies. In the other it is cut off from B and the aggregators, confirms a sale, and then dies. It returns empty in both.
B's disk, B's messages and the central state are equal, so any rule that ends the flag in the first hides a loss in the second. Only the tills know: by control totals, or by an outbox of their own.
Refusing sales without the peer would end the doubt, and stop the store at each failure. The test pins both histories as flagged.

A power loss likewise equals the return to a snapshot of that instant. The relay saves whether it has one copy, and flags that case only then. Flagging every reboot would flag each night of a store that switches its machines off.
So a snapshot from the first second without the peer, or of a relay that has been stopped since, still hides a loss. So may a snapshot with memory, which is not tested.
