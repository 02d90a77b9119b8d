package watch

// The closer sends a day's totals when they are new or changed, and whenever the active gateway lacks them. An attempt
// waits for the reads of the watcher, so it has its own goroutine, and the watcher changes no day meanwhile.

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/importer/dayreport"
	"github.com/storesum/storesum/internal/importer/tilltotals"
)

const (
	// closeRetryDelay follows an attempt with the same totals. A gateway's next reply shows its effect by then.
	closeRetryDelay = 15 * time.Second
	// maxUnverifiedDayCount bounds the list in the relay's status, which has the latest days.
	maxUnverifiedDayCount = 100
)

// dayTotals is the value of a day's annotation, with what only this process knows.
type dayTotals struct {
	tilltotals.Day
	// Sent is durable before any gateway can have it. IsClosed is set once one has replied to it.
	Sent     dayreport.Totals `json:"sent,omitzero"`
	IsClosed bool             `json:"is_closed,omitzero"`
	// IsOutdated is set while a gateway may hold the day verified by totals that the files no longer state.
	IsOutdated bool `json:"is_outdated,omitzero"`

	rowProblem, closeError error
	retryAt                time.Time
	// saved is the annotation, which may lack a change if isChanged is set.
	saved     []byte
	isChanged bool
}

type closeResult struct {
	// isWithdrawn is set if the day was made a gap instead. err is that of the close.
	isClosed, isWithdrawn bool
	differingFields       []string
	err                   error
}

// closer is the part of a Watcher that closes days.
type closer struct {
	days map[cell.Day]*dayTotals
	// mergedDay is the business day of the last merge of the totals files.
	mergedDay        cell.Day
	areTotalsChanged bool
	// attempt is nil unless one is running, and gets its results.
	attempt chan map[cell.Day]closeResult
	// reasons has why each day of the relay's status is unverified.
	reasons map[cell.Day]string
}

// mayHaveLinks is false for a directory of CSV files whose refunds name no original, and so change only their own day.
func (w *Watcher) mayHaveLinks() bool {
	return w.state.HasLinkedFormat || len(w.settings.Mapping.Columns) == 0 || w.settings.Mapping.HasLinkColumn()
}

// closeDays starts an attempt for the days that are due, and reports those that lack something.
func (w *Watcher) closeDays(ctx context.Context) error {
	if !w.finishAttempt(false) || !w.mergeTotals() {
		return nil
	}
	today := w.settings.GetBusinessDay(w.current.storeTime)
	isAwaited := map[cell.Day]bool{}
	for _, days := range slices.Backward(w.sink.ListAwaitedTotals()) {
		for day := days.Last; day >= days.First && (len(isAwaited) < maxUnverifiedDayCount || w.days[day] != nil); day-- {
			isAwaited[day] = true
		}
	}
	due, reasons := map[cell.Day]map[string]int64{}, map[cell.Day]string{}
	for day := range isAwaited {
		if w.days[day] == nil {
			_, problem := (&tilltotals.Day{}).SumReports(w.Tills, false)
			reasons[day] = problem.Error()
		}
	}
	var outdatedDays []cell.Day
	for day, totals := range w.days {
		sum, problem := w.sumDay(totals)
		if totals.Sent != nil && !maps.Equal(totals.Sent, sum) {
			totals.Sent, totals.IsClosed, totals.IsOutdated, totals.isChanged = nil, false, true, true
			totals.closeError, totals.retryAt = nil, time.Time{}
		}
		isDue := !time.Now().Before(totals.retryAt)
		if totals.IsOutdated && isDue {
			outdatedDays = append(outdatedDays, day)
		}
		if problem == nil && totals.Tills == nil {
			problem = w.checkReceiptCount(day, sum)
		}
		switch {
		case day >= today, totals.IsClosed && !isAwaited[day]:
			continue
		case problem == nil && isDue:
			totals.FixTills(w.Tills)
			due[day], totals.Sent, totals.IsClosed, totals.isChanged = sum, sum, false, true
		}
		if problem := errors.Join(problem, totals.closeError); problem != nil {
			reasons[day] = problem.Error()
		}
	}
	w.publishReasons(reasons)
	if len(due) == 0 && outdatedDays == nil {
		return nil
	}
	if err := w.saveState(false); err != nil {
		return err
	}
	attempt := make(chan map[cell.Day]closeResult, 1)
	w.attempt = attempt
	go func() { attempt <- runAttempt(ctx, w.sink, due, outdatedDays) }()
	return nil
}

