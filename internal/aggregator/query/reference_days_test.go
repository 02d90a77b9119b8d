package query

import (
	"slices"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/calendar"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

type keyFilter func(cell.Key) bool

// storeDays holds a store's cells by the day on which they are booked.
type storeDays map[cell.Day][]cell.Cell

func (days storeDays) hasSales(day cell.Day) bool {
	return slices.ContainsFunc(days[day], func(c cell.Cell) bool { return c.View == cell.ViewPartition })
}

// isRecorded reports whether day is after the store's first, part day.
func (days storeDays) isRecorded(store *chain.Store, summary *wire.Summary, day cell.Day) bool {
	start, end := store.Calendar.GetDayBounds(day)
	isOpeningDay := store.Opened != nil && *store.Opened == day
	if since := summary.GetRecordingSince(); since != 0 {
		return since <= start.Unix() || isOpeningDay && since <= end.Unix()
	}
	for earlier := range days {
		if days.hasSales(earlier) && (earlier < day || earlier == day && isOpeningDay) {
			return true
		}
	}
	return false
}

// hasGap reports whether day is in a gap of silence or, if isSilence is false, in one of another reason.
func hasGap(summary *wire.Summary, day cell.Day, isSilence bool) bool {
	return slices.ContainsFunc(summary.GetGaps(), func(gap *wire.Gap) bool {
		return cell.Day(gap.First) <= day && day <= cell.Day(gap.Last) && gap.Reason.IsSilence() == isSilence
	})
}

func listMarkedDays(firstDay int32, bitmap []byte) (days []cell.Day) {
	for bit := range 8 * len(bitmap) {
		if bitmap[bit/8]&(1<<(bit%8)) != 0 {
			days = append(days, cell.Day(int(firstDay)+bit))
		}
	}
	return days
}

// describeDay returns which cells of a store-day are known, and whether it may still gain sales.
func (r *reference) describeDay(store *chain.Store, days storeDays, day cell.Day) (isKnown keyFilter, isOpen bool) {
	summary := r.cluster.stores[store.Code].summary
	posted := summary.GetPostedLate()
	isPostedLate := slices.Contains(listMarkedDays(posted.GetFirstDay(), posted.GetDays()), day) &&
		!slices.Contains(listMarkedDays(posted.GetFirstDay(), posted.GetMinorDays()), day)
	start, end := store.Calendar.GetDayBounds(day)
	switch {
	case !isWithinDates(store, day) && store.Closed != nil && r.cluster.now.Before(end):
		return selectPassedHours(store, day, r.cluster.now), false
	case !isWithinDates(store, day):
		return func(cell.Key) bool { return true }, false
	case hasGap(summary, day, false) || isPostedLate || !days.isRecorded(store, summary, day):
		return func(cell.Key) bool { return false }, false
	}
	isWithheld, released := isWithheldDay(summary, day), time.Unix(summary.ReleasedThrough, 0)
	hasReserve := slices.ContainsFunc(summary.ReservedHours, func(reserved int64) bool {
		return start.Unix() <= reserved && reserved < end.Unix()
	})
	if !released.Before(end) && (!isWithheld || released.Sub(end) >= 7*time.Hour && !hasReserve) {
		return func(cell.Key) bool { return !isWithheld || days.hasSales(day) }, isWithheld
	}
	for _, reserved := range summary.ReservedHours {
		if start.Unix() <= reserved && reserved < min(end.Unix(), released.Unix()) {
			released = time.Unix(reserved, 0)
		}
	}
	return selectPassedHours(store, day, released), true
}

func isWithinDates(store *chain.Store, day cell.Day) bool {
	return (store.Opened == nil || *store.Opened <= day) && (store.Closed == nil || day <= *store.Closed)
}

func isWithheldDay(summary *wire.Summary, day cell.Day) bool {
	return slices.ContainsFunc(summary.GetWithholding(), func(withheld *wire.DayRange) bool {
		return cell.Day(withheld.First) <= day && day <= cell.Day(withheld.Last)
	})
}

// selectPassedHours accepts the hours of day that end by instant, and the other days' hours of the same local times.
func selectPassedHours(store *chain.Store, day cell.Day, instant time.Time) keyFilter {
	hours := store.Calendar.ListHours(day)
	return func(key cell.Key) bool {
		if index := slices.IndexFunc(hours, func(hour calendar.Hour) bool { return hour.Slot == key.Slot }); index >= 0 {
			return !hours[index].End.After(instant)
		}
		return key.Slot != cell.NoSlot && slices.ContainsFunc(hours, func(hour calendar.Hour) bool {
			return !hour.End.After(instant) &&
				store.Calendar.FormatHour(day, hour.Slot) >= store.Calendar.FormatHour(day, key.Slot%cell.HoursPerDay)
		})
	}
}

// isUnreceived reports whether a store-day has not arrived in full.
func (days storeDays) isUnreceived(store *chain.Store, summary *wire.Summary, day cell.Day) bool {
	_, end := store.Calendar.GetDayBounds(day)
	hasBegun := summary.GetRecordingSince() != 0 && summary.RecordingSince < end.Unix()
	for earlier := range days {
		hasBegun = hasBegun || summary.RecordingSince == 0 && earlier <= day
	}
	return store.IsTradingDay(day) && (hasGap(summary, day, true) || !hasBegun) || hasGap(summary, day, false) ||
		isWithheldDay(summary, day) || isWithinDates(store, day) && summary.GetReleasedThrough() < end.Unix()
}

// countUnreceivedDay counts a store-day on each side that it keeps from being 0, and from having bounds.
func (r *reference) countUnreceivedDay(store *chain.Store, days storeDays, day cell.Day) {
	summary := r.cluster.stores[store.Code].summary
	for _, side := range r.sides {
		source := day
		if strings.HasPrefix(side, "_previous") && strings.HasSuffix(side, "_2") {
			source -= cell.Day(r.query.AlsoCompareDays)
		} else if strings.HasPrefix(side, "_previous") {
			source -= cell.Day(r.query.CompareDays)
		}
		isUnreceived := days.isUnreceived(store, summary, source)
		isSilent := store.IsTradingDay(source) && hasGap(summary, source, true)
		for count, isCounted := range map[string]bool{
			"unreceived": side == "" && isUnreceived || strings.Contains(side, "_total") && isSilent,
			"incomplete": isUnreceived, "unverified": isUnverified(summary, source),
		} {
			if isCounted {
				r.countWholeDay(store, day, [2]string{side, count})
			}
		}
	}
}

// countWholeDay adds a store-day to one count of each row that may have a part of it, and of the total.
func (r *reference) countWholeDay(store *chain.Store, day cell.Day, key [2]string) {
	for _, slot := range append(r.listSlots(placement{store: store, day: day}), cell.NoSlot) {
		r.getHourCounts(placement{store: store, day: day, slot: slot})[key]++
		if !r.isHourly() {
			break
		}
	}
	r.total.hourCounts[key]++
	r.wholeDays = append(r.wholeDays, wholeDay{store, day, key})
}

// wholeDay holds the arguments of one call of countWholeDay.
type wholeDay struct {
	store *chain.Store
	day   cell.Day
	key   [2]string
}

// countDaysOfUTCHours adds to each row of a UTC hour the counts of its stores, on each date that the hour may have.
func (r *reference) countDaysOfUTCHours() {
	if !r.isGrouped("utc_hour") {
		return
	}
	stores, byDay := r.listStores(), map[cell.Day][]wholeDay{}
	for _, counted := range r.wholeDays {
		byDay[counted.day] = append(byDay[counted.day], counted)
	}
	for _, row := range r.rows {
		if row.origin.slot == cell.NoSlot {
			continue
		}
		days := r.findHourDays(row.origin, stores)
		for day := days.First; day <= days.Last; day++ {
			for _, counted := range byDay[day] {
				other := row.origin
				other.store = counted.store
				if row.hourCounts[counted.key] == 0 && !slices.ContainsFunc(r.query.GroupBy, func(name string) bool {
					return name != "department" && r.getLabel(other, name) != r.getLabel(row.origin, name)
				}) {
					row.hourCounts[counted.key]++
				}
			}
		}
	}
}

// findHourDays returns the business dates that the hour of p has in any of stores: its local hour if the query groups
// by that, and else its UTC hour.
func (r *reference) findHourDays(p placement, stores []*chain.Store) cell.DayRange {
	days := cell.DayRange{First: p.day, Last: p.day}
	if r.isGrouped("day") {
		return days
	}
	start, _ := p.store.Calendar.GetSlotBounds(p.day, p.slot)
	localTime, _ := time.Parse("2006-01-02T15", p.store.Calendar.FormatHour(p.day, p.slot))
	for _, store := range stores {
		day, _ := store.Calendar.GetSlot(start)
		if r.isGrouped("hour") {
			startHour := store.Calendar.ListHours(cell.GetDay(localTime))[0].Slot.HourOfDay()
			day = cell.GetDay(localTime.Add(-time.Duration(startHour) * time.Hour))
		}
		days = cell.DayRange{First: min(days.First, day), Last: max(days.Last, day)}
	}
	return days
}

func isUnverified(summary *wire.Summary, day cell.Day) bool {
	return slices.ContainsFunc(summary.GetCaveats(), func(caveat *wire.Caveat) bool {
		return caveat.Kind == wire.Caveat_UNVERIFIED && cell.Day(caveat.First) <= day && day <= cell.Day(caveat.Last)
	})
}

func (r *reference) compareDay(store *chain.Store, days storeDays, day cell.Day, offset int, suffix string) {
	previous := day - cell.Day(offset)
	if offset == 0 || len(days[day])+len(days[previous]) == 0 {
		return
	}
	isKnownNow, isOpenNow := r.describeDay(store, days, day)
	isKnownBefore, isOpenBefore := r.describeDay(store, days, previous)
	isKnown := func(key cell.Key) bool { return isKnownNow(key) && isKnownBefore(key) }
	hours := slices.DeleteFunc(store.Calendar.ListHours(day), func(hour calendar.Hour) bool {
		return !isKnown(cell.Key{Slot: hour.Slot})
	})
	if len(hours) == 0 {
		return
	}
	summary, suffixes := r.cluster.stores[store.Code].summary, []string{"_total" + suffix}
	isLikeForLike := func(day cell.Day) bool {
		return store.IsTradingDay(day) && days.hasSales(day) && !hasGap(summary, day, true)
	}
	if isLikeForLike(day) && isLikeForLike(previous) {
		suffixes = append(suffixes, suffix)
	}
	for _, suffix := range suffixes {
		for side, source := range map[string]cell.Day{"_current" + suffix: day, "_previous" + suffix: previous} {
			r.addCells(store, day, days[source], side, isKnown)
			if days.hasSales(source) {
				r.countStoreDay(store, day, hours, side)
			}
		}
		if days.hasSales(day) || days.hasSales(previous) {
			r.countHours(store, day, hours, [2]string{suffix, "known"})
			if isOpenNow || isOpenBefore {
				r.countHours(store, day, hours, [2]string{suffix, "open"})
			}
		}
	}
}

// countHours adds those of hours that are inside the filter to one count of their rows, and of the total.
func (r *reference) countHours(store *chain.Store, day cell.Day, hours []calendar.Hour, key [2]string) {
	for _, hour := range hours {
		if isInFilter(r.query.Filter.HourOfDay, hour.Slot.HourOfDay()) {
			r.getHourCounts(placement{store: store, day: day, slot: hour.Slot})[key]++
			r.total.hourCounts[key]++
		}
	}
}

// countStoreDay counts a store-day with sales on side: once, or in an hourly query once for each of hours.
func (r *reference) countStoreDay(store *chain.Store, day cell.Day, hours []calendar.Hour, side string) {
	if !r.isHourly() {
		hours = hours[:1]
	}
	r.countHours(store, day, hours, [2]string{side, "store_days"})
}
