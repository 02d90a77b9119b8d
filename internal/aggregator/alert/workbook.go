package alert

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/access"
	"github.com/storesum/storesum/internal/aggregator/export"
	"github.com/storesum/storesum/internal/cell"
)

const (
	// maxWorkbookBytes is under 10 MB in base64, which mail servers usually accept.
	maxWorkbookBytes = 7 << 20
	maxShardWait     = 15 * time.Minute
)

var errLargeWorkbook = newInvalidError("it has over %d MiB; export it from the dashboard", maxWorkbookBytes>>20)

// boundedBuffer refuses to grow past maxWorkbookBytes.
type boundedBuffer struct{ content bytes.Buffer }

func (b *boundedBuffer) Write(data []byte) (int, error) {
	if b.content.Len()+len(data) > maxWorkbookBytes {
		return 0, errLargeWorkbook
	}
	return b.content.Write(data)
}

// attachWorkbook gives a report its workbook as principal would export it now, with that result's summary and caveats.
// If no retry can build it, a caveat says why.
func (s *Service) attachWorkbook(
	ctx context.Context, principal *access.Principal, rule *savedRule, report *model.Notification, created time.Time,
) error {
	var days cell.DayRange
	days.First, _ = cell.ParseDay(report.From) // A notification has valid dates.
	days.Last, _ = cell.ParseDay(report.To)
	scope, query := principal.GetScope(), buildDatedQuery(rule.Query, days)
	// A short loss of a shard delays the report, and takes nothing from it.
	query.AllowPartial = time.Since(created) > maxShardWait
	export.RequestFoldedRows(&query)
	err := s.restrictQuery(scope, &query)
	if err == nil {
		err = s.runQuery(scope.RestrictContext(ctx), scope.Catalog, &query, lowerPriority(func(result *model.Result) error {
			report.Summary, report.Caveats = describeReport(days, newReading(s.getIndex(scope.Catalog), &query, result))
			if rule.Query.Filter.Store == nil && len(principal.Stores) > 0 {
				// The workbook would otherwise report the owner's other stores as excluded by a contradictory filter.
				query.Filter.Store = export.ListSelectedStores(result)
			}
			if err := scope.RestrictResult(result); err != nil {
				return err
			}
			var file boundedBuffer
			today := s.newClock().getDay(scope, 0)
			if err := export.XLSX.WriteReadable(&file, &query, result, scope.Catalog, today); err != nil {
				return err
			}
			name := fmt.Sprintf("storesum_%s_%s_%s.xlsx", result.From, result.To, result.Status)
			report.Workbook = &model.Workbook{Name: name, Content: file.content.Bytes()}
			return nil
		}))
	}
	if err != nil && !isTransient(err) {
		report.Summary, report.Caveats = "No workbook for "+formatDays(days), []string{"The report failed: " + err.Error()}
		return nil
	}
	return err
}
