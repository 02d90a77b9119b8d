# The fixes of 0.6.0

The changelog listed every fix of 0.6.0, which an operator had to search for the few that need an action. It now keeps changed behaviour and upgrade steps, and this entry has the full list as it was released.
0.7.0 has since replaced the watcher's inference of losses and repeats by control totals, and refuses programs of 0.5.0.

## Costs

Beside 0.5.0, a gateway ingests 8 to 11% slower, or 12 to 13% with its folding, and the storm's median page takes 1 to 7% longer. During failovers, a till's median wait was 8 to 17 ms instead of 7 to 8. The sections below name the new waits and flags.

## Central tier

- A node answers, rejects a token, passes `/readyz` or serves a gateway only if half of the aggregators that hold shards answer it.
- All queries therefore wait if, beside two absent aggregators, one of four crashes or two of five restart together. Edits wait if a second site fails before an excluded one returns, and after any restart queries can too. Start the absent ones, or remove them with `--lost`, which asserts that they are gone for good. A stop on SIGTERM takes up to 0.5 s longer.
- After most replicas of a shard have lost a store, it is unavailable until its gateway reconnects, as after a restore. No old disk or former replica ends that, or replaces a new gateway's history without a flag.
- A restore raises versions by 30,000 epochs instead of 3,000, and the chain's revision to the Unix time in milliseconds. A revoked store that has synced again is no longer restored as retired.
- One empty or damaged replica deletes no acked day, which can cost a gateway one more claim. `min_versions` waits for that version's cells; with a gateway of 0.5.0 that has lanes, it can still pass early.
- With five or more aggregators, two lost disks lose no sign-out or store list. For those, two of five that restart together wait for an absent third.
- A former replica deletes a shard only after a majority of its owners has copied it. Where a hand-back or `cluster recover` finds two placements, the shard needs a majority of both sets until it has merged them.
- An aggregator without disk space for the catalog casts no vote, so a move beside it no longer stops queries.
- A repair is cancelled if it stalls its shard or its target's disk fails. A move keeps a shard's zones apart at each step. `add-aggregator` can add stores in the same edit, and `replace-aggregator` takes over from a repair.
- Edits succeed between sites 300 ms apart, after restarts beside a lost site of six aggregators, and beside a full disk. One that would leave the catalog no room for revocations is refused. `cluster apply` does not undo another operator's time zone rules, and `cluster recover` keeps every branch's edits.
- A restore keeps users' revocations, purges and the repairs that followed the backup, and a gateway finds new addresses through a renewed bundle or a new enrolment. `cluster purge-store` revokes the store.
- `backup --full --keep` keeps the backup before a loss. A full run also takes the time of an incremental one. `backup` names the stores that have not reconnected since a restore.
- A node starts although its bundle's `catalog.json` is damaged, and replicas that restart on full disks keep answering. Hourly updates of chains with over 1,000 categories no longer wait behind a reconnect storm.

## Gateways

