# Bugs: Access and certificates

## Audit log drops lines

**The audit log dropped lines on a healthy disk.**

- **Found by** an independent tester (a model).
- **Symptom.** One token's queries of 60 KB, padded with spaces, made the log lose 2,424 of 3,750 lines, another token's
  too.
- **Cause.** A record counted its raw request against the queue, which was written only every 200 ms, and a full queue
  dropped whole records.
- **Fix.** A request over 16 KiB encodes its own queries and counts their real size. A filling queue wakes the writer.
  Without room for the text, the line is kept with `queries_omitted`, and one token can take only half of the room.
- **Cost.** A large request encodes its queries after its reply. Lines are still dropped when 8,192 wait for the disk.
- **Test.** `audit.TestLargeRequestsDisplaceNoLine`

## Empty forwarding header

**An empty forwarding header made a remote caller local.**

- **Found by** an independent tester (a model).
- **Symptom.** Behind a proxy that appends its own `X-Forwarded-For` line, a remote admin token read withheld totals and forced a release of one basket.
- **Cause.** `isLocal` tested the first line's value, which the caller chooses.
- **Fix.** The header's presence means remote.
- **Cost.** None.
- **Test.** `server.TestEmptyForwardingHeaderIsRemote`

## Invite all readmits

**`invite --all` readmitted revoked stores.**

- **Found by** an independent tester (a model).
- **Symptom.** A revoked store got a token, and synced.
- **Cause.** Only removed stores were skipped.
- **Fix.** Revoked stores are skipped too, as in `renew`.
- **Cost.** None.
- **Test.** `operator.TestInvitationOfAllStoresSkipsRevokedOnes`

## Large issuer blocks sync

**A large issuer failed every handshake.**

- **Found by** an independent tester (a model).
- **Symptom.** With 2,400 unrelated `gateway_hosts`, no enrolled gateway connected.
- **Cause.** crypto/tls puts the client's issuer into the session ticket twice, and fails the handshake beyond 65,535 bytes.
- **Fix.** A ticket over 48 KiB is replaced by one that resumes nothing. An issuer over 96 KiB, which OpenSSL's default limit would refuse at the tills, issues nothing, and says why.
- **Cost.** Gateways with an issuer over about 24 KiB need a full handshake at each connection.
- **Tried and rejected.** Dropping the name constraints of a large issuer would let a stolen one sign for any host.
- **Test.** `pki.TestStoreWithLargeIssuerCompletesHandshakes`, `pki.TestIssuerTooLargeForAHandshakeIssuesNothing`

## Readmitted bundle stays revoked

**A readmitted store's bundle kept its revoked certificate.**

- **Found by** an independent tester (a model).
- **Symptom.** Copying the bundle, as for a token rotation, cut the store off.
- **Cause.** A certificate counted as usable whether or not it was revoked.
- **Fix.** The next command that writes bundles replaces it.
- **Cost.** None.
- **Tried and rejected.** Replacing expired ones too: `cluster renew` finds a store that renews by hand through its bundle's expiry.
- **Test.** `operator.TestBundleOfAReadmittedStoreIsNotRevoked`

## Remote caller confirms a receipt id

**A remote caller can confirm a receipt's id (open).**

- **Found by** a developer (a model), from reading, and reproduced in process.
- **Symptom.** A transaction with the id of a withheld basket gets `conflict`, and one with another id is accepted. With the same time,
  shopper and lines too, it is a duplicate. A resolution by id likewise shows whether a rejected entry has that id.
- **Cause.** These are the replies that make a sale count exactly once, and tills are remote callers with a token that the operator has too.
- **Considered.**
  - Reporting a conflict as accepted: the till would take a sale as saved that counts nowhere.
  - Recording it as another sale: a retry whose content changed would count twice.
  - Refusing the admin token there: the POS token gives the same reply, and a remote import needs it.
- **What limits it.** A wrong guess records a sale, and a right one lists a gap until it is resolved. The conflict's reply shows nothing of the basket
  (`server.TestRemoteRepliesDoNotDependOnAWithheldBasket`).
- **Test.** `server.TestRemoteCallerCannotConfirmAReceiptID` is expected to fail.

## Remote operator cannot resolve

**A remote operator could not resolve a rejection.**

- **Found by** a developer (a model), from reading, and reproduced in process.
- **Symptom.** `POST /v1/rejected/resolve` took only ids, and a remote caller's list has none. Only clearing the whole day ended the gap.
- **Cause.** The fix that removed ids from the remote list gave sequences to the resubmission, but not to the resolution.
- **Fix.** It takes `sequences` too. An unknown one is ignored, like an unknown id, so a retry is harmless.
- **Cost.** None.
- **Test.** `server.TestRemoteCallerResolvesARejectionBySequence`

## Remote rejection list

**The remote list of rejections had ids, times and quoted values.**

- **Found by** an independent tester (a model).
- **Symptom.** 7 of 7 planted values left the store, an e-mail address among them.
- **Cause.** The handler blanked selected fields, and the reply to a resubmission none.
- **Fix.** A remote caller gets a type that has only the sequence, code and days.
- **Cost.** A remote program no longer gets ids or messages.
- **Test.** `server.TestOnlyALocalCallerGetsTheContentOfRejections`

