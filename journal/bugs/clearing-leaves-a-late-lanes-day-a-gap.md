# A clearing leaves the day of a late lane a gap (open)

- **Found by** the fault checker, at seed 6203 with `--doubts`. A second reader (a model) traced it, and reproduced it in a test.
- **Symptom.** A lane is partitioned on day 0, a sale of day 1 is rejected, and a takeover follows. The lane delivers, day 0 gets agreeing totals, and day 1 is cleared. Day 0 stays `rejected_transactions`, although it never had a rejection. Without the takeover it is exact. In the run, those were 26 and 27 February, before a rejection of the 28th. No figure was wrong.
- **Cause.** Since 2441ae1d3, [a day that gains a sale joins the lost rejections after it](late-original-of-a-lost-refund-is-no-gap.md), which may have been its refunds. Only the later day's totals rule that out, so its clearing makes the gap last until the earlier day is cleared too. The test passes on that commit's parent. In the run, a saved `rejected` file has both days under the 28th in `evicted_refunds`, and the final one has them in `cleared_refund_days`.
- **Frequency.** Five of seven [later runs](../decisions/fault-checker-operator.md#runs-after-the-rule-of-late-originals) with `--doubts` ended with such days, up to 19. Seed 6305 passed once on that commit's parent. The next takeover adopts each as a lost rejection, so the gaps can spread to the late sales before it.
- **Wrong guess.** That it is [the gap of an earlier rejection](clearing-leaves-an-earlier-rejection-a-gap.md). The clearing has the same effect, but that bug needs a rejection on the earlier day.
- **No fix was tried.** The successor cannot tell this history from one with a rejected return of a late sale, which needs the gap.
- **The checker is unchanged.** Its operator clears only days that had a rejection, so a run with `--doubts` usually fails on this bug, with one `gaps` and one `agreement` violation. No test of the suite uses that flag.
- **Test.** `gateway.TestTotalsEndTheGapOfALateLaneBeforeAClearedRejection`, marked.
