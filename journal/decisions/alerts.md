# Alerts and reports over ordinary queries

Nobody learned of a dark store or a falling category without watching the dashboard. Four things make that hard here: 15 stores are offline on an ordinary day,
the aggregators have no leader, a rule runs while its owner is absent, and 10,000 rules may cost under 5% of the pages. All figures are from 2 cores of a loaded machine.

## Where the state lives

| Option | For | Against |
|---|---|---|
| The catalog's register | Compare-and-swap | Only the operator signs, and each edit reaches every store |
| The table of sign-outs and store lists | Replicated and backed up already | Each write copied, hashed and saved the whole table. Every session waits for that table at least every 3 s, so a replica that fetches 48 MB of history would refuse sign-ins. |
| **A second table of the same kind** | The same protocol, tests and backup, and its own quorum rounds | It needs cheaper writes |

A state now shares its 512 buckets with the previous one, and a write saves only the entries since the last whole file. A value starts with a version, so the rule that the greater value wins makes each key a register.
Those two changes were not timed apart from the rest. Pages of a difference first sorted every key of the table, and now sort one bucket.

What remains: saving 10,000 rules took 31 ms of CPU each at 2,400 stores and 42 ms at 24,000, over three nodes, with the trial query and a round for each few rules.
In the first round of a day, 30% of the profile is the saving of the table, whose 6 MB are rewritten after each 256 KiB. A log would end that, and was not worth a new format.

A workbook is not stored. It is built at each attempt, so it always follows the owner's present access, and a repeat can have newer data.

## Who evaluates

| Option | Against |
|---|---|
| Every node evaluates everything | Six times the cost, and six emails |
| Rules hashed over the responsive nodes | A node that answers pings and has no majority keeps its share and does nothing. Concurrent writers make digests differ, so each write fetches buckets. |
| **A lease in the table** | One node does all. It is paced, so that delays alerts and not pages. |

Renewing is a write to a majority, so a node that cannot work loses the lease. Nothing safe depends on it. A claim counts only from its first renewal: otherwise two nodes that claim an expired lease together would both send.
Delivery has a lease of its own, which a node passes on if it cannot reach a destination. With one lease, a dead webhook would restart the evaluation on another node at each retry.

## No loss, and the same id

The order is: the notification on a majority, the rule's progress, the attempt, its outcome. The first plan was to write the first two at once, but a fetch that fails halfway keeps its pages, so a replica could have the progress alone.

An id of rule and sequence number failed on paper too. Two evaluators can find {A} and {A, B}; the receiver discards the second by its id, the greater progress wins, and B is lost. So the id hashes the new findings.
The price is that A is then reported twice, under two ids.

`alert.TestNoFindingIsLostThroughRandomFaults` runs three services on real tables, with lost messages, one-way cuts, crashes within a write, empty disks and a receiver that discards known ids. 150 seeds pass.
Two planted bugs fail at the first seed: progress before the notification, and no transfer of the delivery lease. It has only thresholds. On processes, a sender is wiped, cut off and paused after the mail server has the message, for reports too.

Reading found that a clock in the future moved a rule's progress there, and silenced it until then. Progress beyond the current range now returns to today.

A dark store and a value that passes a limit and returns are states, not events. If they end while no majority is up, nobody is told.

## Missing data

| Option for "sales are below X" | Result, by reasoning |
|---|---|
| Judge what has arrived | 15 false alerts a day by store, and every store until its day closes |
| Judge only complete rows | The total of a large chain is never judged |
| Judge at a deadline, with a flag | The same 15, later |
| **Judge a row once at most 2% of its stores lack data, and name them** | A store waits for itself, and a total does not wait for 15 of 2,400. A total within 2% of its limit can be a flagged false alert. |

Like-for-like changes and ratios need no such rule. A limit on an amount of today can never be judged, so it is refused with the name of a column that works.
A rule for "today" would miss the last hours, which arrive after midnight, so each range is checked for one more day.

## Unusual falls

An earlier prototype gave 86,000 false alarms a day for "30% under the baseline" on every store and category, and 23,000 for three sigma. It proposed three levels, basket counts, a deviation from falls alone, and a threshold that rises with the noise. This differs from it in four ways:

