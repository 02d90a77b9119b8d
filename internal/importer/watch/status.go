package watch

// What the watcher has not saved limits the lane's claims, and delays the close of a day.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/calendar"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/lane"
)

const (
	// flushTimeout lets a file become idle for rotationDelay, and closeRequestDuration covers a till's retries.
	flushTimeout, closeRequestDuration = rotationDelay + 3*pollInterval, time.Minute
)

// status says what is saved of the listing that was made at listedAt.
type status struct {
	listedAt time.Time
	// unread has the times at which unread bytes were written, and pending the days that lack receipts.
	unread   period
	pending  []lane.Span
	calendar calendar.Calendar
}

// closeRequest asserts that the tills have ended each receipt before dayEnd.
type closeRequest struct{ dayEnd, requestedAt time.Time }

// publishStatus limits the claims to what is saved of the listing at through. It returns problem, or else a file's.
func (w *Watcher) publishStatus(through time.Time, problem error) error {
	current := &status{listedAt: w.savedListingAt, calendar: w.Options.Catalog.Stores[0].Calendar}
	var periods []period
	for _, lost := range w.losses {
		periods = append(periods, lost.period)
	}
	for _, file := range w.listInOrder() {
		current.unread, problem = current.unread.join(file.Unread), cmp.Or(problem, file.problem)
		if unsaved := file.Pending.join(file.Unreadable); !unsaved.isEmpty() {
			periods = append(periods, unsaved)
		}
	}
	slices.SortFunc(periods, func(a, b period) int { return a.First.Compare(b.First) })
	unsaved := current.unread
	for _, lacking := range periods {
		unsaved = unsaved.join(lacking)
		days := w.roundToDays(lacking)
		lastDay, _ := current.calendar.GetSlot(days.Last)
		_, end := current.calendar.GetDayBounds(lastDay)
		span := lane.Span{Since: max(days.First.UnixMilli(), 0), Through: max(end.UnixMilli(), 0)}
		if last := len(current.pending) - 1; last >= 0 && span.Since <= current.pending[last].Through {
			current.pending[last].Through = max(current.pending[last].Through, span.Through)
		} else {
			current.pending = append(current.pending, span)
		}
	}
	if !slices.ContainsFunc(w.listInOrder(), (*watchedFile).isAwaited) {
		w.sink.SetReadThrough(through)
	}
	// Remote callers see the claim, so it must not time a receipt.
	if hour := unsaved.First.Truncate(time.Hour); !unsaved.isEmpty() && hour.Before(through) {
		through = hour
	}
	w.sink.SetSourceStatus(through, current.pending, problem)
	w.status.Store(current)
	return problem
}

// FlushDay waits until the receipts of day that the files had at the call are saved. The call asserts that the tills
// have ended that day, so an idle file's last receipts no longer wait for the night. A gateway refuses that assertion
// before the day's end, so such a call changes nothing. It is safe for concurrent use.
func (w *Watcher) FlushDay(ctx context.Context, day cell.Day) error {
	start, end := w.status.Load().calendar.GetDayBounds(day)
	if w.sink.GetTime().Before(end) {
		return nil
	}
	request := &closeRequest{end, time.Now()}
	w.closeRequest.Store(request)
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	for {
		current := w.status.Load()
		isPending := slices.ContainsFunc(current.pending, func(span lane.Span) bool {
			return span.Since < end.UnixMilli() && start.UnixMilli() < span.Through
		})
		if !isPending && current.unread.isEmpty() && current.listedAt.After(request.requestedAt) {
			return nil
		}
		select {
		case <-time.After(pollInterval / 10):
		case <-ctx.Done():
			return errors.New("a watched file has receipts of that day that are unread, unfinished or unreadable")
		}
	}
}

// getClosingEnd returns the end of the day that a till is closing, or the zero time unless pending starts before it.
func (w *Watcher) getClosingEnd(pending period) time.Time {
	request := w.closeRequest.Load()
	if request == nil || time.Since(request.requestedAt) >= closeRequestDuration || pending.isEmpty() ||
		!pending.First.Before(request.dayEnd) {
		return time.Time{}
	}
	return request.dayEnd
}
