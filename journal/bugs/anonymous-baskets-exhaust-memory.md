# A store without shopper ids took its gateway far past its memory limit

An independent tester (a model) sent 25 days of 16,700 anonymous baskets, which cannot be released. The gateway peaked at 724 MiB, against a limit of 384.

Each basket kept its lines for the whole correction window, and each release copied all of them several times.

| Change | Peak |
|---|---|
| Closed days keep at most 500,000 lines of anonymous sales, and older baskets only their totals. | 451 MiB |
| A bound of 400,000, and a release no longer copies the pending sales or the lines that it carries to later days. | 292 MiB |

Summing whole days, as the tester proposed, would defeat the remedy: `anonymous_baskets: distinct` needs each basket. With totals it still releases them, but beyond the bound without hours and categories.

Test: `privacy.TestClosedDaysKeepABoundedNumberOfAnonymousLines`.
