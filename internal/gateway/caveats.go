package gateway

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/txlog"
	"github.com/storesum/storesum/internal/wire"
)

const (
	// A conditional caveat does no harm on a day without folded sales, so few ranges are enough for it.
	maxConditionalRanges, maxUnconditionalRanges = 8, 128
	maxCaveatCount                               = crdt.MaxSummaryRanges / maxConditionalRanges
	// maxMemberSets is the number of caveats that may differ only in their complete members.
	maxMemberSets = 32
)

// caveatState is the part of a checkpoint from which Summary.Caveats follows.
type caveatState struct {
	// Caveats holds those that no breakdown will replace.
	Caveats caveatList `json:"caveats,omitempty"`
	// UnreportedCaveats holds those of an outdated catalog whose days have no released cell of "unknown" yet. Reporting
	// them would disclose a few baskets, and the bounds of each category already include any coarser cell.
	UnreportedCaveats caveatList `json:"unreported_caveats,omitempty"`
	// ProductCount and RetiredProducts describe the catalog with which markOutdatedDays last ran. The count is 0 before.
	ProductCount    int            `json:"product_count,omitempty"`
	RetiredProducts []cell.Product `json:"retired_products,omitempty"`
	// FirstUnconfirmed is the log position from which an aggregator may have had a newer catalog than the gateway.
	FirstUnconfirmed txlog.Position `json:"first_unconfirmed,omitempty"`
	// UnverifiedDays are not exact until their control totals agree.
	UnverifiedDays daySet `json:"unverified_days,omitempty"`
	importState
}

type caveatDays struct {
	privacy.Caveat
	Days daySet `json:"days"`
}

// caveatList is ascending by kind and product.
type caveatList []caveatDays

// join returns l with added, within the limits of a summary. Each limit only makes a caveat apply to more.
func (l caveatList) join(added ...caveatDays) caveatList {
	joined := mergeCaveats(slices.Concat(l, added), func(*privacy.Caveat) {})
	joined = mergeCaveats(joined.limitMemberSets(), func(*privacy.Caveat) {})
	for _, widen := range []func(*privacy.Caveat){
		func(c *privacy.Caveat) { c.CompleteMembers = 0 }, func(c *privacy.Caveat) { c.Product = cell.RestOfStore },
	} {
		if len(joined) > maxCaveatCount {
			joined = mergeCaveats(joined, widen)
		}
	}
	spareCount := crdt.MaxSummaryRanges - maxConditionalRanges*len(joined)
	for index := range joined {
		entry, limit := &joined[index], maxConditionalRanges
		if entry.IsUnconditional || entry.Kind == wire.Caveat_OUTSIDE_LANES {
			limit = max(limit, min(len(entry.Days), maxUnconditionalRanges, limit+spareCount))
			spareCount -= limit - maxConditionalRanges
		}
		entry.Days.coalesceRanges(limit)
	}
	return joined
}

// mergeCaveats returns one entry, with a new day set, for each caveat that widen makes of entries.
func mergeCaveats(entries []caveatDays, widen func(*privacy.Caveat)) (merged caveatList) {
	days := map[privacy.Caveat]daySet{}
	for _, entry := range entries {
		widen(&entry.Caveat)
		set := days[entry.Caveat]
		set.addAll(entry.Days)
		days[entry.Caveat] = set
	}
	for _, caveat := range slices.SortedFunc(maps.Keys(days), compareCaveats) {
		merged = append(merged, caveatDays{caveat, days[caveat]})
	}
	return merged
}

// limitMemberSets gives the oldest caveats of each kind and product their common complete members. It reorders l.
func (l caveatList) limitMemberSets() caveatList {
	getLastDay := func(entry caveatDays) cell.Day { return entry.Days[len(entry.Days)-1].Last }
	slices.SortStableFunc(l, func(a, b caveatDays) int { return cmp.Compare(getLastDay(b), getLastDay(a)) })
	indexes := map[privacy.Caveat][]int{}
	for index, entry := range l {
		entry.CompleteMembers = 0
		indexes[entry.Caveat] = append(indexes[entry.Caveat], index)
	}
	for _, list := range indexes {
		oldest, common := list[min(len(list), maxMemberSets-1):], uint64(math.MaxUint64)
		for _, index := range oldest {
			common &= l[index].CompleteMembers
		}
		for _, index := range oldest {
			l[index].CompleteMembers = common
		}
	}
	return l
}

func compareCaveats(a, b privacy.Caveat) int {
	order := cmp.Or(
		cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Product, b.Product), cmp.Compare(a.CompleteMembers, b.CompleteMembers))
	if order != 0 || a == b {
		return order
	}
	if a.IsUnconditional {
		return 1
	}
	return -1
}

