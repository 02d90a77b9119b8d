# The feed recovers by itself, and verifies its tables

## Problem

The feed classified errors one code at a time, kept its connection, and trusted a schema that had one table. Ordinary events of a database made it exit, hang without a log line, or [double rows](../bugs/feed-doubles-rows-during-restore.md).

## Rule

The feed makes progress, or logs why not and retries on a new connection. It exits only if a retry cannot help, and applies no page to tables that it has not verified.

An error of credentials, privileges or objects is permanent only until the feed has loaded its cursor once. Before that it is most likely a mistake in the settings, which the operator should see at once. Afterward a restore or a failover is as likely.
The cost: a feed whose role is dropped for good logs a warning every 5 s in place of exiting.

## Verification

| Option | Verdict |
|---|---|
| Tell operators to stop the feed | A supervisor restarts it, and a standby is easy to forget. |
| Check the unique index of `storesum_days` | A parallel restore builds it while the detail tables still load. |
| Count the rows of each table | A full scan for each page. |
| Check every table's unique indexes, and the number of rows that a page replaces (chosen) | One catalog query a page. `pg_dump` builds a table's indexes after its rows. The counts cover a restore of rows alone. |
| Never create tables that this process has seen | It does not survive a restart, and breaks "drop and recreate the schema". |
| Start ids at the time in microseconds, with a `CHECK` (chosen) | PostgreSQL itself refuses an earlier dump's rows in new tables, so the feed loads afresh. It adds a comparison for each row. |

Left open: a restore into new tables can add a row to `store_attributes` or `store_groups` if none of its rows is there yet. It goes at the next change of the dimensions.

## Cost

Format 3 renames five tables, so a feed of 0.5.0 cannot share the schema, and a logical subscriber needs the new names. Ending stalled sessions reads `pg_stat_progress_copy`, which needs PostgreSQL 14.
A resumed feed makes one more pass over the stores. The effect on the load's speed was not measured.
