# A watched export of stores that trade at the same time was unreadable

**Found by** an independent tester (a model). It is a regression of the [check for a changed store value](changed-store-value-skips-watched-rows.md).

**Symptom.** The figures were right, but the day was flagged until the mapping listed the other store. The export was ordered by store with the newest row first, or it had a lane that trades only at opening and was ordered by store and lane, or by time.

**Cause.** `receipt.NoteStoreValue` judged the other value by its first record alone. It compared that with the time of this store's last row, which need not be the latest, and then waited for an own record on that one lane.

**Fix.** Each record of the value counts, lane by lane. A renamed till does not write both values at once, so the value is another store's if an own record follows it on any lane, or if it goes back in time into the period of this store's records on a lane.

**Not chosen.** Comparing with the latest own time of all lanes. That would skip, without a flag, a lane that is renamed at noon in an export ordered by lane, and every record after a rename in a journal with one record dated in the future.

**Cost.** Three times for each lane during a read. A till that changes to the new value and back now ends the check on any lane, not only on the first that changed.

**Superseded.** That check is deleted, and [the mapping must list each skipped value](../decisions/unlisted-store-values.md).

**Tests.** `watch.TestExportOfListedStoresIsRecordedInAnyOrder`, `watch.TestChangedStoreValueIsNoticedInAnUnorderedFile`.