## Removed aggregator issues

**A removed aggregator kept issuing revoked certificates.**

- **Found by** an independent tester (a model).
- **Symptom.** After each replacement, enrolled stores were cut off for longer, over 40 s after the fourth.
- **Cause.** A gateway chose any aggregator of its old catalog, and its backoff never fell.
- **Fix.** It asks leaving aggregators and the issuer that was just refused last, and the backoff resets once a certificate is accepted.
- **Cost.** None.
- **Tried and rejected.** Skipping them. An independent tester (a model) showed a gateway for which the refused issuer, since renewed, was the only one left.
- **Test.** `enrolment.TestRenewalAsksADoubtfulIssuerLast`

## Renewed aggregator stays refused

**A revoked and renewed aggregator stayed refused until its restart.**

- **Found by** an independent tester (a model).
- **Symptom.** 503 for good, and no acks once two nodes were treated so.
- **Cause.** Streams were reopened on connections that had the revoked certificate.
- **Fix.** A link closes its connections 1 s after `PERMISSION_DENIED`.
- **Cost.** A node that stays revoked makes a few handshakes a second with each peer.
- **Test.** `cases.TestRevokedAggregatorRejoinsAfterRenewalWithoutRestart`

## Revoked credentials return

**Revoked credentials worked again after a loss of all central disks (fixed if the bundles survive).**

- **Found by** the developers, who had listed it as a limit; an independent tester (a model) reproduced it.
- **Symptom.** Aggregators that started empty on their installed bundles accepted a revoked token and a revoked gateway, until `cluster apply`.
- **Cause.** Only the data directory had the revocation. The revoked gateway never received it either.
- **Fix.** Each aggregator saves the revoked serials and token digests in its bundle, and refuses them under any catalog. A machine that is
  installed again from the output directory already had them, since each revision rewrites the aggregators' bundles there.
- **A fault of that fix,** which an independent tester (a model) found: a node that was down at the revocation had saved nothing. A node that has revocations beyond
  its catalog now sends them with each probe and status, until the peer shows their digest. Mixing them into the catalog's digest would have been simpler,
  but would cost a quorum for good under an output directory from an old backup.
- **Cost.** Two optional fields of a peer message, unused on a healthy chain. One fsync for each revision that revokes something. The bundle must be writable; otherwise the node logs a warning.
- **Still open.** Every data directory is lost, and no bundle has the revocation, as if all are copies from before it.
  The nodes' files and first messages then equal those of a chain's first start, in which the same token is valid. So no rule on the node can refuse one and accept the other.
- **Considered.**
  - Serving nothing until the operator confirms the catalog. It would cover the open case, but every new chain would need that step.
  - Saving the whole catalog in the bundle: an empty node would also get placements and removals, which changes the recovery procedures.
    I first rejected any copy there, as being on the same disk. It often is not, and an operator who moves damaged data aside keeps it.
  - Signed revisions from the gateways: they help only once another gateway has connected, which the existing refusal covers.
- **Test.** `cases.TestInstalledBundlesKeepRevocationsThroughTheLossOfAllDataDirectories`,
  `cases.TestNodeThatWasDownLearnsRevocationsAfterTheLossOfAllDataDirectories`. Expected to fail: `cases.TestRevocationsSurviveTheLossOfAllDisks`.
- **Later.** The marked test passes since gateways [hand the catalog back](../decisions/catalog-distribution.md), but a revocation still lapses while no holder is reachable (`cases.TestRevocationLapsesWhileNoHolderIsReachable`).

## Revoked token lists stores

**A cut-off aggregator listed stores to a revoked token.**

- **Found by** an independent tester (a model) of the fixes to replication.
- **Symptom.** `GET /v1/stores` and a query with `allow_partial` got 200, without sales.
- **Cause.** Both relied on a read barrier, whose failure is no error for them.
- **Fix.** A node that has heard from no majority refuses every route to a named token, and store health to `shared` and `chain-dir` too.
  The first fix exempted those two, because `storesum status` needs the list. That command now falls back to the operator token.
- **Left as it is.** Those two tokens still get the node's own status, and a partial answer that lists its stores as unavailable. The ids
  are those of a catalog from before the revocation, which the token could read.
- **Cost.** Such a node gives no analyst token store health, and a named token no partial answer.
- **Test.** `cases.TestNodeThatMissedARevocationRefusesTheToken`, `cases.TestNodeThatMissedARevocationListsNoStoresInAPartialAnswer`,
  `cases.TestNodeThatMissedTheSharedTokensRevocationListsNoStores`, `cases.TestStatusListsTheStoresWithoutAMajority`

## Revoked token on stale node

**A node that missed a revocation served the token.**

- **Found by** an independent tester (a model).
- **Symptom.** 200 from `/v1/catalog`, `/v1/status` and `/v1/replica/totals`.
- **Cause.** Those endpoints have no read barrier.
- **Fix.** They need a recent answer from a majority of some shard. The status stays open to `shared` and `chain-dir`, since it is how the operator finds such a node.
- **Cost.** A node without any majority gives 503 there, also to `verify` and the dashboard.
- **Test.** `cases.TestNodeThatMissedARevocationRefusesTheToken`

