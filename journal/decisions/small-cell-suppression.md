# Small-cell suppression and differencing across releases

## Problem

No released figure may cover fewer than 10 shoppers, totals must be exact, and the table is republished every hour with
late corrections. Small cells are the normal case: on simulated baskets, 16% of sales are in (hour, category) cells under
10 shoppers at 16,700 baskets a day, and 61% at 3,000. We read how statistical agencies handle such tables.

## What we read

We had the abstract or the opening part of each source, not its full text.

| Source | What we took from it |
|---|---|
| OECD glossary, entry on the threshold rule, <https://stats.oecd.org/glossary/detail.asp?ID=7010> | A cell is sensitive below a number of respondents (it mentions 3 and 5). Combining categories is an accepted remedy beside suppression and rounding. |
| Statistics Netherlands, "A general formulation of the secondary cell suppression problem" (summary), <https://www.cbs.nl/nl-nl/achtergrond/2010/15/a-general-formulation-of-the-secondary-cell-suppression-problem> | Blanking the sensitive cells is only the first step. More cells must go, or the blanks can be recomputed. |
| P. C. Chu, "Cell Suppression Methodology: The Importance of Suppressing Marginal Totals", IEEE TKDE 9(4), 1997 (abstract), <http://www.computer.org/csdl/trans/tk/1997/04/k0513-abs.html> | The margins can disclose by themselves, whatever is done to the interior. |
| `R/GaussSuppression.R` in statisticsnorway/ssb-ssbtools (its header documentation) | Disclosure is linear dependence: a hidden cell is exposed when it lies in the span of the published ones. They find that by Gaussian elimination. |
| Privitar, "Differencing and Reconstruction Attacks", <https://www.privitar.com/blog/differencing-and-reconstruction-attacks/> | Two large retail totals that differ by one customer reveal that customer, and longer combinations escape human review. |

## Options

These were compared by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| Blank small cells and publish no totals | Safe in one version, but 16% to 61% of sales vanish from every total. |
| Blank small cells, publish totals, add complementary blanks | Works for a table published once. Ours is revised: two versions that differ by one late basket show that basket, whichever cells are blank. |
| Add noise | Totals would not reconcile to the cent. |
| Combine categories, and release only disjoint parts of `k` shoppers | Chosen. |

## What carried over

- **Each version is one more published table.** So the threshold applies to each increment, not only to each cell. If all
  releases are sums of disjoint parts of `k` shoppers, every non-zero linear combination of them covers a whole part.
- **Complementary suppression becomes complementary folding.** A rest under `k` takes in the smallest part. The reserve is
  the same idea in time: a part is held back for a remainder that has not arrived yet. The cost is small: hourly
  category shares of 83.99%, 38.61% and 7.23% at 16,700, 3,000 and 1,000 baskets, where the threshold alone allows 84.02%,
  38.73% and 7.24% (seed 1, 10 days).
- **Margins are the risk.** The daily breakdown publishes both margins of a hidden table, and needs its own proof:
  see [daily-breakdown.md](daily-breakdown.md).
- **Linear dependence is the test.** Elimination over every set of `k - 1` shoppers is too slow for a gateway, but suits
  small tables, and shares nothing with the production code. `internal/gateway/privacy/cuts_test.go` does that.

Not adopted: a dominance rule, which would make folding depend on amounts. docs/concepts/privacy.md states that limit.
