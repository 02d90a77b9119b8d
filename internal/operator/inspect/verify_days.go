package inspect

import (
	"context"
	"maps"
	"net/http"
	"slices"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
)

// readMissingDays finds the stores whose version is above the backup's, and which have a gap on a day with less
// footfall than in the backup. Their gateway has continued from an old disk against empty aggregators. Within one
// history, a day's footfall falls only with control totals that end its gap.
func (r *verifyRound) readMissingDays(ctx context.Context, n *Nodes, options VerifyOptions, gaps []client.Gap) {
	ranges := map[string][]cell.DayRange{}
	for _, gap := range gaps {
		backedUp := options.Backup[gap.Store].Version
		isNewer := func(replica storeCopy) bool { return replica.Version > backedUp }
		first, firstError := cell.ParseDay(gap.From)
		last, lastError := cell.ParseDay(gap.To)
		if backedUp > 0 && slices.ContainsFunc(r.copies[gap.Store], isNewer) && firstError == nil && lastError == nil {
			ranges[gap.Store] = append(ranges[gap.Store], cell.DayRange{First: first, Last: last})
		}
	}
	if len(ranges) == 0 {
		return
	}
	saved, err := options.ReadBackupFootfall(ranges)
	if err != nil {
		r.nodeProblems = append(r.nodeProblems, Problem{"backup", ProblemUnreachable, err.Error()})
		return
	}
	ids := slices.DeleteFunc(slices.Sorted(maps.Keys(saved)), func(id string) bool { return len(saved[id]) == 0 })
	queryStore := func(id string, ctx context.Context) (string, error) {
		return findMissingDay(ctx, n.Aggregators[0], id, saved[id])
	}
	for index, reply := range callAll(ctx, n.Timeout, ids, queryStore) {
		r.addFailure(n.Aggregators[0], reply.err)
		r.missingDays[ids[index]] = reply.value
	}
}

// findMissingDay returns the first date on which an available store has less footfall than saved, or "".
func findMissingDay(
	ctx context.Context, aggregator *client.Endpoint, storeID string, saved map[cell.Day]int64,
) (string, error) {
	days := slices.Sorted(maps.Keys(saved))
	query := client.Query{
		From: days[0].String(), To: days[len(days)-1].String(), GroupBy: []string{client.DimensionDay},
		Filter: client.Filter{Store: []string{storeID}}, AllowPartial: true,
	}
	var result struct {
		Versions map[string]uint64
		Rows     []struct {
			Day      string
			Footfall int64
		}
	}
	if err := aggregator.Call(ctx, http.MethodPost, "/v1/query", query, &result); err != nil {
		return "", err
	}
	footfall := map[string]int64{}
	for _, row := range result.Rows {
		footfall[row.Day] = row.Footfall
	}
	for _, day := range days {
		if result.Versions[storeID] > 0 && footfall[day.String()] < saved[day] {
			return day.String(), nil
		}
	}
	return "", nil
}