- A recovery no longer lowers acked sales or refunds that its replay lacks, or counts a sale twice. Control totals that lack them differ in `sales_cents` or `refund_cents`. A replay keeps each void as the cancellation or refund that it was, links no refund to a sale that was deleted before it arrived, and rejects a resolved line again. Adoptions and rebuilds keep their days, marks and clearings.
- After a copied disk or a second gateway, each day of the correction window needs its own totals or lanes. After a copy, the gap's sales leave as day totals unless an announcement bounds them. A stopped gateway's directory counts as a copy if its original may have connected since. A return to a snapshot is such a gap too, if the gateway next reaches the aggregator that had its later heartbeat.
- The sales that a takeover recovers leave on their own day if enough of their buyers are in no cell.
- A takeover no longer deletes imported or resubmitted transactions. Their day is marked, and after a loss needs that source and its control totals again. Such a request gets 503 until an aggregator or the outboxes have the mark. `storesum import` works on recent days with lanes, which no longer verify it.
- The day of a lane's `conflict`, `store_closed` or foreign currency, or of a sale outside its lane's dates, needs control totals after a loss. On a day with lanes, an edit of `correction_window_days` applies only to the refunds that are dated after it.
- Gaps, clearings and closes survive a takeover, also offline. The gap of a rejection or a mismatch then needs totals that verify its day. A standby takes over from a hung disk (after `--takeover-timeout`, at least 20 s), and checkpoints that a takeover left unreadable west of UTC now open.
- Lanes replay three windows and six days, up from four. A line is judged by the time of its confirmation; if its outbox has none, a replay flags that day.
- A replay keeps apart ids that were reused over a correction window and a day later, and saves the later arrival as `ID@DATE`. On a day with lanes, the void of so old a transaction is a gap until it is resubmitted.
- The void of a cleared, resolved or evicted conflict is a conflict. To void the id's first owner after that, send a return. If the original of an expired void arrives, both days are gaps until it is voided again. A void cancels the saved parts of a receipt that lacks its first, and is a refund if it would leave a day's reserve with too few shoppers.
- No gap or mark ends by deleting a lane, setting `tills_retry`, lowering `correction_window_days`, or the eviction, expiry or damage of the rejected list. An added lane is expected on days that were covered.
- Newly flagged: the days of a suspension, of a failed save, of a fenced gateway's rejections, and of a void of an unknown id with negative lines. A line without a valid time flags the day that it seems to state, or each day of the correction window without agreeing totals. A restore of both tiers makes earlier days with raw data unverified.
- Control totals that differ in refunds or voids make the two correction windows before their day unverified until they agree. So do stored totals with more refunds than the gateway has, from the upgrade on.
- Clearing the day of a rejected return or void leaves its sale's day a gap until that is cleared too. A takeover or a damaged `rejected` file no longer lets that day's own totals end the gap: it waits for the `transaction_count` of the rejection's day, since a lost entry can be a void. That holds for damage before the next release, and for an original that arrives later. Clearing a dead gateway's unreleased days makes the two correction windows before them unverified.
- One wrong clock no longer dates a loss, and a clock jump leaves no gap once an aggregator has confirmed or refuted it.
- A closed store is `unfinished` while it holds returns of a later day. `coverage.overdue` names the offline stores that may hold late sales of the range; `is_exact` does not change.
- Closed days keep at most 400,000 lines of unreleased anonymous sales; older baskets keep only their totals.

## Lanes and relays

- The transactions of a direct post that a store with lanes refuses are rejected as `no_lane`, and their days are gaps until a lane delivers them. The days of one that a failing disk refuses are unverified, also after a takeover once the standby has polled them.
- If a lane delivers a refund so late that its original may be deleted, the days on which that can be are gaps. So is a deleted day to which a lane's first delivery brings a sale, also in the replay after a copied directory.
- A lane's `conflict` stays one when it is delivered again after the deletion of its id's owner, and a replay applies no void that was resolved.
- Without `tills_retry`, time in which `Outbox.Append` fails is `missing_lane`, with the dates of the refused transactions. A refused refund makes its correction window unverified. A new outbox that restarts before it reaches a gateway covers only the time since then.
- If the chain was edited after the last version of a gateway of 0.5.0 with lanes, its successor needs control totals for the correction window.
- An outbox belongs to the store of the first gateway that replies. At another store it delivers nothing, and refuses new sales.
- A restored or copied outbox directory is noticed. A till's covers only the time since it was opened, and a relay's is a loss unless its watermark shows none.
- A lane takes its time from the gateway once an aggregator has agreed with that clock, or if the two are within 10 minutes. Only an explicit sign-off covers future time. It ends if the other gateway has been active since, or if the lane returns with a new or damaged outbox. Outboxes of your own keep 0.5.0's rule unless they send `protocol=2`.
- Without `tills_retry`, time in which every relay was full or paused for 30 s is `missing_lane`. A forward step of every relay's clock by 30 s counts as a pause.
- An outbox opens and delivers on a full disk, and refuses new sales until space is freed or its size limit is lowered. On Windows it salvages bad sectors. While a replaced relay is refilled, new sales get two copies.

## Imports and watched files

