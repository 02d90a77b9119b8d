package query

import (
	"slices"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// This file supplies what a caller needs to apply a result's coverage to single rows.

// FormatDayLabel returns the label of the rows that hold day, or false unless name is a dimension of whole days.
func FormatDayLabel(catalog *chain.Catalog, name string, day cell.Day) (string, bool) {
	d := dimension(slices.Index(dimensionNames, name))
	if d != dimensionDay && d != dimensionDayOfWeek && !slices.Contains(periodDimensions, d) {
		return "", false
	}
	return formatTime(catalog, d, getDayValue(catalog, d, day)), true
}

// listWithheldDays returns model.Coverage.WithheldDays for the stores in withholding.
func (r *batchRun) listWithheldDays(withholding model.StoreSet) (entries []model.Gap) {
	for shard, status := range r.statuses {
		if status.shardStatus == nil {
			continue
		}
		for days := range iterateRanges(status.Withholding, withholdingWidth, 0, cell.MaxDay) {
			if code := r.layout.shards[shard].stores[days.storeIndex]; withholding.Contains(code) {
				id := r.layout.catalog.Stores[code].ID
				entries = append(entries, model.Gap{Store: id, From: days.first.String(), To: days.last.String()})
			}
		}
	}
	return entries
}
