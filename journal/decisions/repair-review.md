# Independent check of automatic repair, five replicas and prepared sums

The reviewer had written none of these. The tests are in `test/faults/cases`; `-ranking-hour-count` selects the long run.
In the repair tests, a monitor queries every aggregator each 20 ms, and checks each answer against all earlier acks and answers. Under load, each of two stores sells an hour each 150 ms.

| Promise | Check on real processes | Result |
|---|---|---|
| A node may return at any time, and a second failure loses nothing | The failed node, a survivor or the spare starts on an intact, old or empty disk: after the exclusion, during the copy, after it, and after the move. 36 cases under load. | Held, with the wait below |
| A silent target's move is cancelled | The spare dies during the copy, beside a second one | Held |
| `cluster apply` keeps a repair | From a stale directory, at the same four stages | Held |
| `/readyz` needs a fresh quorum; the timeout affects no safety rule | A node and a store are partitioned beyond `replace_after` | Held |
| Five replicas and the register work with two down | One dead and replaced; 24 restarts on any disk, each followed by an edit from a stale directory | Held; all 24 edits kept |
| A version has one content | 60 hours of releases and returns at 8 stores and 4 aggregators, without faults: 12,195 answers, 8,488 at repeated versions, 813 rankings against the gateways' totals | Held |
| A restore works after shards have moved | Backups from before and after a repair | **Broken**: no node became ready |
| `cluster recover --chain` is safe with stopped aggregators | After three repairs of one shard | **Broken**: a retired store's history was lost |
| Versions never fall while a minority loses its disks | Two replaced nodes and one replica start empty while the other two are paused | **Broken**: version 0 |

## The cause of all three

Nobody signs a repair, so only data directories and backups held its placement. A header that was signed without a quorum outranked it, and an empty disk started from the last signed one.
The shards then returned to the replaced nodes, and the new replicas dropped theirs.

| Option | Decision |
|---|---|
| A node that gets a later header with a lower placement number installs it with its own placement | Chosen. It is the rule of an adoption, and covers bundles, commands and peers. |
| The bundle also records the placement | Chosen. It covers empty disks, and a backup from before the repair. |
| `cluster recover --backup` takes the backup's placement if no aggregator responds | Chosen. It covers new bundles. |
| The node refuses the header | Not built. The replaced nodes would serve an empty shard until an operator acts. |

The first rule has a risk, which was argued and not tested. If a total loss has forgotten repairs, and a node that has them returns much later, it imposes its placement without a move.
That drops data only if a shard's two replica sets are disjoint, which takes three repairs of it after the last backup and signed edit.

## A repair could wait for the dead node

Each commit starts a record that excludes nobody (K3), and a further round excludes the dead member again. Among fewer than five members, a survivor that restarts in between must merge the dead one's vote.
The move and all edits then wait, while writes continue. `status` shows moving shards, and not the cause. `remove-aggregator --lost` ends the wait.
The first run of the stages hit this in three cases, because it restarted the survivor as soon as the move was visible. They then waited a second, and `TestRepairFinishesAfterASurvivorRestartsAtItsStart` held the window open.

A node that is being replaced could stop being a member. That closes the window, but the register would then lose its quorum if that node returned and a survivor died during the copy, which takes minutes. It was not built.
Nor was a first record that excludes every node in `placement.replaced`: each later commit would exclude a returned node again, beside a survivor that may have died.

The fix: a repair's value names the members that were excluded when it was proposed, and its hash covers them. The first record is still a function of the value, so K3 holds, and a node that returns is included by the usual round.
The stages no longer wait a second. A signed edit still ends the exclusions, and its command waits for the next round.

## Second reading

No defect was found in K6, or in the exclusion that lasts through a move. The three tests of the limits of three replicas now require the wait that they used to report; the arguments in the architecture page hold.
Of two bugs planted in K6, a recovery from delayed reports passed the tests of `control` and the default register simulation. `TestDelayedReportsOfAMajorityEndNoRecovery` now catches it.
