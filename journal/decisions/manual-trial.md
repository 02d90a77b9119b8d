# A first deployment from the manual

Tests follow the code, so they cannot show that the manual is enough. A model that had not seen the project operated commit `858b181a` with only the README, the user pages and `--help`.
It ran the units' commands by hand on loopback addresses, so systemd and the tills' TLS were not tried. The sales had no returns or voids, apart from the tutorial's and the demo's.
The stores were in Asia/Kathmandu with a start hour of 6, so a business day ended during the trial on the real clock. The last commands of the recovery ran after the source had been read.

| Task | With the manual as it was |
|---|---|
| The demo | Failed in 3 of 3 runs |
| The tutorial | Succeeded |
| Three aggregators, three stores, one pair; posts and CSV imports | Succeeded |
| A plain store's lost PC | Succeeded: exact after the day of the recovery had ended |
| A pair's lost active machine | Failed: four correct days became gaps |
| PostgreSQL and DuckDB | Succeeded for the feed's own user, with sums equal to the API's |
| A backup, and the runbook's entry for an empty aggregator disk | Succeeded, but the backup's test failed |

No figure was wrong, and no sale was lost. At the end, the tills, the API, PostgreSQL and DuckDB all had 23,978,993 cents.

## What failed, and what changed

| Failure | Change |
|---|---|
| The demo found closed days unverified after its failover. The takeover day was open, with a refund of 422 cents that had not left. The corrections of five earlier days by sale date must wait for it, or the two refund bases would differ. It depended on the time of day. The first guess, a recent change to the gateway, was wrong. | The demo closes that day before its check, and `lanes.md` states the rule. |
| `lanes.md` said to close the days before the lanes with control totals. The new disk had none of their transactions, so each became a `control_total_mismatch` gap. | It says to replay their journals. That made them exact. |
| "Repeat steps 2 and 3" on a replacement copies a file that does not exist, and creates a relay key that the survivor lacks. | `relay.md` has a procedure of its own. |
| The backup's test omitted `--bundle` and `--catalog`. Its error then advised `cluster recover`, which signs a restore of the live chain. | The page has the whole command, and the error names a catalog to pass. |
| A feed without its schema gave only "no schema has been selected to create in". `SELECT` alone let no analyst read. | The error says what to create. The page names `USAGE` and `search_path`. |
| `cluster apply` and `verify` were quoted without their required flags. | A link, and the flag. |
| A new store's `gateway_hosts` needed new issuers on the aggregators before it could enrol. `apply` said so, and the page did not. | `relay.md` says so. |

The corrected steps were repeated. The replacement was repeated on a fourth store that had lanes from its first day: the standby took over after two minutes, and the figures equalled the tills'.
That store stayed unverified, as documented, since the day of its loss had not ended when the trial did.

## Left as it is

- `replace-gateway` prints a replay range of 63 days, also for a store that opened five days ago. The trading days were enough.
- After a loss, the import's report still offers `--totals` without files, which makes gaps. A later replay ends them.
- The import lists each void as `Void of "ID"`, which a new user can read as a problem.
- The replacement of a paired machine revokes nothing, and its page does not cover a theft.
