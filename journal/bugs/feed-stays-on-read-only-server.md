# After a failover, the feed stayed on a read-only server

**Found by** an independent tester (a model).

**Symptom.** The database's address led to a hot standby for a moment. The feed then failed with SQLSTATE 25006 at each retry, and never exited.

**Cause.** It connected again only if the driver had closed the connection.

**Fix.** Every retry connects anew, and a connection must be writable. A list of the codes that need a new connection would miss the next one.

**Tests.** `feed.TestRetryLeavesAReadOnlyConnection`.