// runAttempt closes the days of due, and makes a gap of each of outdatedDays that it has not closed. Their totals can
// be ambiguous, or refused until the next business day. The next close ends that gap.
func runAttempt(
	ctx context.Context, sink Sink, due map[cell.Day]map[string]int64, outdatedDays []cell.Day,
) map[cell.Day]closeResult {
	results := map[cell.Day]closeResult{}
	if len(due) > 0 {
		sink.CloseDays(ctx, due, func(day cell.Day, differingFields []string, err error) {
			results[day] = closeResult{isClosed: err == nil, differingFields: differingFields, err: err}
		})
	}
	for _, day := range outdatedDays {
		if result := results[day]; !result.isClosed {
			result.isWithdrawn = sink.ReportDay(ctx, day, "the watched files no longer state the control totals that "+
				"closed this day; see unverified_days in the relay's status") == nil
			results[day] = result
		}
	}
	return results
}

func (w *Watcher) sumDay(totals *dayTotals) (dayreport.Totals, error) {
	if totals.rowProblem != nil {
		return nil, totals.rowProblem
	}
	// Totals that sufficed for the files of their day stay valid after a change of the mapping or the format.
	_, hadCount := totals.Sent[dayreport.TransactionCount]
	return totals.SumReports(w.Tills, w.mayHaveLinks() && (totals.Sent == nil || hadCount))
}

// checkReceiptCount delays a day's first close while its totals count more transactions than the files have had, and
// the day is open. A report often precedes the nightly export, whose sales would lose their detail as late ones.
func (w *Watcher) checkReceiptCount(day cell.Day, sum dayreport.Totals) error {
	start, end := w.getCalendar().GetDayBounds(day)
	if now := w.current.storeTime; now.Before(end) || !now.Before(end.Add(w.Options.Catalog.GetLateWindow())) {
		return nil
	}
	count := w.fingerprints.countTransactions(start, end)
	for _, file := range w.files {
		if file.hasPartialRecord && !file.IsFinished { // Its last row may only lack a line break.
			count++
		}
		for _, instant := range file.pendingTimes {
			if !instant.Before(start) && instant.Before(end) {
				count++
			}
		}
	}
	if count < max(sum[dayreport.Footfall], sum[dayreport.TransactionCount], min(sum[dayreport.SalesCents], 1)) {
		return errors.New("its totals count more receipts than the watched files have had; " +
			"they are sent once those arrive, or at the end of the late window")
	}
	return nil
}

// finishAttempt applies the results of the running attempt, and reports whether none is running by now.
func (w *Watcher) finishAttempt(shouldWait bool) bool {
	if w.attempt == nil || len(w.attempt) == 0 && !shouldWait {
		return w.attempt == nil
	}
	for day, result := range <-w.attempt {
		totals := w.days[day]
		if totals == nil { // It has expired.
			continue
		}
		totals.IsClosed, totals.closeError, totals.isChanged = result.isClosed, result.err, true
		totals.IsOutdated = totals.IsOutdated && !result.isClosed && !result.isWithdrawn
		totals.retryAt = time.Now().Add(closeRetryDelay)
		if len(result.differingFields) > 0 {
			w.Logger.Warn("a day's control totals differ from its recorded receipts", "date", day,
				"differing_fields", result.differingFields)
		} else if result.isClosed {
			w.Logger.Info("a day is closed with its control totals", "date", day)
		}
	}
	w.attempt = nil
	return true
}

func (w *Watcher) publishReasons(reasons map[cell.Day]string) {
	if maps.Equal(reasons, w.reasons) {
		return
	}
	var unverified []client.UnverifiedDay
	for _, day := range slices.Sorted(maps.Keys(reasons)) {
		unverified = append(unverified, client.UnverifiedDay{Date: day.String(), Reason: reasons[day]})
		if reasons[day] != w.reasons[day] {
			w.Logger.Warn("a day is unverified", "date", day, "error", reasons[day])
		}
	}
	w.reasons = reasons
	w.sink.SetUnverifiedDays(unverified)
}
