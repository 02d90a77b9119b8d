# Import: outdated calendar

- **Found by** an independent tester (a model). After a chain revision changed a store's zone or currency, imports used
  the old one.
- **Cause.** The importer read the bundle's catalog, which no revision updates.
- **Fix.** It reads the gateway's catalog if that is newer. A refusal would have needed a new bundle at every store
  after each revision.
- **Cost.** One route, `GET /v1/catalog`. An older gateway with a newer revision is refused.
- **Test.** `internal/importer`: TestImportUsesTheGatewaysNewerCatalog.
