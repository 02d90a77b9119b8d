# A node that is declared lost, and still runs, recovers an old disk (open)

- **Found by** an independent tester (a model), who was asked to refute the [witnessed stop](../decisions/witnessed-stop.md).
- **Symptom.** Of five members, one site is cut off and excluded. It returns, and the other site of two is cut off. The operator removes those two with `--lost`, although they still run. The fifth member later boots from an image of before, and reaches only them. It accepts a revoked token, and versions fall. 0.5.0 fails too.
- **Cause.** A recovery from few peers relies on each later record needing the vote of one of them. A forced record needs none.
- **Tests.** `simulation.TestNoProcessRecoversFromWitnessesThatAForcedEditHasRemoved` and, with three members and no witness, `TestNoProcessRecoversFromAnInSyncMemberThatAForcedEditHasRemoved`. Both are expected to fail.

## Why no rule ends it

Let E be the excluded members, W the removed ones, and c the other. With three members, E and W are one node each.

1. E is dead, and c restarts beside W. They must answer: survivors can restart.
2. E returns, and W is destroyed. E and c must accept `--lost`, or intact data stays out of service for good.
3. As 2, but W is only cut off. Then c boots from its image beside W.

E, c and the operator see the same in 2 and 3. W and the image see the same in 1 and 3. So history 3 gets the wrong answer unless 1 or 2 is refused.
`--lost` is the operator's assertion that 3 is not the case. The fault model counts a node that is declared lost as a lost disk, so with the image a majority is lost.

**Refuted in part.** This holds only if the removed nodes are the ones from which the image recovers. It was taken to excuse every forced edit that declares an in-sync member lost. With six members, a [true `--lost`](true-lost-removal-drops-exclusions.md) and one image, which are no majority, gave the same wrong answer. That case is fixed.

| Option | Verdict |
|---|---|
| Refuse 1: delete the witnesses and every recovery from an in-sync set | Each restart beside a dead node of three, or a lost site, stops all queries. Deleting only the witnesses leaves the case of three members. |
| Refuse 2, and have W started on empty disks | The operator asserts the same, and W's old processes still run. |
| W helps only for a time after it last heard c, and `--lost` waits that long | It uses a clock for safety. A reboot that takes longer stops all queries. |

## Narrowed

- Forced edits that assert no loss had the same effect, and [no longer do](forced-edit-drops-exclusions.md).
- The command refuses a node that responds to it. Its help and its messages now say what `--lost` asserts.
- Any contact with a remaining aggregator, or with a gateway that has the later catalog, ends it.

**Widened.** At five members the image first had to be of a clean stop. Since the [in-sync majority](../decisions/in-sync-majority.md), that of a crash does too, as in 0.5.0 and with three members.

**Failed attempts.** The first test checked only its last state, by which the witnesses had adopted the forced headers, and passed. The second never ended: `runUntil` advances the clock only to its last event.

## A second attempt to refute this

| Idea | Verdict |
|---|---|
| c gets a new identity with the forced edit | Only E and the operator learn of it. W still accepts the old one, which the image has. |
| c saves the forced edit outside its data directory | The bundle already has it, and an image of the machine replaces both. |
| The operator starts E and c without W, but they ack nothing before W's consent | That is the refusal of history 2. |

Any ack of E and c contradicts an answer of W and the image, and no message passes between the two groups.
