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
A copy of a 30-year issuer stays valid for browsers until the root is replaced.

## Revocations after a backup

| Option | Verdict |
|---|---|
| Aggregators write each catalog into their bundle | The bundle can be lost with the disk, or read-only. |
| Learn the newer revision from the gateways | Revoked tokens work until one connects. |
| `restore` requires the output directory's catalog (chosen) | Breaks the command line, with a message that says what to add. |

Starting every aggregator on an empty disk with an old bundle still loses revocations until `cluster apply`. `verify` reports that.
