package privacy

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/wire"
)

// Status describes what a Buffer holds back. It has no amount and no count, and may leave the store.
type Status struct {
	// WithheldDays lists, ascending, the ended days that are still open, the current one until it has released sales,
	// and the days with unreleased amounts in closed hours. Sales that await the next close are in PostedLate instead.
	WithheldDays []cell.Day
	// ReservedHours has, ascending, the Unix start time of each hour of which an open day's reserve holds a part.
	ReservedHours []int64
	// OverdueDays encloses the days that only a downtime keeps open, or is nil.
	OverdueDays *wire.DayRange
	// PostedLate is nil if no amount is booked, or about to be booked, on another day than its own.
	PostedLate        *wire.PostedLate
	HasPendingReturns bool
}

// GetStatus returns the status as of the last run. releasedThrough is the store's released-through time. The hours
// after it are not listed, since queries already treat them as missing.
func (b *Buffer) GetStatus(releasedThrough time.Time) Status {
	closed := b.getClosedDays(time.Unix(b.lastRunAt, 0))
	isWithheld, isAwaiting := map[cell.Day]bool{}, map[cell.Day]bool{}
	today, _ := b.calendar.GetSlot(time.Unix(b.lastRunAt, 0))
	firstUndueDay, _ := b.calendar.GetSlot(time.Unix(b.lastRunAt, 0).Add(-b.catalog.GetLateWindow() - GracePeriod))
	var overdue *wire.DayRange
	// No sale is accepted after the store's closed date, so a later day is withheld only for its entries and refunds.
	lastOpenDay := min(today-1, *cmp.Or(b.store.Closed, &today))
	for day := max(closed.last+1, 0); day <= lastOpenDay; day++ {
		if closed.contains(day) {
			continue
		}
		isWithheld[day] = true
		if day < firstUndueDay {
			overdue = cmp.Or(overdue, &wire.DayRange{First: int32(day)})
			overdue.Last = int32(day)
		}
	}
	if b.store.IsTradingDay(today) && b.awaitsFirstSales(today, releasedThrough) {
		isWithheld[today] = true
	}
	for e := range b.iterateEntries {
		switch {
		case e.awaitsPosting:
			isAwaiting[e.day] = true
		case e.isWithheld || b.hasEnded(e.hour, releasedThrough):
			isWithheld[e.day] = true
		}
	}
	refundDays := slices.Collect(maps.Keys(b.unbookedRefunds))
	for _, refund := range b.linkedRefunds {
		refundDays = append(refundDays, refund.paid.day)
	}
	for _, day := range refundDays {
		if closed.contains(day) || b.store.Closed != nil && day > *b.store.Closed {
			isWithheld[day] = true
		}
	}
	return Status{
		WithheldDays:      slices.Sorted(maps.Keys(isWithheld)),
		ReservedHours:     slices.Compact(slices.Clone(b.reservedHours)),
		PostedLate:        b.postings.encode(slices.Sorted(maps.Keys(isAwaiting)), b.minorAwaitingDays, closed),
		OverdueDays:       overdue,
		HasPendingReturns: len(refundDays) > 0,
	}
}

// awaitsFirstSales reports whether today has an hour before releasedThrough, but neither released sales nor a settle.
// It is then listed with or without entries, or the list would show the hour of its first basket.
func (b *Buffer) awaitsFirstSales(today cell.Day, releasedThrough time.Time) bool {
	todayStart, _ := b.calendar.GetDayBounds(today)
	isSettled := b.isLastRunSettle || b.isSettled && b.lastReceivedAt >= todayStart.Unix()
	return releasedThrough.After(todayStart) && !isSettled &&
		!slices.ContainsFunc(b.foldedRows, func(row foldedRow) bool { return row.key.Day == today })
}

// GetWithheld returns recorded minus released, in sales, refunds and footfall. The result must not leave the store.
func (b *Buffer) GetWithheld() (withheld cell.Values) {
	for e := range b.iterateEntries {
		withheld[cell.Footfall] += e.footfall
		for index := range e.lines {
			values := e.getValues(&e.lines[index])
			withheld.Add(&values)
		}
	}
	for _, refund := range b.linkedRefunds {
		values := refund.ToRefunds()
		withheld.Add(&values)
	}
	return withheld
}

// LacksShopperIDs reports whether the last run held back mostly anonymous sales that
// privacy.anonymous_baskets=distinct would release.
func (b *Buffer) LacksShopperIDs() bool { return b.lacksIDs }

// classifyRemaining records why each entry is still pending. A late sale awaits posting until the day of its arrival
// has closed. If even that close could not book it, nothing says when one will, so it counts as withheld.
func (r *run) classifyRemaining() {
	hasSales, awaitingCounts := map[cell.Day]bool{}, map[cell.Day]int{}
	anonymousCount := 0
	r.shoppers.reset()
	for e := range r.iterateEntries {
		e.isWithheld = e.isWithheld || r.isHourClosed(e.hour)
		e.awaitsPosting = false
		if e.isReturn || !e.isWithheld {
			continue
		}
		r.shoppers.addLine(e.shopperIndex, 1)
		if e.shopperIndex == anonymousIndex && e.sequence != 0 {
			anonymousCount++
		}
		if !r.isFinal(e.day) {
			continue
		}
		if _, isKnown := hasSales[e.day]; !isKnown {
			hasSales[e.day] = r.hasSales(e.day)
		}
		arrivalDay, _ := r.calendar.GetSlot(time.Unix(e.receivedAt, 0))
		e.awaitsPosting = hasSales[e.day] && !r.closed.contains(max(arrivalDay, e.day+1))
		if e.awaitsPosting {
			awaitingCounts[e.day] += e.countTransactions()
		}
	}
	maps.DeleteFunc(awaitingCounts, func(day cell.Day, count int) bool { return !r.isMinorPosting(day, count) })
	r.minorAwaitingDays = slices.Sorted(maps.Keys(awaitingCounts))
	// A quiet hour with 9 shoppers and 1 anonymous basket lacks trade, not ids.
	identifiedCount := r.shoppers.count
	r.lacksIDs = identifiedCount < r.minShoppers && identifiedCount+anonymousCount >= r.minShoppers &&
		anonymousCount > identifiedCount
}
