# The page of one store

**Problem.** A leaderboard ignored the selection at its level, so that siblings stayed listed. A store manager's page therefore ranked the chain: 24 ms of CPU at 24,000 stores, as much as the chain's page.
Its tag also changed with every release of any store, so nearly no poll got a 304.

| Option | Result |
|---|---|
| Rank the store's region | Not built. At 2,000 stores a region, the tag still changes throughout each hour's releases. |
| Always list only the selected stores | Not built. The list would collapse at the first click on a row. |
| List only the store if it is the only location filter; a button, or a click on a row of the chain's ranking, keeps the others | **Chosen.** |

The storm benchmark's `pages` and `explore` mixes set `other_stores=shown`, as the analyst's click does, so their queries are byte for byte what they were. Only `managers` gains.
