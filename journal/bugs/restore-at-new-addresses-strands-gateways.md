# No gateway reconnected after a restore at new addresses

- **Found by** an independent tester (a model).
- **Symptom.** With one edit after the last backup, gateways kept dialling the old addresses, even with a renewed bundle or a new enrolment. Queries got 503, and `status` reported no fork.
- **Cause.** The new bundle had forked from the gateway's saved catalog, so the gateway ignored it, and could not hand its branch back.
- **Fix.** Once its replicas have failed, a gateway also dials the addresses of a bundle that its catalog does not descend from. It does not install that bundle, which would lose the only copy of the edit.
- **Test.** `links.TestGatewayDialsTheAddressesOfAForkedBundle`