- The threshold is calibrated on the same 28 days as the deviation, leaving each day out of its own. That needs 8 weeks of history in place of 12.
- Peers exclude the series itself. With two regions, a 30% fall would otherwise read as 18% and be missed.
- A category uses only the stores that are sound on all five days. Shares of each day's own stores would be cheaper, but stores' mixes differ by 30%, so a region with two stores online would seem to fall. The engine's comparison pairs days too, but keeps open and unverified ones.
- Nothing is cached between days: 10,000 scopes would need gigabytes. A chain with offline stores takes 145 queries a day, and a scope without any takes 6.

The model has 2,400 stores with the simulator's sizes and assortment, 15 of them offline each day, and 28 judged days. It answers the package's queries in place of the engine. The constants were not tuned on it. A fall in an offline store counts as missed.

| Chain | Seed | False a day | Worst day | Stores caught | Regions' categories caught |
|---|---|---|---|---|---|
| As simulated | 11 | 0.43 | 2 | 96.4% | 92.8% |
| | 12 | 0.14 | 1 | 95.8% | 92.5% |
| | 13 | 0.11 | 1 | 95.5% | 92.6% |
| Noisy | 11 | 1.36 | **6** | 95.1% | **89.9%** |
| | 12 | 0.79 | **5** | 96.1% | 91.6% |
| | 13 | 0.71 | 3 | 96.7% | 90.1% |

The aim was at most 3 a day and 90%. The noisy chain meets the first only on average, and is at the edge of the second. On the real engine, one planted fall of a store is found beside an offline store; no rate was measured there.
A real fall enters the next four weeks' deviation: one of 30% raises it to 8%, so a second one scores 3.7 and is missed. A robust deviation was not tried.

## Cost

Rules with equal queries share one, whatever their limits. That does nothing for managers, whose queries differ in their stores. So queries whose rows do not depend on other stores are merged over the union, and each rule reads its own rows.
Shares, totals and rankings are not merged. The 7,000 thresholds and dark rules of 4,000 managers then need a handful of queries in place of 7,000.

| 10,000 rules, three nodes | Queries | CPU s at 2,400 stores | At 24,000 |
|---|---|---|---|
| A usual round, idle time included | 484 | 1.8, 2.0, 2.1 | 5.1, 5.4, 6.6 |
| The first round of a day | 831; 1,493 | 7.1 | 15.2 |
| Five idle seconds: without rules; with | 0 | 0.74; 0.96 | 1.36; 2.04, with the profiler on |
| 200 pages, for scale | | 1.0 | 2.45 |

A round at 24,000 stores is 1.3 to 1.7% of the 400 core-seconds that five nodes of 4 cores have in the large storm's window, and the first of a day 3.8%. That is arithmetic: no round was run inside that benchmark, and its 10 days gave the deviation rules no categories to read.
In the profile of a round, the queries and the owners' groups each take an eighth of the samples: `FindGrant` scans all 4,100 groups for each rule. After a catalog edit, each owner's scope is built again, unpaced.

The engine chooses a scan's priority by its cost, so a rule's short query runs at a page's. It waits for an empty backlog instead, and then pauses for four times its duration while the node has pages.

## Absent owners

The provider reports neither a new group nor a deleted account, so a rule uses the groups of the last sign-in, for 7 days. A sign-in without any group is refused, and still recorded.
A revocation refuses only earlier tokens, so it is tested against the sign-in that created the rule: signing in again revives nothing. A token's rules belong to its digest, not to its name, which a successor may get.

A notification first recorded its owner's grant, and was visible while she kept that grant and the stores that it named. A second reader found the leak: after a store has moved to another region, a regional total or a caveat still describes it.
It now records every store that its query selected. A pending alert with a store that she has lost is cancelled, and a report is built again without it.

## Destinations

They are in the signed catalog, so all nodes agree and a removal is confirmed like a revocation. Rules name a webhook by id, so no analyst supplies a URL or reads one in an error.
A webhook's secret derives from the operator token, which avoids a file on each node. Addresses exclude `%`, `!` and quotes, with which a relay may route to another domain.

`mime.WordEncoder` leaves ASCII unchanged, so a rule named `=?UTF-8?q?other?=` would be shown as "other". Subjects are always encoded.
go-mail leaves the connection open after a failed handshake, so it gets a dialer that closes it. With that dialer it no longer knows that implicit TLS is on, and its discovery of a mechanism fails, so PLAIN and LOGIN are named.
