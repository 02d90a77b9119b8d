# A revoked aggregator kept receiving data, and voted

- **Found by** an independent tester (a model).
- **Symptom.** Its peers sent it later catalogs and store lists, and counted its replies. A gateway stayed connected to it.
- **Cause.** Incoming calls check the serial each time, but outgoing connections did so only in their handshake.
- **Fix.** A link records the serials that it has accepted, and closes its sockets when a catalog revokes one. A gateway ends its connection when it installs such a catalog.
- **Rejected.** Closing every link at each revocation: any store's replacement would interrupt all quorums.
- **Test.** `links.TestPeersSendNothingToARevokedAggregator`, `links.TestGatewayLeavesAnAggregatorThatItKnowsToBeRevoked`