func convertCaveats(dated []privacy.DatedCaveat) (entries []caveatDays) {
	for _, caveat := range dated {
		entries = append(entries, caveatDays{caveat.Caveat, daySet{{First: caveat.Day, Last: caveat.Day}}})
	}
	return entries
}

// addReleasedCaveats saves the caveats of a run with its cells.
func (e *engine) addReleasedCaveats(released *privacy.Release) {
	e.state.Caveats = e.state.Caveats.join(convertCaveats(released.Caveats)...)
	e.reportOutdatedDays(released.Cells)
	for _, entry := range e.state.Caveats {
		for _, day := range released.RetractedBreakdowns {
			if entry.Kind == wire.Caveat_NEGATIVE_HOURLY_CATEGORY && entry.Days.contains(day) {
				daily := entry.Caveat
				daily.Kind = wire.Caveat_NEGATIVE_DAILY_CATEGORY
				e.state.Caveats = e.state.Caveats.join(caveatDays{daily, daySet{{First: day, Last: day}}})
			}
		}
	}
}

// listCaveatDays returns the days that have a lasting caveat of kind.
func (e *engine) listCaveatDays(kind wire.Caveat_Kind) (days daySet) {
	for _, entry := range e.state.Caveats {
		if entry.Kind == kind {
			days.addAll(entry.Days)
		}
	}
	return days
}

// adoptCaveats keeps the caveats of adopted cells, since the lines behind those cells are unknown.
func (e *engine) adoptCaveats(base *wire.Summary) {
	var added []caveatDays
	for _, caveat := range base.Caveats {
		if isFlagCaveat(caveat.Kind) { // The ledger takes it over, and evidence ends it.
			continue
		}
		key := privacy.Caveat{
			Kind: caveat.Kind, Product: cell.Product(caveat.Product), IsUnconditional: caveat.IsUnconditional,
			CompleteMembers: caveat.CompleteMembers,
		}
		added = append(added, caveatDays{key, daySet{crdt.ToDayRange(caveat)}})
	}
	e.state.Caveats = e.state.Caveats.join(added...)
}

// findLastUnreportedDay bounds the days that state version 3 or earlier has folded, in a state that 0.4.0 has since
// upgraded, or returns -1. Those versions saved no Intervals. A late transaction adds them to a day of the correction
// window, so the upgrade was at most one window after the next day that has some. Adopted days lack them too.
func (e *engine) findLastUnreportedDay() cell.Day {
	last, isPending := cell.Day(-1), false
	if e.state.AdoptedVersion != 0 {
		return last
	}
	for _, day := range slices.Sorted(maps.Keys(e.state.Activity)) {
		if e.state.Intervals[day] == nil {
			last, isPending = cell.MaxDay, true
		} else if isPending {
			last, isPending = day+cell.Day(e.catalog.CorrectionWindowDays), false
		}
	}
	return last
}

// addUnreportedCaveats gives every negative part to the days with cells up to last, which a gateway folded that
// reported none.
func (e *engine) addUnreportedCaveats(last cell.Day) {
	infos := e.cells.ListDays()
	if len(infos) == 0 || last < infos[0].Day {
		return
	}
	for _, kind := range wire.NegativePartKinds {
		caveat := privacy.Caveat{Kind: kind, Product: cell.RestOfStore, IsUnconditional: true}
		days := daySet{{First: infos[0].Day, Last: min(last, infos[len(infos)-1].Day)}}
		e.state.Caveats = e.state.Caveats.join(caveatDays{caveat, days})
	}
}

// refreshCaveats sets the builder's caveats.
func (e *engine) refreshCaveats() error {
	if err := e.markOutdatedDays(); err != nil {
		return err
	}
	e.builder.caveats = nil
	temporary := slices.Concat(
		convertCaveats(e.buffer.ListOpenCaveats()), e.listRecoveryCaveats(), e.refreshUnverifiedCaveats())
	temporary = append(temporary, e.listAwaitedCaveats()...)
	if editedDays := e.state.Lanes.Edits.Days; len(editedDays) > 0 {
		temporary = append(temporary, newOutsideCaveat(editedDays))
	}
	for _, entry := range e.state.Caveats.join(temporary...) {
		for _, days := range entry.Days {
			e.builder.caveats = append(e.builder.caveats, &wire.Caveat{
				First: int32(days.First), Last: int32(days.Last),
				Kind: entry.Kind, Product: uint32(entry.Product), IsUnconditional: entry.IsUnconditional,
				CompleteMembers: entry.CompleteMembers,
			})
		}
	}
	return nil
}
