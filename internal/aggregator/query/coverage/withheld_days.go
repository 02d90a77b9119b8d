package coverage

import (
	"slices"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
)

// ListWithheldDays returns model.Coverage.WithheldDays for the stores in withholding, with which a caller
// applies a result's coverage to single rows. statuses is indexed by shard.
func (t *Tracker) ListWithheldDays(statuses []*Status, withholding model.StoreSet) (entries []model.Gap) {
	for shard, status := range statuses {
		if status == nil {
			continue
		}
		for entry := range slices.Chunk(status.withholding, withholdingWidth) {
			code, days := t.layout.Shards[shard].Stores[entry[0]], getEntryDays(entry)
			if withholding.Contains(code) && days.First <= cell.MaxDay {
				id := t.layout.Catalog.Stores[code].ID
				entries = append(entries, model.Gap{Store: id, From: days.First.String(), To: days.Last.String()})
			}
		}
	}
	return entries
}
