# A TCP proxy on the store's machine made every caller local (fixed)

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
- **What remains there.** The bundle's token still forces a settle from a local address, so behind such a proxy it can release a total of under 10 shoppers.
  Refusing that too would break every trial script that settles by HTTP, on a machine where the operator already has the root key beside the gateway.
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
