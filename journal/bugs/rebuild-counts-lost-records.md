# A rebuild counted a lost record beside its replayed copy

An independent tester (a model) made a log segment unreadable for one start, replayed its day, and later rebuilt the gateway. The day counted twice, and right totals could never agree.

A log range that a recovery has treated as lost must stay lost. Only the checkpoint had those ranges, and a rebuild discarded them.

A rebuild now keeps them, and each progress record repeats them, so they outlive both checkpoints. Applying each id and content once, as first proposed, would not cover derived records, which have no id.

Test: `gateway.TestRebuildIgnoresLostRecordsThatAreReadableAgain`.
