package workload

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

// The shares of an untidy chain's stores.
const (
	openedShare  = 0.02
	closedShare  = 0.01
	stalledShare = 15.0 / 2400
	// maxStalledHours bounds how long before the end of the history a stalled store went offline.
	maxStalledHours = 72
)

// The shares of an untidy chain's store-days.
const (
	missingDayShare = 15.0 / 2400
	rejectionShare  = 1.0 / 2400
	postedLateShare = 0.02
)

// closureDay is December 25, on which the stores of every second region do not trade.
const closureDay = StormDay - 12

// timeZones are the zones of an untidy chain's regions, with the whole hours by which each is ahead of the first.
var timeZones = []struct {
	name       string
	hourOffset int
}{
	{"America/Chicago", 0}, {"America/New_York", 1}, {"America/Los_Angeles", -2},
	{"America/Phoenix", -1}, {"America/St_Johns", 2},
}

// Profile is what distinguishes one store's timeline from another's.
type Profile struct {
	// TradingDays holds the store's opened and closed dates, or the ends of the calendar.
	TradingDays cell.DayRange
	// IsDisconnected marks a closed or stalled store, which sends nothing after the history.
	IsDisconnected bool
	// Gaps ascend, and are one day each. A day with the reason NO_TRANSACTIONS has no cells.
	Gaps []*wire.Gap
	// PostedLateDays lists the days with a sale that is booked on the next day.
	PostedLateDays []cell.Day

	timeZone string
	// hourOffset is the store's count of released hours minus its version.
	hourOffset int
	hasClosure bool
}

// IsTradingDay reports whether the chain file expects sales on day.
func (p *Profile) IsTradingDay(day cell.Day) bool {
	return p.TradingDays.Contains(day) && (!p.hasClosure || day != closureDay)
}

// GetGapReason returns the reason of the gap on day, or REASON_UNSPECIFIED.
func (p *Profile) GetGapReason(day cell.Day) wire.Gap_Reason {
	if index := slices.IndexFunc(p.Gaps, func(gap *wire.Gap) bool { return gap.First == int32(day) }); index >= 0 {
		return p.Gaps[index].Reason
	}
	return wire.Gap_REASON_UNSPECIFIED
}

func (h History) getRegionIndex(storeIndex int) int {
	return storeIndex * min(maxRegionCount, h.Stores) / h.Stores
}

func (h History) buildProfiles() []Profile {
	profiles := make([]Profile, h.Stores)
	random := h.newRandom(streamProfiles, 0, 0)
	for rank, storeIndex := range random.Perm(h.Stores) {
		profile := &profiles[storeIndex]
		profile.TradingDays.Last, profile.timeZone = cell.MaxDay, "UTC"
		if h.IsUniform {
			continue
		}
		regionIndex := h.getRegionIndex(storeIndex)
		zone := timeZones[regionIndex%len(timeZones)]
		profile.timeZone, profile.hourOffset, profile.hasClosure = zone.name, zone.hourOffset, regionIndex%2 == 0
		switch share := float64(rank) / float64(h.Stores); {
		case share < stalledShare && h.Stores > 1:
			profile.IsDisconnected = true
			profile.hourOffset -= random.IntN(min(maxStalledHours, h.Days*hoursPerDay))
		case share < stalledShare+openedShare:
			profile.TradingDays.First = h.GetFirstDay() + cell.Day(random.IntN(h.Days))
		case share < stalledShare+openedShare+closedShare:
			profile.IsDisconnected = true
			profile.TradingDays.Last = h.GetFirstDay() + cell.Day(random.IntN(h.Days))
		}
		h.addIncidents(profile, random)
	}
	return profiles
}

// addIncidents draws the gaps and late postings of the days that the store has finished in the history.
func (h History) addIncidents(profile *Profile, random *rand.Rand) {
	end := h.GetFirstDay() + cell.Day((int(h.GetVersion())+profile.hourOffset)/hoursPerDay)
	for day := h.GetFirstDay(); day < end; day++ {
		addGap := func(reason wire.Gap_Reason) {
			profile.Gaps = append(profile.Gaps, &wire.Gap{First: int32(day), Last: int32(day), Reason: reason})
		}
		switch share := random.Float64(); {
		case !profile.IsTradingDay(day):
		case share < missingDayShare:
			addGap(wire.Gap_NO_TRANSACTIONS)
		case share < missingDayShare+rejectionShare:
			addGap(wire.Gap_REJECTED_TRANSACTIONS)
		case share < missingDayShare+rejectionShare+postedLateShare && day+1 < end && profile.IsTradingDay(day+1):
			profile.PostedLateDays = append(profile.PostedLateDays, day)
		}
	}
}

// CountClosedHours returns the number of hours of day that have closed at a store's version, with or without sales.
func (m *Model) CountClosedHours(store chain.StoreCode, day cell.Day, version uint64) int {
	hourCount := int(version) + m.Profiles[store].hourOffset - int(day-m.GetFirstDay())*hoursPerDay
	return min(max(hourCount, 0), hoursPerDay)
}

// CountReleasedHours returns the number of hours of day whose cells a store's version includes.
func (m *Model) CountReleasedHours(store chain.StoreCode, day cell.Day, version uint64) int {
	profile := &m.Profiles[store]
	if day < m.GetFirstDay() || !profile.IsTradingDay(day) || profile.GetGapReason(day) == wire.Gap_NO_TRANSACTIONS {
		return 0
	}
	return m.CountClosedHours(store, day, version)
}

// GetReleasedThrough returns the business date and the start of the first hour that a store's version lacks.
func (m *Model) GetReleasedThrough(store chain.StoreCode, version uint64) (cell.Day, time.Time) {
	hourCount := int(version) + m.Profiles[store].hourOffset
	day := m.GetFirstDay() + cell.Day(hourCount/hoursPerDay)
	start, _ := m.Catalog.Stores[store].Calendar.GetSlotBounds(day, cell.Slot(hourCount%hoursPerDay))
	return day, start
}

// BuildSummary returns the summary of a store's state at version, with Epoch 0. A day closes at its end.
func (m *Model) BuildSummary(store chain.StoreCode, version, digest uint64) *wire.Summary {
	profile := &m.Profiles[store]
	openDay, releasedThrough := m.GetReleasedThrough(store, version)
	recordingSince, _ := m.Catalog.Stores[store].Calendar.GetDayBounds(max(m.GetFirstDay(), profile.TradingDays.First))
	summary := &wire.Summary{
		Version: version, Digest: digest, ChainRevision: m.Catalog.Revision, Gaps: profile.Gaps,
		ReleasedThrough: releasedThrough.Unix(), RecordingSince: recordingSince.Unix(),
	}
	if m.CountReleasedHours(store, openDay, version) > 0 {
		summary.Withholding = []*wire.DayRange{{First: int32(openDay), Last: int32(openDay)}}
	}
	if days := profile.PostedLateDays; len(days) > 0 {
		byteCount := (days[len(days)-1]+1-days[0])/8 + 1
		marked, crossed := make([]byte, byteCount), make([]byte, byteCount)
		for _, day := range days {
			bit := day - days[0]
			crossed[bit/8] |= 1 << (bit % 8)
			marked[bit/8] |= 1 << (bit % 8)
			marked[(bit+1)/8] |= 1 << ((bit + 1) % 8)
		}
		summary.PostedLate = &wire.PostedLate{FirstDay: int32(days[0]), Days: marked, CrossedDayEnds: crossed}
		summary.PostedLate.MinorDays = marked // Each posting is a single sale.
	}
	return summary
}
