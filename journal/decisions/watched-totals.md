# The relay closes a watched day with the totals beside its files

This replaces [the accounting of each byte](watched-file-state.md), [the odds of a repeated export](odds-of-a-repeated-export.md) and the gaps of [unlisted store values](unlisted-store-values.md).
[Watched days](watched-days.md) has the gateway's side.

## Problem

The watcher of 0.6.0 decided from names, sizes and times whether content was lost, and from statistics whether an export was a repeat.
Seventeen open bugs were inputs that it missed or mistook, and each fix added a guess. No guess can see a till that writes nothing.
Once a gateway demands totals, the guesses only add false gaps and dropped sales. But a store whose tills only write files has no one to post totals.

## Choices

None of these has a figure. They were judged by counterexamples, which are tests in `closer_test.go`.

| Question | Options | Choice |
|---|---|---|
| Which tills to expect | Learn them from receipts and reports; list them | `--watch-tills`. A till whose share is not mounted lacks both its journal and its report, and on a first day nothing is learned. The cost: an unused till needs a row of zeros. A day keeps the list of its first close, so an edit changes no old day. |
| Which file has totals | A second pattern; the header | The header. No line-item export has `footfall`, and the default pattern needs no change. |
| Two different rows of one till and date | The later wins; the larger wins; the sum; neither | Neither. They can be a correction or two shifts. Each other rule has a lost journal with which the chosen row agrees. |
| Totals that change or become ambiguous after the close | Wait for the next close; first save a gap line; report the day unless a close succeeds | The report. A gateway refuses a fourth change in one day, and would stay exact on totals that the tills have withdrawn. The gap line was built first: a gateway also flags the day of an invalid line's arrival, so each correction made today a gap. |
| When to close | At the report; once as many receipts are read | The count, until the late window ends. A report often precedes the nightly export, whose sales would then be late ones and lose their detail. The count only delays, and the gateway alone compares. |
| When to repeat | At each connection; when the gateway's reply asks | The reply. A blind repeat runs a release for each of up to 113 days, and overwrites an operator's own totals. |
| An invalid row | Fails the file, as in an import; fails its day | Its day. Tills append to one file for months. |
| A record without a time | A gap of the days around it; only the log | The log, since agreeing totals would end that gap anyway. One that can be a refund keeps its gaps: without them, a tester's torn first void left its sale's day exact while its own day had no totals. Its text identifies it across rotations. |
| Receipts before the correction window | Omit those of the first listing; omit all | All. Their day needs an import in either case, and the first option tracked which copy had which prefix. |

## What stays, and why

- Fingerprints by lane, number and time, and the conflict of two contents under one id.
- The gaps of refunds whose original has another id or is half of a receipt. No totals show the day to which a refund is linked.
- A migration. Without one, the ids would still count once, but a changed reader would turn each receipt of 0.5.0 into a conflict.

## What failed

The first version took a file for continued only if its successor had its name, as 0.6.0 did. The model found a replaced file that was
rotated a second later, whose old inode ended inside a row: 1 of 400 seeds. Now any of the 64 latest files that starts with all of its bytes continues it,
which also covers a backup that is taken inside a receipt.

The model then found a flaw of 0.6.0 in 1 of 1,000 seeds, which closes by the relay make frequent: the close of yesterday ended a cut last row of today.
A close now always exempts the receipts of later days.

A tester (a model) found that the report of an unlisted till counted only while its file stayed, so an archived one left the day exact without that till.
It is now kept like any other, and blocks its day until the till is listed or reports zeros.

The same tester lost 4,922 of 12,000 late receipts of a verified day, flagged: the gateway's list of held receipts has 4 MiB, and the fingerprints stopped any repeat.
Two fixes were built. The relay marked such fingerprints, and read its files again when corrected totals still differed (commit "Withdraw outdated totals by a report, and resend evicted late receipts").
That keeps a large repeated export out, but loses the sales of a file that has gone. The gateway's fix was kept: it records what its list cannot hold, and flags the day.

A clearing discards a day's totals, so the gateway asked for them again, and the relay brought the mismatch back. A cleared day now awaits none.

## Results

`TestExactDayEqualsTheTillsJournal` runs a real relay and gateway over three days, against the tills' journal.
In 2,000 seeds no exact day differed. All 3,000 days without faults were exact, and 598 of the 3,000 with losses, repeats or missing reports.

| Planted bug | Failing seeds of the default 24 |
|---|---|
| No `source=files` | 3 |
| No repeat for another gateway | 7 |
| Reports are forgotten at a restart | 4 |
| Changed totals are not sent | 2 |
| Any idle file ends its receipts | 1 |

The third and fourth passed at first: the model only moved reports, which a restart follows, and corrected them before the day's end.

The watcher with the importer's journal reader went from 4,683 to 3,566 lines, the totals included, and its tests from 4,364 to 2,746.

The costs: a repeated export that precedes its day's totals now counts twice, in a flagged day, until it is removed. A return that names its sale
under a renamed lane is no longer flagged if exports overlapped; it equals the return of another store's receipt.