## Sole replica refuses tokens at a revision

**With `replication_factor: 1`, a named token got 503 at a new revision.**

- **Found by** an independent tester (a model), as 2 refusals in about 500 requests.
- **Symptom.** "reaches no majority", on a healthy chain. It repeated in 5 of 5 runs once only one node got the revision from the operator.
- **Cause.** A sole replica that hears of a newer catalog distrusts its own until that arrives. A query waited for it, but the check of the token refused at once.
- **Fix.** The check waits up to 2 s for a catalog that a peer has shown, and then looks the token up again.
- **Cost.** If the catalog never arrives, the 503 comes 2 s later.
- **Test.** `cases.TestSoleReplicaAnswersANamedTokenDuringRevisions`

## Spare store bundle expires

**The output directory's bundle of a self-renewing store expired.**

- **Found by** an independent tester (a model), from reading, and reproduced on real processes.
- **Symptom.** After 2 years `cluster renew` said that no certificate expires, and left an expired one in that bundle. An operator who
  copied it to the store, as the manual advises after a change of all addresses, would replace the store's valid certificate.
- **Cause.** For such a store the command looked only at the certificate that the gateway reported.
- **Fix.** It renews the unused copy too, and asks for no copying. The manual's procedure now renews first, since the copy can expire between two runs.
- **Cost.** One more serial for each store every 2 years, which a revocation then lists.
- **Test.** `operator.TestRenewKeepsTheBundleOfASelfRenewingStoreValid`

## Tcp proxy makes callers local

**A TCP proxy on the store's machine made every caller local (fixed).**

- **Found by** the project's own docs, and confirmed on real processes by an independent tester (a model).
- **Symptom.** Through a proxy that adds no header, the operator's admin token read the withheld totals and the receipts,
  and forced a release. The POS token read a day's recorded totals from a close.
- **Cause.** Such a connection has the same address and bytes as that of a local `curl`, and both had the same token.
- **Fix.** `enrol`, or a gateway's start, appends a random suffix to `admin.token` in the installed bundle. Only the
  suffixed token is local. The operator's copy keeps working, as a remote one. A program that reads the file at the store,
  an importer of an earlier release included, needs no change.
- **Faults of that fix,** which an independent tester (a model) found. A local program with an earlier copy of the token got 200 from
  a settle that forced nothing; it now gets 403. Beside a bundle that was read-only or copied again, nobody was local; the data directory now has the
  token too, and `import` and `settle` ask the gateway where. I also took any error but "not found" as a sign of the output directory, which gave no suffix.
- **Cost.** A local program with an earlier copy of the token must read it again. With that or the POS token, a close gets no `differences` and has 3 changes
  a day, and the totals lack `recorded` and `withheld`. An operator behind a TCP proxy must send `Forwarded` with a settle.
- **A gateway inside the output directory** was left open at first: the operator and the store's programs read one file there,
  and a suffix in it would be in every later copy. Its local token is now only in the data directory, as for a read-only bundle.
  The deployment guide never runs a gateway there; the demo and trials on one machine do.
- **A forced settle there** took the bundle's token [until 0.6.0](settle-through-a-proxy.md).
- **Considered.**
  - The owner of the peer's socket: a proxy can run as the gateway's user, and a local script as another.
  - A second token in the data directory, or a Unix socket. It would cover the open case too, but every local program
    would have to change, and until then its settle would silently become a remote one. I first thought that this was
    true of any second secret, and built none.
  - A suffix for `pos.token`: tills have copies, which a replaced gateway would refuse.
- **Test.** `server.TestCallerBehindATCPProxyGetsNoWithheldTotals`, `server.TestOnlyTheSuffixedTokenFromTheStoresMachineIsLocal`,
  `cases.TestOperatorBehindATCPProxyListsNoReceipts`, `pki.TestEachInstalledBundleKeepsItsOwnLocalSuffix`.
  `cases.TestCommandsAtTheStoreStayLocalWithoutTheSuffixInTheBundle`, `pki.TestDataDirectoryKeepsTheSuffixOfAnUnwritableBundle`.
  `cases.TestOperatorBehindATCPProxyListsNoReceiptsOfAGatewayInTheOutputDirectory`.

## Used enrolment token

**A used enrolment token yielded the store's bearer tokens.**

- **Found by** an independent tester (a model).
- **Symptom.** A request with the used token and the gateway's public key got the key that decrypts them.
- **Cause.** An equal public key counted as a retry, with no proof that the caller has the private key.
- **Fix.** The new key signs the origin certificate. Without that signature, only the first use of a token succeeds.
- **Cost.** Two message fields. An `enrol` of an earlier release cannot resume after a failure. The fix is whole once all aggregators are upgraded.
- **Tried and rejected.** Encrypting the reply to the new key needs no extra field, but no earlier `enrol` could read it.
- **Test.** `operator.TestOnlyTheOwnerOfTheKeyRepeatsAnEnrolment`