- Watched content that vanishes unread is a gap, also across a restart. So is a journal that is modified and is empty again, the void of half a receipt, a copy with rounded numbers and a later `Voided` copy. A void spares a split check such as `105/2`.
- Watched files are read in parts of 16 MiB, and a malformed record is rejected alone. gzip copies, truncated CSV files without a header, rewrites through a rename and files with two names are read. Journals that precede both the relay and the correction window are left to an import.
- Lost or unreadable watched content also makes gaps of the correction window before it. An export that repeats receipts under a renamed lane makes gaps of their days, and a misdated one of the day before its arrival.
- A relay dates the gaps of watched files only by a clock that a gateway has confirmed, and follows a moved file across a restart. If a journal is gone after a downtime, each day is a gap until it has a successor.
- No control totals end the gaps of a lost watched refund: resolve their rejected entries. A watched record whose store value the mapping's `stores` lacks flags its day, since a till may have renamed this store.
- A watched export that repeats receipts in another time zone or renumbered, cancels a refund, or has zeroed records makes gaps. So does a watched receipt whose rows all repeat. A file of one zero-rated receipt is read under `prices_include_tax`.
- A day that an import has refused stays a gap until the refused days that refund it are imported too.
- A watched receipt counts once after a mapping edit, or without its seconds. If the categories change between its read and its delivery, days with unresolved names are not exact by product.
- A receipt that reaches a gateway from several sources under different ids is a duplicate, a conflict or a flagged day. If a refund names an unknown id, the days of other sources on which its original can be are flagged, until you send that original.
- An import without evidence also makes the days that its refunds change unverified. `--trust-files` never replaces the tills' totals. A rejected void or return with an unreadable original makes gaps of its correction window. History of a closure between days with deleted raw data is `too_old` until the chain file drops the closure.
- An import rejects POSLog amounts in unknown elements, and more repeated rows that add only units. It refuses a CSV file with NUL bytes in place of rows. It reads a final 0x1A, POSLog dates with an offset, and a totals file whose dates prove their order.
- NUL padding in a CSV file counts as lost rows from 256 bytes in a field, or from 16 at the end of an imported file without a final line break. Remove such padding, in watched files too.

## Privacy and access

- Stricter `privacy` settings apply to the cells that a store has not yet sent, also if it was offline, and to pending anonymous baskets. They end the weekly breakdown of that week's earlier days.
- A remote settle no longer closes the current day at its end. The idle release leaves out a sale that arrived in the late window of a closed day, and after a takeover any that may have; it waits for the next trading day or a settle at the store.
- A remote caller's repeats of a close can end a mismatch 3 times a day, and a remote settle ends none. With the tills' token, closing a closed day without totals releases nothing.
- Errors for a line no longer quote its `time` or `type`. Spellings of a negative shopper id, and of a Greek final sigma, count once.
- A revocation ends the node's open connections, and no certificate from another copy of the output directory undoes it. Relays and standbys accept their store's expired certificates, and a standby renews its own when its issuer is revoked or a host is added. So does a relay, also before the expiry.
- `status` updates an output directory that lacks a revision, and `verify` and `query` warn of it.
- `revoke-user NAME` also revokes her subject, and so her tokens without that name. Each start of an aggregator with `sign_in` reads its audit log for them, in the background. If it fails to list the subjects, or if 0.5.0 has run it, all earlier sessions and tokens can end. Gateways hold a digest of the name. Sign-in uses a new connection for each call of the provider, and reports its outages as 503.

## Answers, feed and clients

- Replicas agree on expired hours after `hourly_retention_days` is lowered and raised. The feed has the hours of history that is imported after a raise.
- Each estimate comes from one version of each store. Hourly estimates deduct a coupon that has no hour. Stock-outs are found in stores that fold little, and a category without a cell earlier that day is listed an hour later.
- A range ends without waiting for the time zone of a store that has closed, or has yet to open.
- An hour that two business days share has the caveats of both. Lowering `late_window_hours` shows no decline for an offline store's open day.
- Queries, listings and estimates reserve their memory first, so `GET /v1/replica/totals` can now get 503 under overload. A deleted store list fails only its own query of a batch. Moving a category keeps the group sums, so far fewer pages are refused.
- The dashboard prints ≈ before every figure with an open or missing day, from a batch result's new `incomplete_rows`.
- The dashboard's tables add up, its panels follow the chosen categories and stores, and it refuses duplicate list names. It and the readable exports show no change for uncompared returns.
- The feed applies no page during a restore of its database, retries on a new connection, works under a publication, ends the session of a feed that was cut off, and follows the catalog of `--chain-dir`. `--once` honours `--timeout`, and makes two passes.
- `/v1/changes` ends a pass at the last store, however long that takes. It sends hours that a restore brings back, and earlier days of an unavailable store.
- The Go client fails over past nodes that are not ready, and past a proxy's refusal. The Debian package upgrades beside a masked unit.

