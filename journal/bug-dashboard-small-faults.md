# Small faults of the dashboard

An independent tester (a model) found these in Chromium, apart from the last. Each has a subtest of `TestDashboardFollowsOperations`.

| Fault | Cause | Fix |
|---|---|---|
| A region token kept the figures of a store that had left the region | A refused refresh counted as an outage | A refusal removes the figures. The first test passed without the fix, because it shortened the catalog's interval. |
| A refused date stayed in its field after Back | Only other dates reset the draft | Any other view does. |
| Year to date, stepped forward, was 6 days short | The catalog's calendar ended within the next fiscal year | It lists whole years, which adds up to 24 periods to the reply. |
| The Stores page kept old names with `live=off` | That stopped the catalog's refresh | That page always refreshes it. |
| A panel without figures offered an empty export | Only its body knew | The notice replaces the export too. |
| At 320 px the sticky bar covered the focus | A fixed scroll margin | The margin follows the bar's height. |
| A token of spaces gave no message | It was taken for a sign-out | The form asks for the token. |
| After a central restore, "too few servers respond" was false | A store is now also unavailable until it reconnects | The page names both causes, and the Stores page says which. |
