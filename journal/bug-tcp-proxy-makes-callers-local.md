# A TCP proxy on the store's machine makes every caller local (open)

- **Found by** the project's own docs, and confirmed on real processes by an independent tester (a model).
- **Symptom.** Through a proxy that adds no header, the admin token reads the withheld totals and the receipts, and can
  force a release.
- **Cause.** Such a connection has the same address and bytes as that of a local `curl`.
- **Considered.** The owner of the peer's socket tells nothing: a proxy can run as the gateway's user, and a local
  script as another. A second token in the data directory, or a Unix socket, would fix it. Either breaks every local
  program that follows the docs, importers of earlier releases included, and a local settle would silently become a
  remote one. Only stores with a proxy that the docs forbid would gain, so neither was built. As an option it would fix
  no default.
- **Test.** `server.TestCallerBehindATCPProxyGetsNoWithheldTotals` is expected to fail.
