# Named fault cases

## Problem

Random faults rarely build a state such as "this version is on exactly one replica", and the simulation has no real storage,
TLS or HTTP. Each named case needed a test that reaches its state on every run, with real processes.

## Options

| Option | Assessment |
|---|---|
| Signals and TCP proxies only | Enough for most cases, and used there. A proxy that sees only ciphertext cannot drop one ack or one forwarded delta. Pausing two replicas leaves a 600 ms window in which the third still takes a push, so such a test would depend on timing. Not built for those cases. |
| Fault hooks in the product | Not built: the shipped binary would carry them. |
| A proxy that terminates TLS with the test's bundles and filters single messages | Chosen, for gateway and peer traffic. The tests wait for a message to pass the filter, and not for a delay. |

A full disk is `RLIMIT_FSIZE` set to 0 on the running process, which needs no privilege but also fails writes to preallocated space.
So one more test uses a real tmpfs. Compaction runs offline through `storage.Checkpoint`, because a small running node waits an hour for it.

## Bugs found

| Test | Bug | Fix |
|---|---|---|
| `TestVersionOnOnePartitionedReplicaLosesToRestoredGateway` | A replica that held a fork never repaired it, and refused queries for the whole 90 s. Its peer answered each fetch with several cached deltas. The first diverged; the second failed with `ErrGap`, which cleared the diverged flag, so no manifest was sent. The cache had just been added. | Only a successful repair clears the flag. |
| `TestLargeSyncMessagesAreRefusedInBoundedMemory` | The size limit did not bound memory. Peak resident size was 1,647 MiB for 32 MiB of empty blocks, 1,255 MiB for 32 MiB of empty gaps, and 2,739 MiB for a manifest of 96 MiB. | The codec estimates the decoded size first. |
| `TestBadHTTPInputIsRefusedInBoundedMemory` | A catalog of 16 MiB of `{}` took 2,301 MiB. A date error repeated its 1 MiB input. | List entries are counted before decoding; the error is truncated. |
| `TestMalformedDeltasAreRefused` | A summary with a gap from -2^31 to 2^31-1 was acked. | `CheckShape` checks the dates. |
| Following the deployment guide | The documented `settle` command used plain HTTP, and the systemd unit serves TLS. | The docs and the error name the `https://` address. |

None of them gave a wrong total or an older version.

## Can the tests fail?

Seven bugs were planted with `go build -overlay`, and the `-short` cases ran against each binary. All were caught.

| Planted bug | Failed tests |
|---|---|
| A replica is ready without merging from its peers | `TestReplicaLosesDataWhilePeerIsDown`, `TestEmptyReplacementOfDeadPeerEndsTheWait` |
| A status from an earlier incarnation counts | `TestAckFromBeforeWipeArrivesAfterIt` |
| An older delta is joined | `TestMonthOldDeltasReplayedAfterCompaction` |
| A threshold of 9 | `TestCellOfNineShoppersIsRefused`, `TestMalformedPeerMessagesChangeNothing` |
| A gateway compares only version numbers with the central state | `TestRestoredGatewayRecordsOfflinePastCentralVersion`, `TestVersionOnOnePartitionedReplicaLosesToRestoredGateway` |
| No fencing | `TestTwoGatewaysRunAsOneStore`, `TestMonthOldDeltasReplayedAfterCompaction` |
| No revocation check | `TestRevokedCertificateIsRefusedUntilRenewal` |

## Wrong guesses

- A test first damaged both copies of an aggregator's catalog and expected a repair. The node refuses to start and names the file, by design,
  so the test now keeps one copy, and the limit is documented.
- The gateway damage test first had no day file to damage: one appears only after 2,048 cells. With a month of sales, the replay was then
  rejected as `too_old`, because `storesum import` tells history by the real clock and the manual clock was four weeks ahead. The test uses a 60-day window.
- Go's HTTP client reported the reset of a refused 4 GiB upload instead of the 413. The test reads the reply from the socket itself.
