# A late lane's return of an unknown receipt flagged deleted days

- **Found by** another author of the fixes of 0.6.0 (a model), with seed 26 of the failover model, as a regression of [another fix](retention-outruns-a-missing-lane.md).
- **Symptom.** A lane was late by under a day, and had a return without a recorded original. Three days became `rejected_transactions` gaps until a clearing.
- **Cause.** After the deletion, nothing told a deleted original from one that the store never had. I had accepted that as a cost, and had run only the 20 default seeds of that model.
- **Fix.** While a lane's last claim is old enough to matter, a deletion keeps a hash of 4 bytes of each id, by hour. Only a match is a gap, and only on its own day. Time without hashes is flagged as before.
- **Cost.** Up to 512 KiB of hashes in the checkpoint while a lane is late. They have no amount, item or shopper, and go at the first release after every lane has reported. A return whose sale is outside its window by under an hour can still be flagged.
- **Tests.** `gateway.TestLateRefundOfAnUnknownIDIsFlaggedOnlyWithoutTheDeletedIDs`, `gateway.TestDeletedIDsBeyondTheLimitFlagTheirDays`
