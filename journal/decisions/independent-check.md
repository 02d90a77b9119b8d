# The independent check of 0.5.0

Lanes, relays, a standby, the change feed, limited tokens, five replicas, automatic repair, group sums and weekly bounds were all new since the last check by someone who wrote none of the code.
The fault checker had grown with the product, so it could share the product's assumptions. The check therefore had two tools, and ran before and after the last fixes.

## Method

**A separate recorder,** written from the manual in Python, with a small Go program for `client.Outbox` and the TCP proxies. It shares no code with the oracle or the fault checker, and is not in the repository.
A run takes 8 minutes, for 65 simulated days on real processes over TLS, with manual clocks and a correction window of 14 days.

| Part | Content |
|---|---|
| Aggregators | 3 or 6 with three replicas, or 5 with five, and a spare. Or 6 of 0.4.0, upgraded one at a time under load, and then their gateways. |
| Stores | Three plain ones, of which one is added and one is offline for 9 days. A plain one that loses disks and follows the recovery procedure. Two with outboxes, one of them with a standby. A relay pair. |
| Tills | Sales, coupons, late uploads, linked and unlinked returns, voids of the same and of earlier days, repeated batches |
| Readers | Four analysts on every node: totals, rankings, comparisons and bounds, most of them again by store on another node. A store-limited, an expiring and a revoked token. Two cursors of `/v1/changes`, and `storesum feed` into Parquet. |
| Faults | Kills, pauses, stalled and reset links, empty disks and snapshots, of each kind of node. A relay that confirms sales alone and then loses its disk. An aggregator that is replaced and returns, and one that is lost for good. Six edits. |

It checks the record against the tills: versions and acks in real-time order, one content for a version, complete and exact figures on both refund bases, bounds, rankings, comparisons,
scopes, the feed's rows and flags, and the final agreement of tills, gateways, replicas, queries and tables. Each run also plants ten errors in its own record, and caught all ten in every run below.

**The fault checker,** on seeds that nobody had used. It has no option for five replicas, so only the recorder and the fault cases cover those.

## First pass

| Tool | Runs | Faults | Result |
|---|---|---|---|
| Recorder | 5 | 2,037 | One bug of the product, in three runs |
| Fault checker, seeds 9001 to 9024 | 24 | 4,197 | 19 passed. Three failures were the product's, and two the checker's. |

| Found by | Symptom | Cause |
|---|---|---|
| Recorder | An exact day lacked a refund of 107,604 cents. | Product. Its void awaited a sale that was lost with a relay's only copy. The fault checker's pair never loses an only copy. [Fixed](paired-store-checks.md). |
| 9004 | A day stayed a silence after a whole replay with its transaction count. | Product. Fixed. |
| 9006, `--pair` | One basket too many | Product. A release fell between a replayed sale and its void. Fixed. |
| 9013, `--pair` | 51 baskets counted twice, until the lanes proved the day | Product. An announcement had an older `recorded_through` than its cells. Fixed. |
| 9001 | A shut day had no downtime mark before its first late sale. | Checker. That is the documented rule. |
| 9015, `--pair` | An announcement diverged. | Checker. The push that it repeated had ended with its connection, before the proxy. |

The recorder's own mistakes:

- It cancelled a sale only for a void of the same clock hour. The hour closes five minutes later, and 0.4.0 cancels any unreleased sale.
- It skipped step 6 of the recovery, and so left flags. Each further loss or takeover discards the earlier control totals, so a relay pair that once needed totals needs them again after a takeover within the window.
- Its first upgrade run, which is not counted, gave 0.4.0 a flag that it lacks.
- It expected no bounds for open days from nodes of 0.4.0, which give them.
- Two paused gateways died of SIGHUP, each at about the time that the recorder's launching shell exited. That was first blamed on another program. With `setsid` it did not recur.

## Final pass, on e90a318b

| Tool | Runs | Faults | Answers | Result |
|---|---|---|---|---|
| Recorder: 3, 6 and 5 aggregators, and the upgrade | 4 | 1,570 | 94,624 | No violation |
| Fault checker, 9101 to 9104 | 4 | 801 | 147,907 | 9103 failed. |
| `--pair`, 9111 to 9114 | 4 | 749 | 128,432 | 9111 and 9112 failed. |
| `--sites --slow-nodes --repair`, 9121 and 9122 | 2 | 344 | 93,140 | No violation |
| All four flags, 9131 to 9134 | 4 | 712 | 129,940 | 9132 and 9134 failed. |

**So the target of 2,000 faults without a violation was missed on that commit:** 9 of 14 runs passed, with 1,674 of the 2,606 faults. The full test suite ran at the same time, at a load average of up to 400.

| Seed | Symptom | Cause |
|---|---|---|
| 9103, 9111 | Two or three unverified days without a cause | Checker. A fenced gateway's report extends through late postings, and the window starts from there. The same holds for seed 1044's. With that, the saved histories have a cause for every caveat. |
| 9112 | Answers had 13 baskets more than the model. | Checker. It joined a patch to an announcement, which the replica had joined to a later version. The saved history now passes. |
| 9132 | The paired store had one basket more, and 154,484,515 cents more in both sales and refunds. | Product. A release preceded a new gateway's adoption, so a void that should cancel its sale counted as a refund. Net sales were right. The first guess, an outbox that split the two, was wrong. [Fixed](paired-store-checks.md). |
| 9134 | A cleared, unverified day lacked one basket for one version. | Product. A lone late sale with a negative total went to a second gateway. After its replay it waited for control totals, as a negative correction of an unproven day, and the clearing had ended the gap. No answer was exact. It is [partly fixed](cleared-days-and-waiting-sales.md), and a known issue. |

In the recorder's runs, no till waited over 5.5 s, with faults of up to 5 s. Aggregators were ready within 3.4 s of a round's end, and a repair took 12.6 to 12.9 s with `replace_after: 12s`.
During the upgrade, the other aggregators answered all 4,739 queries.

## Upgrades

`test/upgrade` builds all four releases. It opens each one's disks with no gateway running, and restores the backups of 0.2.0 to 0.4.0 with no other copy, comparing digests, reports, gaps and tokens.
0.1.0 has no `backup`: its backup is a copy of the stopped disks. The rolling upgrade ignored refusals, so it did not show that the chain keeps answering. It now requires acks and answers while each aggregator is down.

## Not checked from outside

These rest on the project's own tests: sign-in, estimates, the PostgreSQL feed, exports and the dashboard, imports and watched directories, `--trust-peer-silence`, power loss and full disks, system clocks,
and the delay of live stores in a storm. Seven stores fill no queue, so pacing and load steering were seen only as changing no answer.
The recorder read no sync message: it checked the cells' stated shopper counts, and searched the aggregators' files, all logs and the feed for ids. The fault checker checks the messages.

## After the last fixes

At 40b5cc97, the recorder passed 4 runs with 1,675 faults and 165,982 answers, and caught its 10 planted errors in each. Its rolling upgrade from c5e1586 passed too.

The fault checker passed 11 of 12 runs on seeds from 9201, which have 1,967 of the 2,144 faults. Seed 9233 had one `UNALLOCATED_REPLAY` caveat without a modelled cause, and no wrong figure.
Three late sales of that day went to the lost disk, so the model is probably one day short. That is not confirmed. The goal of 2,000 faults without a violation is missed.
