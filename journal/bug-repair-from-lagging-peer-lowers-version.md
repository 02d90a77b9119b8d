# A repair from a lagging peer lowered versions

- **Found by** an independent tester (a model).
- **Symptom.** With one replica full, one paused and two segments of the third damaged, 4 of 8 stores fell from version 15 to 11.
- **Cause.** A barrier never rechecks a covered shard, and storage cleared the `damaged` mark at any new state.
- **Fix.** Storage remembers the newest head that `Publish` was given, and keeps a damaged store hidden below it. That covers backups too.
- **Cost.** The store is unavailable on that node until a current peer or its gateway supplies it.
- **Tried and rejected.** Remembering the head that was shown: damage can overtake a publication, on which a barrier then passes.
- **Test.** `storage.TestRepairFromLaggingPeerStaysHidden`
