package image

import (
	"cmp"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
)

// detailPlan says which hours the presets of some business days read.
type detailPlan struct {
	// days has those of every store, and comparedDays the later days of the presets, by offset.
	days         []cell.Day
	comparedDays map[cell.Day]cell.DayRange
}

// listCurrentDays returns the business days that a shard's stores have at now, and the day after them.
func listCurrentDays(schema *sums.Schema, now time.Time) cell.DayRange {
	days := cell.DayRange{First: cell.MaxDay}
	var calendars []sums.Calendar
	for _, c := range schema.Calendars {
		if !slices.Contains(calendars, c) {
			day, _ := c.(*layout.Calendar).Rules.GetSlot(now)
			days, calendars = cell.DayRange{First: min(days.First, day), Last: max(days.Last, day+1)}, append(calendars, c)
		}
	}
	return days
}

func planDetail(currentDays cell.DayRange, listPresets func(today cell.Day) sums.Presets) detailPlan {
	p := detailPlan{comparedDays: map[cell.Day]cell.DayRange{}}
	for today := currentDays.First; today <= currentDays.Last; today++ {
		presets := listPresets(today)
		for offset, ranges := range presets {
			compared := presets.GetDays(offset)
			if other, found := p.comparedDays[offset]; found {
				compared = cell.DayRange{First: min(compared.First, other.First), Last: max(compared.Last, other.Last)}
			}
			p.comparedDays[offset] = compared
			for _, days := range ranges {
				// A short range has a chart by hour. A long one has the heat map of its last whole day, and ends in open days.
				if days.CountDays() > cell.DaysPerWeek {
					days.First = min(days.Last, today-1)
				}
				for day := days.First; day <= days.Last; day++ {
					p.days = append(p.days, day)
					if days.Last >= today-cell.DaysPerWeek {
						p.days = append(p.days, day-offset)
					}
				}
			}
		}
	}
	slices.Sort(p.days)
	p.days = slices.Compact(p.days)
	return p
}

// listRows returns the rows that the presets read. A comparison cuts both days of a pair at the last hour that is known
// on either, so the day on which a store has stopped releasing needs the hours of the days that it is paired with.
func (p *detailPlan) listRows(pairing *sums.PairingState, storeCount int) map[cell.Day]sums.Bitmap {
	rows, all := map[cell.Day]sums.Bitmap{}, sums.AppendFirstIndexes(nil, storeCount)
	for _, day := range p.days {
		rows[day] = all
	}
	addRows := func(day cell.Day, stores sums.Bitmap) {
		if _, hasAll := slices.BinarySearch(p.days, day); !hasAll {
			union := rows[day]
			union.AddAll(stores)
			rows[day] = union
		}
	}
	for day, stores := range pairing.IterateUnfinishedDays {
		addRows(day, stores)
		for offset, compared := range p.comparedDays {
			if compared.Contains(day) {
				addRows(day-offset, stores)
			}
			if compared.Contains(day + offset) {
				addRows(day+offset, stores)
			}
		}
	}
	return rows
}

// keepHours drops the rows outside needed or before firstDay, and returns the others that the sums lack, by day.
func (s *shardSums) keepHours(needed map[cell.Day]sums.Bitmap, firstDay cell.Day) (missing []dayStores) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	firstDay = max(firstDay, s.firstHourlyDay)
	for day, t := range s.hours {
		if needed[day] == nil || day < firstDay {
			delete(s.hours, day)
		} else if excess := t.known.Subtract(needed[day]); excess.Count() > t.known.Count()/2 {
			t.keepStores(needed[day])
		}
	}
	for day, stores := range needed {
		if t := s.hours[day]; t != nil {
			stores = stores.Subtract(t.known)
		}
		stores = stores.Subtract(s.unavailable)
		if day >= firstDay && s.hasDay(day) && stores.Count() > 0 {
			missing = append(missing, dayStores{day, stores})
		}
	}
	slices.SortFunc(missing, func(a, b dayStores) int { return cmp.Compare(a.day, b.day) })
	return missing
}
