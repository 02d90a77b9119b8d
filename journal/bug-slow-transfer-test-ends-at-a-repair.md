# The test of a slow transfer failed now and then

CI found it: `TestSlowTransferIsNotStalled` ended after 12.6 s of simulated time, and requires 20 s so that it outlasts the stall timeout. It failed in 1 of 60 local runs, and in 39 of 135 with a trace that changed the scheduling.

- **Cause:** The test was wrong. It ended when the remote replica had the version, and assumed that only the forwarded delta of 960 kB can bring it.
  That replica may also choose the third one for a repair, which sends stored blocks of under half that size. A trace of the queued messages showed this.
- **Wrong guess:** That the usual run carries several copies of the delta, and the short one a single copy.
- **Fix:** The test watches the status until the link has also carried as many bytes as the delta has. Its workload and limits are the same, and it watches at least as long.
  The new test passed 480 runs of 480.
