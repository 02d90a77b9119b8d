# What a token sees, and where it goes

## Region tokens

Tests searched replies for the other region's names, with one query. That query had fewer rows than labels, the only case in which the binary encoder
compacted its dictionaries. The test is now differential: each encoding must give the bytes of a chain that has no other region, and keep its bytes and
tag while the other region lags or runs ahead. Reading for the same kind found `latest_day`, today, and errors that told which groups and attributes exist.

`through` and the tag followed the chain's median store.

| Option | Verdict |
|---|---|
| The median of the token's stores | In a small region one fast clock becomes the time, and days that have not happened look complete. Not built. |
| The aggregator's clock alone (chosen) | A slow aggregator makes answers partial, never wrong. It also needs no status of other shards. |

## Server roles

Only `cluster` checked that a server was an aggregator. The check moved into the `client` package, so a program that passes only the roots gets it too.
It applies to chains that end in a storesum root, so a proxy with a public certificate still works. Revoked nodes were accepted by every command, `cluster` included.

Browsers check neither, so the issuer's name constraints now exclude the aggregators' hosts. X.509 cannot exclude a name without its subdomains, so a host
that a gateway shares or lies under stays permitted. An issuer lasts an aggregator's 2 years plus a store's 1, and refuses to issue past its own end.

A copy of a 30-year issuer from c96d0c9 stayed valid for browsers, and no constraint on new issuers can change that. I first thought that only a new root key would help.
But aggregators' certificates come from the root itself, so analysts need no issuer at all: `analyst-ca.pem` is the same root with a path length of 0.
Chromium 156 enforces that on an imported root (`TestBrowserWithAnalystRootRefusesEveryIssuer`, which also shows that it accepts the certificate under `ca.pem`).
Other browsers were not run. Tills cannot use it, because a renewed gateway's certificate is from an issuer.

## Revocations after a backup

| Option | Verdict |
|---|---|
| Aggregators write each catalog into their bundle | The bundle can be lost with the disk, or read-only. |
| Learn the newer revision from the gateways | Revoked tokens work until one connects. |
| `restore` requires the output directory's catalog (chosen) | Breaks the command line, with a message that says what to add. |

## Empty disks with old bundles

Aggregators that all start on empty disks have only their bundles' catalog. Gateways have a newer one, but only TLS authenticates a catalog, and a gateway's copy has no tokens.

| Option | Verdict |
|---|---|
| Install what a gateway shows | One store could rewrite the chain. |
| Refuse analysts once a gateway names a newer revision | One store could stop all queries. |
| Sign each revision | A new catalog format and a new message, and revoked tokens still work until a gateway connects. Not built. |
| Refuse that gateway (chosen) | An empty aggregator has no sales but those that gateways send, so a revoked token gets none. A false revision harms only its sender. |

The rule applies only while a node has no revision beyond its bundle's. Otherwise an output directory from an old backup could never catch up with the gateways.
A revoked gateway has an old revision too, so it is not stopped. docs/operators/backup.md lists what remains.

## Expiry and today

Retention was checked by shard, so a query of a new store was refused because of an older one beside it. A shard's day can also hold both expired and hourly store-days.
Its sums by slot are then incomplete, so allowing the query was not enough: such a day is read store by store from the cells. The same flag decided whether
an unfinished day was compared. Today followed the time zones of all stores; the differential test missed it, because all of its stores were in UTC.
