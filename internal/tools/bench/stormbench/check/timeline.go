package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/calendar"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
	"github.com/storesum/storesum/internal/wire"
)

type storeVersion struct {
	store   chain.StoreCode
	version uint64
}

// timeline holds what the workload model defines for one store at one version. It is immutable.
type timeline struct {
	storeVersion
	profile  *workload.Profile
	calendar calendar.Calendar
	// openDay is the business date of the first hour that the version lacks, which starts at releasedThrough.
	openDay         cell.Day
	releasedThrough time.Time
	// days has the days from firstDay to openDay.
	firstDay cell.Day
	days     []storeDay
	// refunds ascend by day.
	refunds []lateRefund
}

// storeDay is the compact form of a workload.StoreDay, with its progress at one version.
type storeDay struct {
	templates                 [2]uint16
	templateCount, priceShift uint8
	// releasedHours counts the hours that have cells. knownHours counts those that were released, even without sales.
	releasedHours, knownHours uint8
	hasSales                  bool
}

// lateRefund is the compact form of a workload.Return.
type lateRefund struct {
	day, cents uint16
	product    cell.Product
	slot       cell.Slot
}

func (o *Oracle) getTimeline(key storeVersion) *timeline {
	cached, found := o.timelines.Load(key)
	if !found {
		cached, _ = o.timelines.LoadOrStore(key, o.buildTimeline(key))
	}
	return cached.(*timeline)
}

func (o *Oracle) buildTimeline(key storeVersion) *timeline {
	t := &timeline{storeVersion: key, profile: &o.model.Profiles[key.store], firstDay: o.model.GetFirstDay()}
	t.calendar = o.model.Catalog.Stores[key.store].Calendar
	t.openDay, t.releasedThrough = o.model.GetReleasedThrough(key.store, key.version)
	t.days = make([]storeDay, t.openDay-t.firstDay+1)
	for index := range t.days {
		day := t.firstDay + cell.Day(index)
		source, releasedHours := o.model.GetStoreDay(key.store, day), o.model.CountReleasedHours(key.store, day, key.version)
		knownHours := o.model.CountClosedHours(key.store, day, key.version)
		if t.isLeftOutOfComparisons(day) {
			knownHours = 0
		}
		t.days[index] = storeDay{
			templates:     [2]uint16{uint16(source.Templates[0]), uint16(source.Templates[1])},
			templateCount: uint8(source.TemplateCount), priceShift: uint8(source.PriceShift),
			releasedHours: uint8(releasedHours), knownHours: uint8(knownHours),
			hasSales: len(o.model.Templates[source.Templates[0]].ListReleased(releasedHours)) > 0,
		}
	}
	for _, late := range o.model.ListReturns(key.store, key.version) {
		t.refunds = append(t.refunds, lateRefund{uint16(late.Sale.Day), late.Cents, late.Sale.Product, late.Sale.Slot})
	}
	slices.SortFunc(t.refunds, func(a, b lateRefund) int { return cmp.Compare(a.day, b.day) })
	return t
}

// isLeftOutOfComparisons reports whether day's cells lack some of its sales. A day with the reason NO_TRANSACTIONS has
// no sales, and counts in the total comparison. The model's late postings are all minor.
func (t *timeline) isLeftOutOfComparisons(day cell.Day) bool {
	return t.profile.GetGapReason(day) == wire.Gap_REJECTED_TRANSACTIONS
}

// unknownDay stands for the days outside a timeline, which have no cells.
var unknownDay storeDay

func (t *timeline) getDay(day cell.Day) *storeDay {
	if index := uint(day - t.firstDay); index < uint(len(t.days)) {
		return &t.days[index]
	}
	return &unknownDay
}

// countKnownHours returns the number of hours of day whose sales are known at the chain time now, even to be 0. Outside
// the store's opened and closed dates, those are the hours that have ended. A closure day still needs a release.
func (t *timeline) countKnownHours(day cell.Day, now time.Time) uint8 {
	if t.profile.TradingDays.Contains(day) {
		return t.getDay(day).knownHours
	}
	if day < cell.GetDay(now.UTC())-2 { // It has ended in every time zone.
		return hoursPerDay
	}
	start, _ := t.calendar.GetDayBounds(day)
	return uint8(min(max(now.Sub(start)/time.Hour, 0), hoursPerDay))
}

// listRefunds returns the late returns for sales on or after first.
func (t *timeline) listRefunds(first cell.Day) []lateRefund {
	start, _ := slices.BinarySearchFunc(t.refunds, first, func(refund lateRefund, day cell.Day) int {
		return cmp.Compare(cell.Day(refund.day), day)
	})
	return t.refunds[start:]
}
