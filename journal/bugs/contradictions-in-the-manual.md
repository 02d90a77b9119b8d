# The manual contradicted itself and the code

- **Found by** two independent testers (models). One listed every promise of the manual, and found 13 pairs of statements that disagree. The other followed the manual as a user.
- **Cause.** A rule was stated on several pages, and a change rewrote only the page of its own topic. The overview pages also stated the usual case as the rule.
- **Fix.** The code decided each pair. Where the product falls short of a promise, the promise stays.

| The manual said | The code does |
|---|---|
| A store that is removed before it sent anything is not expected. | Since 0.5.0, every removal sets `HasHistory`. Only a purge ends that. |
| A remote settle forces a release at a closed store. | Only the 24 idle hours do. |
| Only an accepted loss lowers a version. | So does the loss of all of a shard's disks without a backup. |
| Lanes notice a silent till. | Only a till's own lane does. The product was fixed too: silence is a gap behind relays. |
| `posted_late` is a few late uploads. | A recovery or takeover can post thousands of baskets late. |
| No totals end the gap of a rejected void, and an import's totals do. | A day close does not. The importer resolves the entry when `transaction_count` agrees. |
| Only the gateway has baskets. | Outboxes keep them too, encrypted. |
| Gateways dial only port 7400. | A pair and its relays also use 7600 and 7601 inside the store. |
| An import sends only old transactions as history. | At a store with lanes it sends all that way. |
| Partial figures will rise. | Missing amounts can have any sign. |
| A paired gateway's bundle is `/etc/storesum`. | The unit uses `/etc/storesum/bundle`. |
| A day closes at about 06:00. | The late window counts only running time. |

The manual also omitted what small stores see every day: a single relay always has `one_copy`, its nightly shutdown needs `tills_retry`, and a store that imports at night has a gap while it trades.
The changelog of 0.5.0 lacked three changes: `--confirm-cutoff` left five more commands, five replicas stopped excluding dead ones, and a bundle in the output directory stopped making callers local.

## Promises that were kept although the product falls short

- A cut-off aggregator gives a revoked token 503. The tokens `shared` and `chain-dir` [still get its status](cut-off-node-serves-revoked-shared-token.md).
- The loss of two sites loses no acked data. If their disks are gone and the third replica was behind, answers lack those sales until the gateway reconnects.
- A closed day equals the tills' apart from late sales, and a recovered day is exact once the status lists none. A recovery can still post its sales late, with a flag.

## Still wrong

Two messages are in the code, which this change did not touch. The help of `settle`, from which the command reference is generated, says that a closed store forces a release. `cluster apply` says that a removed store closes today, although it keeps an earlier `closed` date.

## Test

None compares prose with behaviour. The corrections come from reading the code, and `test/layout` checks only their links and test names.
