# An offline store folds under the privacy settings that it has (open)

An independent tester (a model) found it. `min_shoppers` was raised to 50 while a store was offline. At its reconnection it sent cells of 12 shoppers, all of sales that followed the edit.
The same holds for removing `anonymous_baskets: distinct`. Every cell meets the settings under which it was folded, and so never has under 10 shoppers by that count.

- **Cause:** The gateway cannot know of the edit, and a fold is final once it is saved.
- **Considered, and not built:** Folding the unacked days again at the reconnection. The gateway cannot tell which unacked versions an aggregator or the admin token has seen,
  and two folds of one hour can differ by a single basket, which is a worse leak. Not folding while offline would end the local totals and cells of a store without a link.
- **Test:** `TestOfflineStoreSendsNoCellUnderARaisedThreshold` is expected to fail.
