# A stolen relay could still push sales to the survivor

- **Found by** an author of the fixes of 0.6.0 (a model), by reading the procedure for a lost machine.
- **Symptom.** After the whole procedure, a thief on the store's network could push forged sales to `POST /v1/peer`, and they counted.
- **Cause.** That route's token derives from `relay.key` alone. The key also encrypts the outboxes and keys the fingerprints, so the procedure keeps it.
- **Fix.** A push also proves the store's admin token, which `cluster replace-gateway` replaces. A relay of 0.5.0 sends no proof, and is accepted only while the configured peer itself replies in that version.
- **Considered.** A new key would need a re-encryption of 98 days of outbox. A new bearer token would split a pair during its upgrade.
- **Cost.** Two relays with different admin tokens keep one copy each, and `peer_error` says why. A relay of 0.5.0 is refused until the other's first probe has its reply.
- **What remains.** The stolen disk has the key, so its own outbox is readable. Only disk encryption prevents that.
- **Test.** `relay.TestStolenRelayPushesNothingAfterTheAdminTokenIsReplaced`.
