# Retention does not wait for a lane

**Problem.** A lane's refund is judged at its confirmation, and can arrive after its original's raw data is deleted. The privacy page bounds that data by the correction window.

| Option | Result |
|---|---|
| Keep the raw data until the lane reports. | Built first. The figures are right, but a silent lane [keeps it without bound](../bugs/missing-lane-keeps-raw-data.md). |
| Wait for a fixed time more. | Not built. It weakens the promise, and still needs a flag. |
| Flag the deleted days for each late refund without an original. | Built. An ordinary [return of an unknown receipt](../bugs/late-lane-flags-deleted-days-for-an-unknown-receipt.md) flagged them too. |
| Keep hashes of the deleted ids while a lane is late, and flag a match. | Chosen. The failover model passes 400 seeds with it. |

**Costs.** The sale's day lacks the refund, and is a gap until it is cleared. The hashes take up to 512 KiB; beyond that, the third option applies.
