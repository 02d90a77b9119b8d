# Reruns of the failing seeds and flaky tests of 0.5.0

All ran on five cores that held up to four clusters, on a machine with a load average of 70 to 330. A seed does not fix the timing, so a pass is weak evidence.
`ALL` is `--pair --sites --slow-nodes --repair`, and `SITES` lacks `--pair`.

| Earlier failure | Runs | Verdict |
|---|---|---|
| Checker seeds 9132 and 9134: a cleared day lacked a sale | `ALL` at `cf888080`, with 150 and 170 faults: both passed. Seed 6 of `--doubts` then had the symptom. | Fixed, by [two](../bugs/clearing-keeps-negative-correction.md) [changes](../bugs/clearing-ends-gap-before-correction.md) |
| Seed 9233: an `UNALLOCATED_REPLAY` caveat without a cause | `ALL` at `cf888080`, since its flags were not recorded: no such caveat in 160 faults, and then a false `progress` alarm (below). A second run was interrupted. | Not reproduced |
| Seed 1044: an emptied node behind a slow link was not ready | `SITES` at `cf888080`: it passed the slow phase, and failed `progress` elsewhere (below). At `580458b1` it had no verdict within 480 s. At `33552886` it failed only through a full disk. | Not reproduced; its cause is still unknown |
| Failover seed 840298 | It passed at `cf888080`, in both profiles. | [Fixed](../bugs/failback-reopens-closed-days.md) |
| Failover seeds 1322, 1482 and 1920 | They passed at `cf888080`, in both profiles. | Fixed. The commit was not bisected; `231e5cbe` fixed similar seeds. |
| The watchdog of `TestVoidOfManyPartsTakesLinearTime` | 10 of 10 passed under the race detector, in 2.0 to 2.3 s. | Not reproduced. Its limit is 10 s of wall time, so a fivefold slowdown suffices, as the parallel tests could have caused. |
| Seed 13: `progress` | It passed 201 faults at `580458b1`. | Not reproduced |
| Seeds 1013 to 1015: `progress` | At `33552886`, 1013 was interrupted after 9 minutes, and 1015 just after its start. 1014 was not run. | Open, for lack of a run |
| A version that fell after two restores; a timeout in `storesum restore` | `TestVersionRisesAtAnImmediateSecondRestore` passed 5 of 5 at `33552886`. The test with the timeout was deleted by `7455b5f1`. | Not reproduced; [both causes](flaky-tests.md) stay inferred |
| Stricter checks of the caveats of lost returns and negative refunds | No gateway writes the first any more, and the checker refuses it. In one history, all 70 days with the second at reliable stores had a refund that leaves as one total, of a sale whose day had a negative line or a posting. | The product sets that caveat on purpose, to hide a coupon. It probably caused the old alarms, whose histories are gone. `--doubts` now checks the cause, with no alarm in 9 runs. |
| Seed 9001: the deferred mark of a shut day | It passed at `580458b1`, with 24 shut days, and no restart after a deferral. | The checker requires that mark in every later version, which `TestDeferredMarkOfAShutDayIsRequiredAfterARestart` shows. A run meets the case only by chance; `gateway.TestDowntimeOfAClosureOutlastsRestartsUntilItsFirstSale` always does. |

Seven more runs ended within seconds, since an older checker took a new field of the summary for an undocumented one. They are not counted.

## The two new `progress` failures

- **Seed 1044, the product.** A gateway sent nothing for 41 s while one replica was isolated. It awaited that replica's catalog, and each new version restarted its timeout. `a6e727be` had just fixed that.
- **Seed 9233, the checker.** One gateway of the pair claimed epoch 20 and stepped down, and its peer went on with its own lower versions. The checker waited for a version above the highest of both. It now waits for one above the last ack.
