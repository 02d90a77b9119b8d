# "Replace a machine" overwrote the new machine's `pair.env`

- **Found by** an independent tester (a model), on real processes. It came with the [new order of the steps](replacement-procedure-defeated-trusted-silence.md).
- **Symptom.** The new gateway exited with "--peer is this gateway's own address". The store had one copy and no standby, and each later day was `missing_lane`. No sale was lost.
- **Cause.** The manual had the operator copy all of `/etc/storesum` a second time, which includes the survivor's lane and peer.
- **Fix.** The second copy is of `/etc/storesum/bundle` only. No code has changed, so there is no Go test.
