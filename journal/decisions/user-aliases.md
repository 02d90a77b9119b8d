# Which tokens a revoked name ends

The operator knows a person's name. Only the subject is in all of her tokens.

| Option | Result |
|---|---|
| Accept only subjects in `revoke-user` | Breaks the documented command, and needs a search of every aggregator's audit log. |
| Refuse access tokens without the name claim | Refuses every program's token, and the default tokens of some providers. |
| Let only the command resolve the name | Needs the same table, and misses a pair that is first seen later. |
| Only replicate each pair of subject and name | The first choice. It works with the digests that survive a loss of the catalog, and 0.5.0 passes the entries on unread. But a [restore loses pairs](../bugs/restore-loses-aliases-of-a-revoked-user.md). |
| **Both** | Chosen. The pairs apply at each request, and the command copies those that it finds into the catalog. |

Costs: two entries of 39 bytes and the subject for each user and name, which never expire and count toward the 16 MiB of store lists. A user's first token waits for two writes to a majority.
A token that is older than any user revocation needs a majority within 3 s, as a session does. Nothing was timed.

Each start also [imports the pairs of the audit log](aliases-from-the-audit-log.md).

A name that no aggregator has seen cannot be resolved. The audit log then has only the subject, which the manual tells the operator to use.
