# Each start imports the aliases of the audit log

## Problem

0.5.0 recorded no [aliases](user-aliases.md). After the upgrade, `revoke-user NAME` took an empty list of subjects for complete, and [her token without that name still read sales](../bugs/revocation-misses-a-subject-from-before-the-upgrade.md).

## Rule

The audit log has each name with its subject. At each start, an aggregator records those pairs as aliases, in the background. They apply at each request, so an import that follows the command still ends her tokens. It also returns the aliases that a restore has lost.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Doubt each revocation with an empty list | Revoking a subject or a mistyped name would end everyone's tokens. |
| Doubt it only for tokens from before the first alias | The same, for 7 days, if tokens lack `iat`. |
| Search the logs during the command | It misses an aggregator that is down, and a slow search delays the revocation. |
| Import only once | It needs a marker file, and repairs no restore. |
| **Import at each start** | Chosen. |

## Cost

One core for 1.5 s per 64 MiB of users' lines, so about 24 s for a full log. Until then her tokens without the name can pass. A pair that the logs have lost, by rotation or with a disk, stays unknown.
