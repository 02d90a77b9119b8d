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

// status says what is saved of the directory.
type status struct {
	// readAt is when the last listing was made of which every byte is read.
	readAt time.Time
	// pending has the days that lack receipts, in order.
	pending  []lane.Span
	calendar calendar.Calendar
}

// closeRequest asserts that the tills have ended each receipt before dayEnd.
type closeRequest struct{ dayEnd, requestedAt time.Time }

// publishStatus limits the claims to what is saved of the listing at processed. It returns problem, or else a file's.
func (w *Watcher) publishStatus(processed listingTime, problem error) error {
	current := &status{readAt: processed.listedAt, calendar: w.getCalendar()}
	through, isAwaited := processed.storeTime, false
	limitClaim := func(instant time.Time) { // Remote callers see the claim, so it must not time a receipt.
		if hour := instant.Truncate(time.Hour); hour.Before(through) {
			through = hour
		}
	}
	for _, file := range w.listInOrder() {
		problem, isAwaited = cmp.Or(problem, file.problem), isAwaited || file.isAwaited()
		if file.isUnread {
			limitClaim(file.unreadSince.storeTime)
			current.readAt = slices.MinFunc([]time.Time{current.readAt, file.unreadSince.listedAt}, time.Time.Compare)
		}
		if !file.Pending.isEmpty() {
			limitClaim(file.Pending.First)
			firstDay, _ := current.calendar.GetSlot(file.Pending.First)
			lastDay, _ := current.calendar.GetSlot(file.Pending.Last)
			start, _ := current.calendar.GetDayBounds(firstDay)
			_, end := current.calendar.GetDayBounds(lastDay)
			current.pending = append(current.pending,
				lane.Span{Since: max(start.UnixMilli(), 0), Through: max(end.UnixMilli(), 0)})
		}
	}
	current.pending = lane.JoinSpans(current.pending, lane.MaxExceptCount)
	if !isAwaited {
		w.sink.SetReadThrough(processed.storeTime)
	}
	w.sink.SetSourceStatus(through, current.pending, problem)
	w.status.Store(current)
	return problem
}

// FlushDay waits until the receipts up to day that the files had at the call are saved. The call asserts that the tills
// have ended that day, so an idle file's last receipts no longer wait for the night. A gateway refuses that assertion
// before the day's end, so such a call changes nothing. It is safe for concurrent use.
func (w *Watcher) FlushDay(ctx context.Context, day cell.Day) error {
	_, end := w.status.Load().calendar.GetDayBounds(day)
	if w.sink.GetTime().Before(end) {
		return nil
	}
	request := &closeRequest{end, time.Now()}
	w.closeRequest.Store(request)
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	for {
		current := w.status.Load()
		isPending := len(current.pending) > 0 && current.pending[0].Since < end.UnixMilli()
		if !isPending && current.readAt.After(request.requestedAt) {
			return nil
		}
		select {
		case <-time.After(pollInterval / 10):
		case <-ctx.Done():
			return errors.New("a watched file has receipts of that day that are unread or unfinished")
		}
	}
}

// getClosingEnd returns the end of the day that is being closed, or the zero time.
func (w *Watcher) getClosingEnd() time.Time {
	request := w.closeRequest.Load()
	if request == nil || time.Since(request.requestedAt) >= closeRequestDuration {
		return time.Time{}
	}
	return request.dayEnd
}