## Formats and API

The formats have each field.

| Format | Change |
|---|---|
| Catalog 8 | Adds `has_similar_id`, `is_merge`, `lane_edits`, `placement_source`, `retirement`, `revoked_user_digests` and `readmitted_stores`. Gateways of 0.5.0 read every catalog. Aggregators and commands of 0.5.0 refuse it only while a signed placement has a merge, which `cluster recover` signs only if every aggregator that responds is upgraded. The output directory always has `applied-catalog.json`. |
| Messages | `RegisterReport` has five new fields, and user data has `alias/` keys. `Summary` has `closed_day`, `final_retirement`, `history_id`, `is_clock_ahead`, `lane_digest`, `lane_revision`, `longer_window_days`, `longer_window_end`, `unmarked_through` and the caveat kind `OUTSIDE_LANES` (12). Hello and its response have `log_mark`, a peer's `Entry` has `final_retirement`, `history_id` and `skipped_from`, and the register's unsigned part has `source_numbers`. 0.5.0 ignores them, and refuses the peer request for expired store-days (0xc2). |
| Gateway state 9 | New fields in the checkpoint, the log and `rejected`, a trailer on progress records, fold snapshot 6, and the files `unsent`, `failed-days` and `stopped` |
| Lane protocol 2, relay protocol 2, outbox 2 | The protocols are negotiated, so tills, and relays that watch no files, upgrade before or after their gateway. `doubts` can end in verdicts and window edits, and an outbox gains the files `end-*` and `refused-*`. The annotations `watch:1:*` replace `file:*` at the first listing. A relay's data directory gains `watch/` and `bundle-catalog/`. |
| Binary result 4 | A seventh set in `packed_caveats`. Versions 3 and 2 are still served. |
| Gateway API | `derived_ids` on `POST /v1/transactions`; `derived_id`, `starts_receipt` and `category_hash` in a transaction; `asserted` on a close; `refund_times` and `currencies` on `POST /v1/days/unverified`; `unverifiable` in the status; `derived_id`, `own_refund_cents`, `possible_days`, `cleared_refund_days`, `may_reuse_id` and `original_before` in the lists; the rejection code `no_lane`; `last_batch_time` in a lane's reply; `active_since`, `active_until`, `earlier_active_until` and `failed_days` in `GET /v1/role` |
| Aggregator API | `POST /v1/admin/users/subjects`; `incomplete_rows` in a batch result; `status`, `coverage`, `versions` and `chain_revision` in each estimate |

## Text cut from the upgrade steps of 0.3.0 to 0.6.0

Most of it describes running beside a release that is now refused.

- Aggregators of 0.4.0 are refused. Upgrade them to 0.5.0 first, or stop all and start them together. Its gateways keep syncing.
- Aggregators refuse edits by that of 0.5.0 once a store is retired.
- A gateway answers 409 to `storesum import` of 0.5.0 or earlier.
- While a cell is unacked, a remote `settle --no-wait` of 0.5.0 settles, and exits with an error
- If a watched file has other stores' records, list each of their values too, before the upgrade: its days are otherwise flagged.
- Only 0.4.0 runs beside this version, and an upgraded gateway needs upgraded aggregators.
- Under many queries, reconnecting stores take about 7 s longer, and `storesum_shed_total{work="handshake"}` grows.
- Each aggregator rebuilds its sums once. Until the last is upgraded, some comparisons get 503.
- Upgrade every aggregator and the operator's binary before a restore, an edit or `replace-gateway`. Replacement gateways, those on an old or empty disk at a restore, and `enrol` need this version.
- Do not rely on comparisons until every aggregator is upgraded.
