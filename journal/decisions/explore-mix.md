# The explore mix, and an oracle that checks every answer

**Problem.** The default mix has only the dashboard's presets, which are what a node prebuilds. At c96d0c9, 120 stores and 400 days on three
shared cores, the first run with custom views had a page p99 of 309 ms, nearly all of it in the scan.

## Drawing the pages

| Option | Outcome |
|---|---|
| Build the queries in Go | Not built: the page's logic twice. |
| Record finished pages | Not built: a finite set can be prepared, and lists of 1,200 ids make it large. |
| Record the page's output for a range length, and draw the position and ids in Go | Chosen. The length decides the grain and the offset of "the weeks before". Nothing else in a batch depends on the dates. |

The page offers no arbitrary comparison offset, so the mix has 7, 364 and every multiple of 7 up to 371. The draw was fixed before any timing.
A hash over 5,000 requests and the chain file showed that the default mix did not change.

## Two disagreements about `status`

The oracle was wrong in both.

- **A closed store, in a range that includes today.** The oracle expected `complete`, since the store has nothing to release. The engine says `partial`
  until the range has ended, whatever its stores. The manual did not state that rule. It needs a page of only closed stores, so it was seen once.
- **Store machines that start late.** The median store is then 9 hours behind those that started, and they count as having a wrong clock.
  `--offline-stores` above half of the chain gives the same state on one machine.

Both need the median. A page that lists every store gives it exactly, so `behind` is now checked exactly there, where it had a margin of 2 hours.
For other pages the oracle bounds it. The bound from the page's own versions alone would let every live store have a wrong clock, so it also
uses whole-chain pages received a second earlier.

## Speed

CPU time for one page at 2,400 stores and 400 days, from `go test ./internal/tools/bench/stormbench/check -bench Oracle -benchtime 100x`:

| | Default mix | Explore mix |
|---|---|---|
| Each side derives each store-day from the model | 320 ms | 94 ms |
| A table of store-days for each store version, and template sums shared by a query's sides | 89 ms | 27 ms |

The two changes were not timed apart. Deriving store-days was about half of the first profile.

- **Wrong guess: custom views cost the oracle more.** Most select few stores, and its cost is store-days times sides.
- Prefix sums over days would cut the rest, but would share the engine's idea, and so its mistakes. A window of 730 pages needs 65 CPU s without them.
