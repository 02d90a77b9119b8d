# A restarted aggregator reported a finished restore, so the chain revision jumped

- **Found by** the fault checker, with seeds 503 and 510, before any release had it. An edit made revision 1799475232220 of revision 6, although every store had synced since the restore.
- **Cause:** After a start no state is visible yet, so each store that was ever restored counted in `restored_store_count`. `lost_stores` was up to a second old, so it had the same effect after an empty disk had caught up.
- **Fix:** The status confirms both on the disk, after it has read the node's readiness. The checker is unchanged.
- **Cost:** One lookup in memory for each reported store.
- **Test:** `cases.TestRestartAfterAFinishedRestoreReportsNoRestoredStore`, `cases.TestRecoveredEmptyDiskReportsNoLostStore`
