package inspect

import (
	"context"
	"maps"
	"net/http"
	"slices"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
)

// readMissingDays finds the stores whose version is above the backup's, and which have no sales on one of its last
// days. Their gateway has continued from an old disk against empty aggregators.
func (r *verifyRound) readMissingDays(ctx context.Context, n *Nodes, options VerifyOptions) {
	storesByDay := map[cell.Day][]string{}
	for id, days := range options.BackupLastDays {
		isNewer := func(replica storeCopy) bool { return replica.Version > options.Backup[id].Version }
		if slices.ContainsFunc(r.copies[id], isNewer) {
			for _, day := range days {
				storesByDay[day] = append(storesByDay[day], id)
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, n.Timeout)
	defer cancel()
	for _, day := range slices.Sorted(maps.Keys(storesByDay)) {
		query := client.Query{
			From: day.String(), To: day.String(), GroupBy: []string{client.DimensionStore}, AllowPartial: true,
		}
		var result struct {
			Versions map[string]uint64
			Rows     []struct {
				Store string
				client.Totals
			}
		}
		r.addFailure(n.Aggregators[0], n.Aggregators[0].Call(ctx, http.MethodPost, "/v1/query", query, &result))
		hasSales := map[string]bool{}
		for _, row := range result.Rows {
			hasSales[row.Store] = row.Totals != client.Totals{}
		}
		for _, id := range storesByDay[day] {
			if result.Versions[id] > options.Backup[id].Version && !hasSales[id] {
				r.missingDays[id] = day.String()
			}
		}
	}
}
