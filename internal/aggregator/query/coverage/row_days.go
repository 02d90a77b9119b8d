package coverage

import (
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
		for days := range iterateRanges(status.Withholding, withholdingWidth, cell.MaxDay) {
			if code := t.layout.Shards[shard].Stores[days.storeIndex]; withholding.Contains(code) {
				id := t.layout.Catalog.Stores[code].ID
				entries = append(entries, model.Gap{Store: id, From: days.first.String(), To: days.last.String()})
			}
		}
	}
	return entries
}
