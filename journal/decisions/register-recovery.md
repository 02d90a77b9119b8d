# The register waits for no more nodes than safety needs

## Problem

A restarted member of five or more recovered from a majority of ready peers. With six members that is four of the other five, so one restart after the loss of a site ended all edits and repairs, while every shard served.
An edit also dropped the exclusions until a second round restored them, and rounds between distant sites preempted each other without end.

## Options

| Option | Verdict |
|---|---|
| Exclusions at any size | Unsafe in a rolling upgrade, since older nodes let excluded members vote. It would also give five members the waits of three. |
| Ready peers that are half of the members | Chosen. A lost vote's quorum has at least N/2, rounded down, other members. With N/2, rounded up, of the N-1 peers, they intersect. |
| For an even N, all peers but one, ready or not | Chosen. Such a quorum has two members that have lost nothing. It lets five of six start together. |
| Exclusions in the signed header | Not built. They are the aggregators' state, and a bundle would keep them for good. |
| Exclusions in the value's unsigned part | Chosen. Older nodes already read it. |
| A backoff that scales with a measured round trip | Not built. The register measures none. |
| A request defers to any round that it has seen, for 1 s or until that round's record | Chosen. On a fast link the record ends the wait within milliseconds. |

With 150 ms each way, six concurrent reads all finished in 0 of 100 simulated runs before, and in 100 of 100 after.

## Costs

- An edit beside an excluded member uses two revisions, so the aggregators' revision is one above the one that the command prints.
- If a proposer dies within its round, the next request waits up to 1.4 s.
- Of nine members, a lost site and two simultaneous restarts still block the register, and so do a lost site and two restarts of six.
