# An adoption turned days that the central state lacked into exact zeros

An independent tester (a model) lost every central disk, and let a second gateway on an empty disk sync first. The store's own gateway then adopted that state.
The days that it had adopted from a predecessor, and so had no raw data of, became exact zeros.

An adoption replaced all own cells, and flagged only the days of the adopted cells and of the log.

It now keeps an own day that the log cannot produce and that the central state neither has nor lists as exact. A day that the central state has with fewer sales becomes a gap.
The same rule keeps a day of an interrupted resend that has changed since, which the earlier rule for rebuilds dropped. See [the rule](../decisions/acked-amounts-need-evidence.md).

Keeping days failed twice at first, in `TestRestoredDiskThatStaysOfflinePastTheWindowLosesNothing`:

- The kept cells can hold any refund of the log, so those refunds enter the balance. They then waited for evidence, because days after the adopted version counted as released.
- The kept days had those refunds by sale date only. The gateway guessed their day of payment, and then released the log's refunds too: 64,842 cents instead of 57,811. Such amounts now count for the log's refunds first.

Tests: `gateway.TestAdoptionKeepsTheDaysBeforeTheCentralHistory`, `gateway.TestAdoptionListsADayWithFewerSalesAsAGap`.
