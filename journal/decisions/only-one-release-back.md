# The gateway accepts only programs of 0.6.0 and later

## Problem

0.5.0 marked no origin of an id, no rejection and no window. 0.6.0 guessed them from [series of ids](series-of-unmarked-ids.md), the order of an
outbox's lines and the lag of a relay's claims. Five open bugs were wrong exact days that a guess missed, and two were false flags.

## Options

| Option | Result |
|---|---|
| Flag each store's window at the upgrade | Not built. It needs a month of totals from every store, and totals do not show a refund that names an old sale under another id. |
| Give every old record of a day with totals an unknown origin | Not built. One return of an old receipt would flag a window in each store that closes its days. |
| The same, but without lanes only for a record that arrived over 10 minutes late | Chosen. An import cannot be on time, whatever its ids. |
| One unknown origin, all of whose records are compared like an import's | Tried. A lane's backlog then conflicts with any old sale of the same second and amount. So only the late records are compared. |
| Flag the day of each new line with an estimated confirmation | Chosen, except on a settled day, whose replay is compared with its cells. |

The upgrade flags the retained days without agreeing totals that 0.5.0 judged with lanes and that a gateway has since adopted.

## Cost

- A refund of an unknown id flags the old days of each store with lanes or nightly uploads, and no totals end that. Four recorded directories in `test/recovery` now end with such flags.
- A takeover flags each unsettled day with lines of 0.5.0.
- A lane that sends lines of protocol 1 without marking them as estimates gets no such flag.
