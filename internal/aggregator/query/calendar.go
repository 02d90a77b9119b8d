package query

import (
	"slices"
	"sync"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

const (
	hoursPerDay    = 24
	secondsPerHour = 3600
)

// calendar is a chain.Calendar that several stores share, with a cache of the days that scans have read.
type calendar struct {
	rules chain.Calendar
	index int
	days  sync.Map // cell.Day to *dayHours.
}

// dayHours describes one business date, by slot. A slot that the day lacks has the start of its clock hour.
type dayHours struct {
	slots block.SlotSet
	// utcStart and utcEnd are Unix times. localStart is the clock reading, as seconds since local 1970-01-01T00.
	utcStart, utcEnd, localStart [cell.NoSlot]int64
	end                          int64
}

// removeTimeZone returns rules in UTC if they name one time zone, since local labels then do not depend on it.
// The exception is a fall-back across the day's start, after which one slot has another date than in UTC.
func removeTimeZone(rules chain.Calendar) chain.Calendar {
	if rules.HasFallBackAcrossDayStart() {
		return rules
	}
	result := slices.Clone(rules)
	for index := range result {
		if rules[index].TimeZone != rules[0].TimeZone {
			return rules
		}
		result[index].TimeZone = "UTC"
	}
	return result
}

// getDayEnd returns the Unix time at which a business date ends.
func (c *calendar) getDayEnd(day cell.Day) int64 {
	_, end := c.rules.GetDayBounds(day)
	return end.Unix()
}

func (c *calendar) getHours(day cell.Day) *dayHours {
	if cached, found := c.days.Load(day); found {
		return cached.(*dayHours)
	}
	hours, location := &dayHours{end: c.getDayEnd(day)}, c.rules.GetLocation(day)
	for _, hour := range c.rules.ListHours(day) {
		_, offset := hour.Start.In(location).Zone()
		hours.slots |= 1 << hour.Slot
		hours.utcStart[hour.Slot], hours.utcEnd[hour.Slot] = hour.Start.Unix(), hour.End.Unix()
		hours.localStart[hour.Slot] = (hour.Start.Unix() + int64(offset)) / secondsPerHour * secondsPerHour
	}
	for slot := range cell.NoSlot {
		switch {
		case hours.slots.Has(int(slot)):
		case slot < hoursPerDay:
			utcStart, _ := c.rules.GetSlotBounds(day, slot)
			localStart, _ := chain.Calendar{{TimeZone: "UTC", StartHour: c.GetStartHour(day)}}.GetSlotBounds(day, slot)
			hours.utcStart[slot], hours.localStart[slot] = utcStart.Unix(), localStart.Unix()
		default:
			hours.utcStart[slot], hours.localStart[slot] = hours.utcStart[slot-hoursPerDay], hours.localStart[slot-hoursPerDay]
		}
	}
	c.days.Store(day, hours)
	return hours
}

// GetStartHour implements sums.Calendar.
func (c *calendar) GetStartHour(day cell.Day) (startHour int) {
	for _, rule := range c.rules {
		if rule.From <= day {
			startHour = rule.StartHour
		}
	}
	return startHour
}

// GetDayEnd is a cached getDayEnd. It implements sums.Calendar.
func (c *calendar) GetDayEnd(day cell.Day) int64 { return c.getHours(day).end }

// ListSlots implements sums.Calendar.
func (c *calendar) ListSlots(day cell.Day, instant int64) block.SlotSet {
	hours := c.getHours(day)
	slots := hours.slots
	for slot := 0; slot < len(hours.utcEnd) && instant < hours.end; slot++ {
		if hours.utcEnd[slot] > instant {
			slots &^= 1 << slot
		}
	}
	return slots
}
