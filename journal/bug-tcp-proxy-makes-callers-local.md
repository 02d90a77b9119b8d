# A TCP proxy on the store's machine made every caller local (fixed for installed bundles)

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
- **Still open.** A gateway that runs inside the output directory. The operator and the store's programs then read one
  file, so no rule on tokens can separate them, and a suffix there would be in every later copy. The deployment guide
  never does that; the demo and trials on one machine do.
- **Considered.**
  - The owner of the peer's socket: a proxy can run as the gateway's user, and a local script as another.
  - A second token in the data directory, or a Unix socket. It would cover the open case too, but every local program
    would have to change, and until then its settle would silently become a remote one. I first thought that this was
    true of any second secret, and built none.
  - A suffix for `pos.token`: tills have copies, which a replaced gateway would refuse.
- **Test.** `server.TestCallerBehindATCPProxyGetsNoWithheldTotals`, `server.TestOnlyTheSuffixedTokenFromTheStoresMachineIsLocal`,
  `cases.TestOperatorBehindATCPProxyListsNoReceipts`, `pki.TestEachInstalledBundleKeepsItsOwnLocalSuffix`.
  `cases.TestCommandsAtTheStoreStayLocalWithoutTheSuffixInTheBundle`, `pki.TestDataDirectoryKeepsTheSuffixOfAnUnwritableBundle`. Expected to fail:
  `cases.TestOperatorBehindATCPProxyListsNoReceiptsOfAGatewayInTheOutputDirectory`.
