# The gateway's mirror, and who may confirm

## Problem

A standby reconstructs its store from central cells, the lanes' replays and a string in each outbox. Every fact needs its own carrier and merge rule, and each fix has caused new bugs.
The gateway writes only through `vfs.Directory`, and its directory is crash-consistent. If the standby repeats those writes in order, a takeover is a restart after a power loss.

`vfs/mirror` repeats the writes, `gateway/pairing` has the rules, and `gateway/standby` connects both to a disk, a network and timeouts.

## The mirror

| Question | Options | Choice |
|---|---|---|
| How an operation names its file | Handle ids; the current name | The name. The source follows renames of open files, and the receiver has no state but a sequence number. A write to an unlinked file is not sent. |
| A lost reply | Repeat the batch, with deduplication; end the stream | End it. A full copy is about 56 MB on a LAN, and one path then serves every failure. |
| The standby during a new copy | Overwrite its files; two directories and a pointer; staged files and a mark | The mark. Overwriting leaves no usable copy while the aggregators may still count on one. A pointer would move every existing directory. |
| Copying beside live writes | Stop the gateway; copy twice; interleave | Interleave. All files are created at the stream's start, and each chunk of 256 KiB is read and queued under the lock that orders the writes. One chunk is in flight at a time. |
| Waiting for the standby | In each `Sync`; once before a reply | Once, in `Flush`. Both disks sync at the same time. |
| A failed change at the source | End the stream for each | A partial write is mirrored as far as it went, so a full disk needs no new copy. Any other failure ends the stream, since its effect is unknown. |

`TestGatewayOpensACutAtEveryMirroredOperation` opens a real gateway on the standby's disk before each of its writes, after a kill and after a power loss. Each has the confirmed batches, or one more.

## The protocol

The first design had the aggregators keep a `mirror_session` in each summary, which an exclusion sets to 0. **That field is unnecessary.** An exclusion is a version that the peer's directory lacks, and a claim already tells a gateway whether the newest version is in its history.
The same check also recognizes a machine's own exclusion after a lost ack or a crash. So the central formats do not change, and the active machine and the standby follow one rule.

That design also did not say how two machines pair again without the aggregators, which they must after a restart in an offline store. Each directory now has a position, and the later one is copied. Four details came from working through old disks and lost replies:

| Rule | Without it |
|---|---|
| The generation rises only after the peer has accepted the offer. | An old disk that merely tries would outrank the current one next time. |
| The sender stops being alone before the installation, not at its ack. | It confirms a sale that the installed copy lacks, and the peer then excludes it. |
| The term rises at the claim, before the ack. | The peer can copy over an exclusion that the aggregators have saved. That loses nothing, but neither machine can then sync without an adoption. |
| Each paired commit increments a count, which needs no sync. | A standby on a snapshot of the same generation can win the tie, and overwrite confirmed sales. |

## The exhaustive check

`TestNoInterleavingLosesAWriteOrFoldsTwice` runs the real `Member` with late and lost messages, restarts, pushes that reach a minority, and lost counts.

| Bounds | States | Result |
|---|---|---|
| 2 writes, 3 epochs, 2 generations | 904,567 | No confirmed write lost, no second fold |
| The same with one rollback of either disk to any earlier state, and announced releases (`-large`) | 6,534,791 | Likewise, unless the old disk decided without hearing its peer, or had the only copy |

Ten planted bugs are each caught. My first search kept whole states, and took over two minutes and gigabytes. Confirming as early as possible cut the first row from 3.1 million states.

Not covered: liveness beyond one reachable takeover, an empty disk, a restore of the aggregators, and a snapshot of a running machine's memory. The last can tie with its standby and overwrite one commit.
One case is known to cost an adoption: an exclusion on a minority of replicas can surface after its writer's directory was overwritten, if no later push has superseded it.

## Second reading

A second `Receiver.Close` ran `Recover` again, which deleted the staged files of the next receiver. Its installation then emptied the standby's directory, and reported success. `Close` is now idempotent.
The first mark was a manifest of the copy's names, and damage to it failed every later copy. Two empty marks replace it: one says "delete every old file", the next "rename every staged one". Neither step needs a list.
One case is left: a rename that fails but has taken effect leaves open handles under their old names. `pairing` had no finding.

## Connecting it

