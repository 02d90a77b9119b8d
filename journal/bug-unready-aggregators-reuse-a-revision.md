# A revision was reused while one empty aggregator was still down

- **Found by** an independent tester (a model). With two of three aggregators back on empty disks, an older output directory reused revision 2, and a gateway of da09e67 reported kefir as apples.
- **Cause:** `lost_stores` counted only on a ready node, and empty nodes are not ready until all replicas run.
- **Fix:** It also counts if every node that responds has lost stores.
- **Test:** `operator.TestRevisionJumpsIfEveryRespondingNodeHasLostStores`
