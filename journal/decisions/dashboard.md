# What the dashboard may claim

## Problem

The page draws totals from which some stores, hours or categories are absent for three different reasons. It must not turn any of them
into a zero, a slump or growth. The browser tests passed on their first run; looking at screenshots of simulated chains found all of the following.

| Seen | Cause | Change |
|---|---|---|
| Last week's line at a quarter of this week's on one day | The earlier side covers only the compared stores, and was drawn under the line of all stores. | A third line shows the compared part of the current side. I rejected shifting the earlier line up, which would draw a figure that nobody sold. |
| `0` in the night hours of two stores | Their day was under a multi-day cell, which a one-day query reports only as `unallocated`. | Any unallocated amount turns the page's empty hours into "folded or zero". It is conservative, since the result does not name the store. |
| Returns down 28%, in green | Returns are booked on the sale's date, so last week has had a week longer to collect them. | The change is neutral, and the card says why. |
| An amber warning on every current day | A day in progress is partial, and trading stores are always withholding. | Amber is kept for stores that are behind, unavailable or have gaps. |
| A change that rested on under 5% of sales looked like any other | With hourly releases and no settle, nearly every store-day lies under a small multi-day cell, and any such cell excluded the day: 54 of 2,880 store-hours were compared. Admitting cells of up to 5% of the day's sales gave 2,562. | A total states the compared share of its sales. |

The heat map shows one day and not an hour-of-day sum over the range, because a sum over days can be partly missing, partly folded and partly known at once.

## First paint

`go test ./test/analyst -run xxx -bench FirstPaint -benchtime 10x`: headless Chromium, cache disabled, loopback, 15 days of folded history,
from navigation until the frame that shows the data. The machine had 32 cores and was shared.

| Stores | Load average | Totals: median, worst | All panels: median, worst |
|---|---|---|---|
| 2,400, first version | 52 to 134 | 656, 892 ms | 722, 1,006 ms |
| 2,400 | 42 to 49 | 320, 434 ms | 398, 512 ms |
| 24,000 (`-preset large`, 5 loads) | about 37 | 897, 1,077 ms | 953, 1,077 ms |

Two changes lie between the first two rows, but the load differs too much to credit them with the difference. In one resource timeline of the
first version, the module imports took three rounds, 21 to 81 ms, of which `modulepreload` removes two. Each of the two request stages also
waited 20 to 40 ms for an effect that ran after a paint; requests now start in a layout effect.