| Question | Options | Choice |
|---|---|---|
| Transport | Requests with an AEAD for each batch; a second port; TLS inside an HTTP upgrade | The upgrade. `crypto/tls` brings ordering, replay protection and forward secrecy, and no firewall changes. The bundle's certificate alone would not do: the central operator can issue one. |
| The exclusion | A new request; the announcement that starts every epoch | The announcement. No aggregator changed. My first version never sent it: a connection that had been acked saw no new version. |
| A slow standby | One timeout; two | 0.45 s while the gateway could continue alone, and otherwise half the takeover timeout. One short timeout would keep an offline pair with a slow disk copying for ever. |
| Which replies wait | Those that wrote; all | All, for one round trip with the commit count. An excluded machine then answers no stale read, and reports no false `second_gateway`. |
| A gateway that waits | Close it; keep it open | Open, since it must claim, and serve its catalog and clock. The wait is a downtime. As running time it would close days while their sales were still in the outboxes. |
| The running mark | Mirror it; keep it local | Local. The standby writes its own at each installation, so a restored backup of either machine still shows. |
| The heartbeat's log mark | | It waits for the flush too. A mark past the standby's log would make a current copy look like a snapshot. |
| Damage at the active machine | Position zero; only the commit count zero | The count. A peer of an earlier generation can lack more than the damage took. |
| When an excluded standby adopts | The central release is 2 hours old; the newest version has not changed for 2 hours | Unchanged. After a WAN outage every release is old, and the standby could adopt between its live peer's announcement and its cells. |
| Looking before a claim | A new request; claims at growing intervals | Claims. Each makes the live peer claim again, at most twice an hour. |
| A peer of 0.6.0 | Code that knows it; silence | Silence. An upgraded standby lacks the newest version, so it waits, and the old gateway still reads `role` and `epoch`. |

`TestRandomFaultsLoseNoConfirmedSale` runs two real machines, handlers and transports under `synctest`, with tills that never resend. In 5 of its first 600 seeds, the loser of two simultaneous exclusions asked for the central state as a fenced gateway does. It now sends nothing.
The first run on real processes found what that test lacks: the HTTP server's limit on header lines also counted the bytes of an upgraded connection.

## Deleting lane recovery

Without a current copy, lanes are no evidence. That removed the outboxes' doubts, the shared verdicts, the window edits and the settled days. Announcements stay, and now cover every day with lanes, since an outbox is no copy of a flag.

| Finding | Answer |
|---|---|
| The outboxes replay three windows, and each replayed day became unverified: 96 days of totals. | A day before the window stays exact if every lane has replayed it and its balance is zero. A new sale in an hour without a cell bypasses the balance, so it flags its day. |
| An offline second gateway could import into a day that the first then listed as exact. | The announcement above |
| After a loss of both tiers, the remaining lanes made days exact without a deleted lane. | A line from before the directory's start flags the days before that start. |
| A resolution must outlast a relay's repeated delivery, with no loss. | The resolved lines stay, on the disk only. |

The cost falls on a store with lanes and no standby. After a lost disk it needs totals for the window, and its replay can bring back resolved rejections and void bookings that the verdicts used to settle.
A refused direct void that no release has listed is lost with the disk, and totals without `transaction_count` do not show it. So after an adoption, a day with lanes now needs that count.
Requiring it of watched days too left a store whose files have no voids, and whose totals have no count, unverified for good. They are exempt, which is a known issue.
A refunded void that the replay books as a cancellation stays one too. Both bookings are valid for such a void, net sales are equal, and a flag for each day with one could never end.
A direct post that fails on a disk which returns errors can reach neither disk, and then has no flag.

Two `store-failover` runs of 200 faults each posted one or two sales late. They were late uploads at a relay that had lost its disk, and waited behind its replay of over 100,000 lines: seconds, which are hours of the simulated clock.
One of those days was answered as exact without them. See [a relay's late window](#a-relays-late-window).

With 551,100 sales in batches of 5,000 on a loaded machine, a pair accepted 48,000 and 54,000 a second, and a single gateway 53,000. Fifteen seconds later the active gateway had 67 and 77 MB resident, a single one 57 and 65, and the standby 41.

With `--silent-failures`, seed 4 leaves days `missing_lane`, with and without the mirror. A relay that is killed while its peer has just restarted or is isolated cannot vouch for its absence.

## A relay's late window

A claim covers the time at which a lane confirmed a line, and not the line's date. A relay that had claimed midnight made its day covered, and could then confirm a late upload of that day. The day closed by the clock, as exact.

| Option | Result |
|---|---|
| A gap until the relay claims the late window | No wrong answer, but the sale is posted late, and two days are then exact only together. |
| Keep the day open without a bound | A dead relay withholds that day's reserve for ever. |
| Close by the claims instead of the clock | A loss discards the claims, which would open closed days again. |
| Extend the window as a downtime does, for a lag of up to 12 hours, and then the gap | Chosen. Downtimes are already saved and mirrored, so no format changes. |

A till's outbox counts only while its last batch had no claim. Otherwise each till that is switched off after midnight would delay the close. A sale that such a till appends later, with an earlier date, is a late sale.

| `store-failover` with 200 faults, on a loaded machine | Confirmed | Lost or doubled | Exact answers | Wrong | Days posted late | Baskets posted late |
|---|---|---|---|---|---|---|
| Seed 1 | 197,014 | 0 | 4,579 | 0 | 2 | 0 |
| Seed 2 | 196,468 | 0 | 4,038 | 0 | 2 | 1 |

I did not trace these postings, which are flagged. Uploads are up to 6 hours late, as long as the window, and a till's wait of 0.87 s is 26 simulated minutes, so one can reach its relay after the window.
