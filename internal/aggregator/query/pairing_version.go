package query

import (
	"errors"
	"math/bits"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/query/scan"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// pairingVersion names the rules by which package sums pairs store-days. Each node applies its own to the shards that
// it scans, so it must rise whenever they change.
const pairingVersion = 1

var errOtherPairing = errors.New("the aggregators are of releases that pair the days of this comparison differently")

// mayBeOpen reports whether day may not have ended at now. No time zone and start hour delay its end by two days.
func mayBeOpen(day cell.Day, now time.Time) bool { return cell.GetDay(now.UTC()) <= day+2 }

// checkPairingVersion returns an error if a node with peerVersion could give a job other sums than this one. All other
// queries keep running during an upgrade.
func (x *execution) checkPairingVersion(peerVersion uint32) error {
	dependsOnVersion := func(j job) bool { return x.dependsOnPairingVersion(j.plan) }
	if peerVersion != pairingVersion && !x.skipsScan && slices.ContainsFunc(x.jobs, dependsOnVersion) {
		return errOtherPairing
	}
	return nil
}

// dependsOnPairingVersion reports whether p compares a closure day, days beyond hourly retention, or an open day that a
// store has closed before or that is paired across a change of clocks.
func (x *execution) dependsOnPairingVersion(p *scan.Plan) bool {
	catalog, offset := x.revision.Catalog, cell.Day(max(p.Spec.CompareDays, p.Spec.AlsoCompareDays))
	if offset == 0 || int(offset) > catalog.HourlyRetentionDays {
		return offset != 0
	}
	isOpen := mayBeOpen(p.Last, x.getTime())
	for code := range p.Selection.StoreSet.IterateCodes() {
		store := &catalog.Stores[code]
		hasClosed := store.Closed != nil && p.First-offset <= *store.Closed && *store.Closed < p.Last
		if isOpen && hasClosed || hasClosure(store, p.Ranges) {
			return true
		}
	}
	isIrregular := func(slots block.SlotSet) bool { return bits.OnesCount64(uint64(slots)) != cell.HoursPerDay }
	for index := 0; index < len(p.Ranges) && isOpen; index++ {
		days := p.Ranges[index]
		days.First = max(days.First, days.Last-cell.DaysPerWeek)
		for _, calendar := range p.Selection.Calendars {
			if slices.ContainsFunc(calendar.ListDaySlots(days), isIrregular) {
				return true
			}
		}
	}
	return false
}

func hasClosure(store *chain.Store, ranges []cell.DayRange) bool {
	return slices.ContainsFunc(ranges, func(days cell.DayRange) bool {
		return store.FindWeeklyClosure(days.First) <= days.Last || slices.ContainsFunc(store.Closures, days.Overlaps)
	})
}
