# Group sums on virtual machines

## Questions

One machine of 32 cores leaves three questions open.

1. **Does the page rate at 24,000 stores survive separate machines?** There, replicas share one page cache and one copy of the history, and the barrier has no network. Six aggregators of 4 cores, with five load machines, answer it.
2. **Do 12 aggregators serve 1.8 times what 6 do?** They need 48 cores beside the load. Group sums cost one scan for each replica group, so the ratio may have fallen from 1.67.
3. **What is the page p99 at 2,400 stores with a real network,** through a kill and a pause? Three aggregators answer it.

The three chains load their histories at the same time, and share the load machines in turn.
