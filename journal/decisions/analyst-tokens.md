# Named analyst tokens, regions and the audit log

## Problem

Every analyst had the one token of the aggregators' bundles. Removing a person meant a new token, a copy to each node and a restart of
each, with 401s in between. Nothing limited a regional manager to a region, or recorded who had asked for what.

## Where tokens live

| Option | For | Against |
|---|---|---|
| A file in each bundle, reloaded | No format change | A copy to each machine per change; nodes can disagree for good |
| Signed tokens (JWT) | Adding needs no distribution | Revoking still does; long to paste as a password |
| Digests in the catalog (chosen) | Distribution, durability, catch-up, backup and the successor check exist | Each change is a revision, which gateways also receive |

Only the last was built. A revision keeps the rollups, since they compare schemas and not revision numbers.

A node that was down during a revocation starts with the old catalog and accepts the token. Its read barrier cannot pass until it has its peers' catalog, so the
token is looked up a second time after execution. That costs one SHA-256 and gives revocation the freshness of the answer. Endpoints without a barrier keep the window.

Retiring the shared token would have broken `query`, `status` and `verify` in the output directory. Falling back to the operator token would send it over connections that do
not check the server's role, so the command gives the directory a named token instead.

## Regions

Adding `filter.region` covers rows, totals, versions and coverage. Reading each reply field by field found four more leaks:

| Leak | Fix |
|---|---|
| The binary result's directory and a batch's `store_ids` list every store | Renumber the visible stores from 0 |
| The error for overlapping store groups names any store in both | Check only the selected regions |
| A batch's tag hashed whole shards, so it showed when another region's store released | Hash the selected stores. Filtered pages also get more 304s. |
| `/v1/replica/totals` has every store's totals | 403 |

Blanking the other stores' ids would have kept the codes, but every client would have had to skip blanks. With renumbering the page and the Go client needed no change.
Two scopes then give different bodies for equal queries, so the tag is masked by the scope.

## Audit log

A page sends a batch of several kB every few seconds. Logged whole, 500 pages a second would fill 1 GiB in minutes. So a line has a hash of the queries, and
their text once per token and hour. Logging the raw body would have saved the encoding, but `min_versions` makes each body unique, and padding could push a filter past the truncation.

`BenchmarkLog`, one run on a loaded machine, a batch of 4.7 kB: 0.56 µs and one allocation in the request, and 65 µs with the writer's part. That is 0.2% of a core at the storm hour's 33 pages
a second, and 3% at 500. The writer polls every 200 ms, so a request wakes no goroutine.

On a full disk the log drops lines and counts them. Refusing queries instead would turn a full disk into an outage of a node that can otherwise still answer.
Unknown tokens are not logged, because anyone could then rotate the real lines away.
