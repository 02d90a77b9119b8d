# Finding stock-outs in released cells

## Problem

A category that runs out loses its hourly cells, and so does one that has nine shoppers by chance. Ordering store and category rows by lost cells gave 139 rows for 8 real stock-outs.

## Rule

The question is how many shoppers the category should have had. The share of identified shoppers is not released, and a restored gateway folds a whole hour. Both rule out an expectation from footfall.
The hour itself has the answer: if n categories have a cell, the one that is usually n-th had about k shoppers, and the others scale with their usual baskets in that hour of day.
The chances of the missing cells since a category's last one are multiplied, under a Poisson model with a margin.

Reading the list each hour for 8 days in 12 stores, with 48 stock-outs planted on the last, gave these counts of rows on the ordinary days and on the last one:

| Margin | Chance under 1e-2 | 1e-3 | 1e-4 | 1e-5 |
|---|---|---|---|---|
| 0.7 | 0, 19 | 0, 17 | 0, 16 | 0, 14 |
| 0.8 | 1, 20 | 0, 19 | 0, 17 | 0, 17 |
| 0.9 | 4, 22 | 0, 20 | **0, 19** | 0, 19 |
| 1.0 | 7, 23 | 2, 22 | 0, 20 | 0, 19 |

Recall changes little, and 200 large stores would multiply the false rows by 50, so I chose a strict cell.

My first version took the n-th category literally. In a test with four categories, of which the two largest ran out, each became the threshold of the other, and milk was missed. A failed freezer would do the same.
Missing categories that outrank most of the present ones no longer count toward n. The table is from before that change.

## Results

On six new seeds, 114 rows were listed and all were real. They had 89 of the 96 stock-outs in stores of 16,700 baskets, 25 of the 192 in smaller ones, and 29 of the 30 with the most lost sales.
The simulator's demand is steady from day to day, so real precision will be lower: the end of a promotion looks like a stock-out.

## Where it runs

In the page, the rule would need 200 stores by 100 categories by 24 hours in the browser. It is an endpoint that composes ordinary queries, so tokens, budgets and failover apply as they are.
For 200 of 2,400 stores it took 330 ms of CPU on a loaded machine, before a linear search was replaced by a set. The page therefore asks every 5 minutes, and above 200 stores only on request.
Checking every store of a large chain needs the rule inside the scan.
