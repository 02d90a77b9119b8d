package alert

// Reports and deviation rules run once for each of their ranges: when its data has arrived, or at a deadline.

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/alert/deviation"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

const defaultDeadlineHours = 12

// dueRange is the first range of a rule that has not been finished.
type dueRange struct {
	days           cell.DayRange
	isPastDeadline bool
}

// findDueRange returns false if every range that has begun is finished.
func (e *evaluation) findDueRange() (due dueRange, found bool) {
	if e.progress.Day > e.getToday() {
		return due, false
	}
	days := e.resolveRange(e.progress.Day)
	deadline := time.Duration(cmp.Or(e.DeadlineHours, defaultDeadlineHours)) * time.Hour
	return dueRange{days, e.clock.getDay(e.principal.GetScope(), deadline) > days.Last}, true
}

func (e *evaluation) finishRange(due dueRange) {
	for e.resolveRange(e.progress.Day) == due.days {
		e.progress.Day++
	}
	e.needsAnotherRound = e.progress.Day <= e.getToday()
}

func checkReportRule(rule *model.Rule, catalog *chain.Catalog) error {
	allowed := model.Rule{Query: rule.Query, DeadlineHours: rule.DeadlineHours}
	return cmp.Or(checkFields(rule, allowed, "query and deadline_hours"), checkRepeatedQuery(&rule.Query, catalog))
}

// listReportChecks reads only the coverage, which every view of the same stores and dates shares. The workbook is
// built at each delivery, so the table need not hold it.
func listReportChecks(e *evaluation) []check {
	due, found := e.findDueRange()
	if !found {
		return nil
	}
	query := model.Query{
		Filter: e.Query.Filter, CompareDays: e.Query.CompareDays, AlsoCompareDays: e.Query.AlsoCompareDays,
		Columns: []string{model.MeasureSalesCents},
	}
	query = buildDatedQuery(query, due.days)
	return []check{{query: query, judge: func(_ context.Context, r *reading, _ selection) error {
		if r.Status == model.StatusComplete || due.isPastDeadline {
			notification := model.Notification{From: due.days.First.String(), To: due.days.Last.String()}
			notification.Summary, notification.Caveats = describeReport(due.days, r)
			e.addNotification(notification, r.getWholeSelection(), due.days)
			e.finishRange(due)
		}
		return nil
	}}}
}

func describeReport(days cell.DayRange, r *reading) (summary string, caveats []string) {
	return "Report for " + formatDays(days) + ", " + r.Status, r.listCaveats(r.getWholeSelection())
}

func checkDeviationRule(rule *model.Rule, _ *chain.Catalog) error {
	allowed := model.Rule{Query: model.Query{Filter: rule.Query.Filter}, DeadlineHours: rule.DeadlineHours}
	allowed.Query.Filter.HourOfDay = nil
	return checkFields(rule, allowed, "deadline_hours, and in its query filters of stores and products")
}

// hasClosedDay reports whether each store has closed the result's day, or is offline.
func hasClosedDay(coverage *model.Coverage) bool {
	isOpen := func(code uint32) bool { return !coverage.Behind.Contains(code) && !coverage.Overdue.Contains(code) }
	return coverage.HasEnded && coverage.Unavailable.Count() == 0 &&
		!slices.ContainsFunc(slices.Collect(coverage.Withholding.IterateCodes()), isOpen)
}

func listDeviationChecks(e *evaluation) []check {
	due, found := e.findDueRange()
	if !found {
		return nil
	}
	query := buildDatedQuery(model.Query{Filter: e.Query.Filter, Columns: []string{model.MeasureSalesCents}}, due.days)
	return []check{{query: query, judge: func(ctx context.Context, r *reading, stores selection) error {
		if !hasClosedDay(&r.Coverage) && !due.isPastDeadline {
			return nil
		}
		type outcome struct {
			*deviation.Outcome
			err error
		}
		shared := deriveOnce(r, "deviations", func() (o outcome) {
			o.Outcome, o.err = deviation.FindFalls(deviation.Request{
				Catalog: r.index.catalog, Index: r.index.Index, Stores: stores.codes, Filter: r.query.Filter, Day: due.days.Last,
				Execute: func(query *model.Query, use func(*model.Result) error) error {
					return e.clock.service.runQuery(ctx, r.index.catalog, query, lowerPriority(use))
				},
			})
			return o
		})
		if shared.err == nil {
			reportFalls(e, due.days, r, stores, shared.Outcome)
			e.finishRange(due)
		}
		return shared.err
	}}}
}

func reportFalls(e *evaluation, days cell.DayRange, r *reading, stores selection, outcome *deviation.Outcome) {
	if outcome.TestedCount == 0 {
		e.progress.Problem = fmt.Sprintf("nothing was tested on %s: a store or category needs %d expected baskets, "+
			"and six weeks of closed and verified days", formatDays(days), deviation.MinExpectedBaskets)
	}
	if len(outcome.Falls) == 0 {
		return
	}
	indexes := make([]int, len(outcome.Falls))
	for index := range indexes {
		indexes[index] = index
	}
	summary := formatCount(len(indexes), "unusual fall") + " in baskets, " + formatDays(days)
	notification := buildNotification(days, summary, indexes, func(index int) model.Finding {
		fall, names := outcome.Falls[index], []string{}
		for _, dimension := range []string{model.DimensionStore, model.DimensionRegion, model.DimensionCategory} {
			if label, found := fall.Labels[dimension]; found {
				names = append(names, r.index.formatLabel(dimension, label))
			}
		}
		return model.Finding{
			Labels: fall.Labels, Value: new(int64(fall.Observed)), Expected: new(int64(math.Round(fall.Expected))),
			Text: fmt.Sprintf("%s: %.0f baskets, %.0f%% under the estimate of %.0f",
				strings.Join(names, ", "), fall.Observed, 100*(1-fall.Observed/fall.Expected), fall.Expected),
		}
	})
	if leftOutCount := len(stores.codes) - outcome.SoundStoreCount; leftOutCount > 0 {
		notification.Caveats = []string{fmt.Sprintf(
			"Not judged, since the day is missing, open, unverified or shut: %d of %s.",
			leftOutCount, formatCount(len(stores.codes), "store"))}
	}
	e.addNotification(notification, stores, days)
}
