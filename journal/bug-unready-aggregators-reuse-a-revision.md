# A revision was reused while one empty aggregator was still down

- **Found by** an independent tester (a model). With two of three aggregators back on empty disks, an older output directory reused revision 2, and a gateway of da09e67 reported kefir as apples.
- **Cause:** `lost_stores` counted only on a ready node, and empty nodes are not ready until all replicas run.
- **Fix:** An edit of the chain file is refused while a node has lost stores and none is ready.
- **Failed attempt:** A jump if every responding node had lost stores. It [overrode intact nodes](bug-stale-output-directory-overrides-intact-aggregators.md). Another tester also showed that one reinstalled bundle, which lists no lost store, disabled it.
- **Test:** `operator.TestEditIsRefusedWhileACentralLossIsUnproven`
