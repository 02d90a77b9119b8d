# Revocations that a token or a directory cannot show

Model testers found two leaks in 0.6.0. Neither has numbers beyond the requests that succeeded.

## A token with another subject

With pairwise subjects, a user's access token has another `sub` than her session. If it also lacks the name, no alias links it, and it got 200 after `revoke-user`.

| Option | Result |
|---|---|
| Record Entra ID's `oid` as an alias | One provider only, and misses users who last signed in under 0.6.0. |
| Refuse all nameless tokens of such a provider | Stops every service account. |
| **Refuse those that were issued before any revocation** | Needs no stored state. Their holders get a new token once. A client's own token, whose `sub` is its `client_id`, `azp` or `oid`, is exempt. |

A token without `iat` has no order with a revocation, and is now refused. That deleted the rule that guessed its age from its expiry.
`ListedSubjects` and the import of aliases stay: stored revocations of 0.5.0 lack the marker, a failed listing omits it too, and a restore loses aliases.

## A directory that lacks a revision

`query` and `verify` warned of a newer revision, and kept sending the token to a node that it revoked.

| Option | Result |
|---|---|
| Save the revision, and refuse until the directory is updated | The first plan. But automatic repairs raise the revision too, so a scheduled query would stop after each one. |
| Update the directory | Sends the operator token to the revoked node, and an analyst's copy has none. |
| Ask for revocations before every command | Adds a round trip, or a timeout beside a dead node, and needs signed lists to be worth it. |
| **On seeing a newer revision, ask all aggregators without a token, and save the union** | Once for each revision. A lying node can only remove trust, which deleting the file undoes. |

The command that first sees the revision has already sent its token. `export` and `feed` obey the file, but do not write it.
