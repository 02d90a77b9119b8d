# The catalog records lane edits

A successor must apply exactly the lane edits that its predecessor had not. One too few hides a removed lane's unsent sales, and one too many makes a false gap. Its own bundle, old or new, says nothing about that predecessor.

| Option | Result |
|---|---|
| Compare the successor's two catalogs, and guess from the adopted gaps. | The first rule. It failed in both directions, and saw no edit with a new bundle. |
| Put the writer's lanes in its summary. | No lane id goes to the aggregators in a version, and each push would repeat them. |
| Keep each earlier list in the catalog. | A chain with a lane for each till would pass the catalog's limit. |
| Keep the last 16 edits as differences, with their revisions. | Chosen. A writer from before those lacks an unknown lane, so its days are flagged. |

The summary has its own `lane_revision`. `chain_revision` does not do: an announcement has the new one with the old gaps, and a fork can have a higher one without the edit.

An edit by the command of 0.5.0 has no record. A successor with an older bundle then applies it to the present unless the writer had the current revision, which can only add a gap. One with a newer bundle notices it by [a checksum in the summary](../bugs/unrecorded-lane-edit-hides-unsent-sales.md).

Costs: about 60 bytes in a store's entry for each edit, and 3 to 8 bytes in each summary of a store with lanes.
