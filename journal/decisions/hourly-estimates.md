# Hourly estimates, and figures beside an open day

## Hourly category sales

36% of sales have no hourly category, so hourly bounds are useless and the released curve exaggerates the peak.

| Option | Result |
|---|---|
| A column of a query | It could be summed or exported beside true figures. Rejected. |
| Prorate the chain's daily remainder by the chain's hourly sales | It needs no request, but adds most to the peak, where large stores already have cells. Not built. |
| **Prorate each store's remainder over its hours without a cell** | The absolute error by chain, hour and category falls from 35%-38% to 7.2%-8.0% (six seeds, 12 stores). Chosen. |

It is an endpoint of its own, and a dotted line that the analyst switches on. A week at 2,400 stores takes about 400 ms of CPU on a loaded machine, and grows with the stores.

## The default page

The default range ends today. An open day can lack any amount, so the page had no bounds at all, and no change had a color.

| Option | Result |
|---|---|
| End the default range yesterday | The page would no longer be live. |
| Bounds of what has been released so far | They would be read as bounds of the truth. |
| More queries in the batch | Every refresh would pay for a figure that changes daily. |
| **A line with the closed days' sales and change, from a request of its own every 5 minutes** | Chosen. A button narrows the whole page to those days. |

The line has its own snapshot, and its own dates. It is absent while a selected store has an unverified or missing day among them, which in a large chain is common. Leaving out such stores needs a filter that the API lacks.
