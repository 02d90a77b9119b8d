# A returning store's cells arrived before it had the new catalog

- **Found by** an independent tester (a model). On a link that failed during the download, an added category had 75,964 of 169,237 cents, with equal bounds, and was exact.
- **Cause.** A gateway pushes at once on a new connection, and only the version after it has installed the catalog has the caveat.
- **Fix.** An aggregator refuses a push from before the last change of products, calendars or time zone rules. It knows that revision only while it runs, so after a start it requires its current one.
- **Rejected.** Refusing every earlier revision would restart a slow upload at each step of a shard's move. Waiting for the catalog at the gateway adds a round trip to every failover.
- **Cost.** A store that returns after such an edit may upload its backlog twice, and reconnects once.
- **Test.** `links.TestPushFromBeforeACalendarChangeWaitsForTheCatalog`, `aggregator.TestOnlyAnEditOfProductsOrCalendarsOutdatesAPush`
