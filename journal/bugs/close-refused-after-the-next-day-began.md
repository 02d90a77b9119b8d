# A close was refused once a lane had sold on the next day

**Found by** an independent tester (a model), before the release of the rewritten watcher.

**Symptom.** Two lanes shared an idle CSV journal, and one had sold after midnight. Each close of the earlier day got 503, and the other lane's last receipt stayed unrecorded.

**Cause.** A close ended all of a file's unfinished receipts or none, and so needed the latest to precede the day's end.

**Fix.** A close ends each receipt before the day's end by itself. Later ones may still grow.

**Test.** `watch.TestCloseEndsOnlyTheReceiptsOfItsDay`.
