# The lift's export, and steps of a range to date

## Lift

The lift panel exported its control query, grouped by store group: over 70 columns, none of them the lift, and only if the test was a store group.

| Option | Why, or why not |
|---|---|
| The page writes the file | It has no xlsx or Parquet writer, and a program or a refreshable link would still have no lift. |
| A `_lift_bp` column in the query engine | A row would depend on another row. The test must then be a member of a dimension, so a list of stores or a region against a group cannot be expressed. It also touches the path of every page. |
| `control` on `/v1/export`, as two ordinary queries | Chosen. It uses existing columns, and the page's batch is unchanged. The sides share no store, so two snapshots still give each store one version. |

Only the last was built. Its cost is that the rule for the control's filter and the formula exist in both `lift.js` or `queries.js` and `export/lift.go`.
`checkLiftExport` compares the file with the page for each kind of selection, and for bounds.
The lift divides the unrounded operands, since two changes in basis points would move its last digit. Its bounds come from the rounded bounds.

## Steps

The dates do not determine the step: 3 to 7 January 2027 are the first five days of a week and of a fiscal period. So a step keeps `range` in the URL beside
`from` and `to`. An offset parameter was the alternative, but a link to a past period would then have moved with the date.

The range list first took the width of its longest option. A step renames that option, which would move the arrows between two clicks, so its width is fixed.
