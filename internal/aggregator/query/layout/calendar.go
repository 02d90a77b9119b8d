package layout

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/calendar"
	"github.com/storesum/storesum/internal/cell"
)

const (
	slotChunkDays = 32
	// maxCalendarCacheBytes fits two years of 70 calendars.
	maxCalendarCacheBytes = 64 << 20
	// These include the map's entry.
	dayHoursBytes, slotChunkBytes = 1408, 384
)

// calendarCache bounds the caches of a Layout's calendars together. They are emptied when they are full.
type calendarCache struct {
	calendars []*Calendar
	usedBytes atomic.Int64
}

func (c *calendarCache) reserveBytes(byteCount int64) {
	if usedBytes := c.usedBytes.Add(byteCount); usedBytes > maxCalendarCacheBytes {
		c.usedBytes.Store(byteCount)
		for _, calendar := range c.calendars {
			calendar.days.Clear()
			calendar.slotChunks.Clear()
		}
	}
}

// Calendar is a calendar.Calendar that several stores share, with a cache of the days that scans have read.
type Calendar struct {
	Rules                     calendar.Calendar
	Index                     int
	hasFallBackAcrossDayStart bool
	cache                     *calendarCache
	days                      sync.Map // cell.Day to *DayHours.
	// slotChunks repeats DayHours.Slots densely, because each comparison of each shard reads those of all of its days.
	slotChunks sync.Map // day/slotChunkDays to *[slotChunkDays]block.SlotSet.
}

// DayHours describes one business date, by slot. A slot that the day lacks has the start of its clock hour.
type DayHours struct {
	Slots block.SlotSet
	// UTCStart and utcEnd are Unix times. LocalStart is the clock reading, as seconds since local 1970-01-01T00.
	UTCStart, utcEnd, LocalStart [cell.NoSlot]int64
	end                          int64
}

// CanShareLabels reports whether an hour can have the local label of another business day's hour.
func (c *Calendar) CanShareLabels() bool { return len(c.Rules) > 1 || c.hasFallBackAcrossDayStart }

// removeTimeZone returns the rules in UTC if they name one time zone, since local labels then do not depend on it.
// The exception is a fall-back across the day's start, after which one slot has another date than in UTC.
func (c *Calendar) removeTimeZone() calendar.Calendar {
	rules := c.Rules
	if c.hasFallBackAcrossDayStart {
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

// ComputeDayEnd returns the Unix time at which a business date ends.
func (c *Calendar) ComputeDayEnd(day cell.Day) int64 {
	_, end := c.Rules.GetDayBounds(day)
	return end.Unix()
}

func (c *Calendar) GetHours(day cell.Day) *DayHours {
	if cached, found := c.days.Load(day); found {
		return cached.(*DayHours)
	}
	hours, location := &DayHours{end: c.ComputeDayEnd(day)}, c.Rules.GetLocation(day)
	for _, hour := range c.Rules.ListHours(day) {
		_, offset := hour.Start.In(location).Zone()
		hours.Slots |= 1 << hour.Slot
		hours.UTCStart[hour.Slot], hours.utcEnd[hour.Slot] = hour.Start.Unix(), hour.End.Unix()
		hours.LocalStart[hour.Slot] = (hour.Start.Unix() + int64(offset)) / cell.SecondsPerHour * cell.SecondsPerHour
	}
	for slot := range cell.NoSlot {
		switch {
		case hours.Slots.Has(int(slot)):
		case slot < cell.HoursPerDay:
			utcStart, _ := c.Rules.GetSlotBounds(day, slot)
			localStart, _ := calendar.Calendar{{TimeZone: "UTC", StartHour: c.GetStartHour(day)}}.GetSlotBounds(day, slot)
			hours.UTCStart[slot], hours.LocalStart[slot] = utcStart.Unix(), localStart.Unix()
		default:
			hour := slot - cell.HoursPerDay
			hours.UTCStart[slot], hours.LocalStart[slot] = hours.UTCStart[hour], hours.LocalStart[hour]
		}
	}
	c.cache.reserveBytes(dayHoursBytes)
	c.days.Store(day, hours)
	return hours
}

// GetStartHour implements sums.Calendar.
func (c *Calendar) GetStartHour(day cell.Day) (startHour int) {
	for _, rule := range c.Rules {
		if rule.From <= day {
			startHour = rule.StartHour
		}
	}
	return startHour
}

// GetDayEnd is a cached ComputeDayEnd. It implements sums.Calendar.
func (c *Calendar) GetDayEnd(day cell.Day) int64 { return c.GetHours(day).end }

// ListSlots implements sums.Calendar.
func (c *Calendar) ListSlots(day cell.Day, instant int64) block.SlotSet {
	hours := c.GetHours(day)
	if instant >= hours.end {
		return block.HourSlots
	}
	var slots block.SlotSet
	lastLocalStart := int64(math.MinInt64)
	for slot, end := range hours.utcEnd {
		if hours.Slots.Has(slot) && end <= instant {
			slots, lastLocalStart = slots|1<<slot, max(lastLocalStart, hours.LocalStart[slot])
		}
	}
	for slot, localStart := range hours.LocalStart {
		if !hours.Slots.Has(slot) && localStart <= lastLocalStart {
			slots |= 1 << slot
		}
	}
	return slots
}

// ListDaySlots implements sums.Calendar.
func (c *Calendar) ListDaySlots(days cell.DayRange) []block.SlotSet {
	slots := make([]block.SlotSet, days.CountDays())
	for day := days.First; day <= days.Last; {
		chunk, found := c.slotChunks.Load(day / slotChunkDays)
		if !found {
			var daySlots [slotChunkDays]block.SlotSet
			for index := range cell.Day(slotChunkDays) {
				for _, hour := range c.Rules.ListHours(day - day%slotChunkDays + index) {
					daySlots[index] |= 1 << hour.Slot
				}
			}
			c.cache.reserveBytes(slotChunkBytes)
			chunk, _ = c.slotChunks.LoadOrStore(day/slotChunkDays, &daySlots)
		}
		day += cell.Day(copy(slots[day-days.First:], chunk.(*[slotChunkDays]block.SlotSet)[day%slotChunkDays:]))
	}
	return slots
}
