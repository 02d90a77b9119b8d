# A replica published an unchanged empty state

This entry is written from commit 75c82006f, which records no finder, symptom, cost or test.

- **Cause.** To pass on [a final mark](survivor-lacks-a-retired-stores-final-mark.md), 45dd07b8c let `commitHeads` publish a summary whose head equals the committed one. The committed summary itself met that condition too.
- **Fix.** `commitHeads` skips a summary that is the committed one.
