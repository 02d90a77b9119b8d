package gateway

// After a central loss, the central state can lack days of which this disk has the last copy. An adoption keeps such a
// day or makes it a gap. It never turns it into an exact zero.

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/wire"
)

// absentDays is what an adoption does with the own days that a central state lacks in whole or in part.
type absentDays struct {
	// keptDays keep their own cells, and lostDays lose sales that the log cannot supply.
	keptDays, lostDays daySet
	// postedRanges are the own postings into keptDays, and recordedThrough bounds the transactions in those.
	postedRanges    []cell.DayRange
	recordedThrough int64
}

func sumFootfall(cells []cell.Cell) (footfall int64) {
	for index := range cells {
		if cells[index].View == cell.ViewPartition {
			footfall += cells[index].Values[cell.Footfall]
		}
	}
	return footfall
}

// listIrreproducibleDays returns the days whose cells have more sales than the log, and the footfall of each day.
// Days that postings join are compared together.
func (e *engine) listIrreproducibleDays() (days daySet, footfalls map[cell.Day]int64, err error) {
	footfalls = map[cell.Day]int64{}
	for _, info := range e.cells.ListDays() {
		cells, err := e.cells.ReadDay(info.Day)
		if err != nil {
			return nil, nil, err
		}
		footfalls[info.Day] = sumFootfall(cells)
	}
	for day := range footfalls {
		var excess int64
		for _, joined := range e.buffer.ListJoinedDays(day) {
			excess += footfalls[joined] - e.state.Received[joined].countSales() + e.state.Deleted[joined].countSales()
		}
		if excess > 0 {
			days.add(day, day)
		}
	}
	return days, footfalls, nil
}

// listUnknownDays returns the days of which central does not claim to have every sale.
func (e *engine) listUnknownDays(central *wire.Summary) daySet {
	adopted, days := newSummaryBuilder(central), daySet{}
	days.addAll(slices.Concat(slices.Concat(adopted.gaps[:]...), adopted.withholding))
	days.add(e.getDay(central.GetReleasedThrough()), cell.MaxDay)
	days.addAll(e.listUnrecordedDays(central))
	return days
}

// listUnrecordedDays returns the days before the history of central.
func (e *engine) listUnrecordedDays(central *wire.Summary) daySet {
	switch {
	case central.GetRecordingSince() != 0:
		return daySet{{Last: e.getDay(central.RecordingSince) - 1}}
	case central.GetDigest() == 0:
		return daySet{{Last: cell.MaxDay}}
	}
	return nil // The first release reported no start.
}

// listUnsentDays returns the days that a partial version of this disk, since rebuilt, had yet to bring. Their last
// change precedes it, so they are no second fold. A version above this disk's is another disk's.
func (e *engine) listUnsentDays(central *wire.Summary) (days daySet) {
	if !e.state.IsRefolded || central.GetRecordedThrough() == 0 || central.Version >= e.summary.Version {
		return nil
	}
	withheld := newSummaryBuilder(central).withholding
	withheld.remove(e.getFirstRevisableDay(central.RecordedThrough), cell.MaxDay)
	for _, info := range e.cells.ListDays() {
		if withheld.contains(info.Day) && info.Version < central.Version {
			days.add(info.Day, info.Day)
		}
	}
	return days
}

// keepAbsentDays returns central without the deletion of the days that stay. Its summary has only their digest.
func (e *engine) keepAbsentDays(central *wire.Delta) (*wire.Delta, absentDays, error) {
	var absent absentDays
	irreproducibleDays, footfalls, err := e.listIrreproducibleDays()
	if err != nil || central.Summary == nil {
		return central, absent, err
	}
	unknownDays, unsentDays := e.listUnknownDays(central.Summary), e.listUnsentDays(central.Summary)
	ownRanges, centralRanges := e.buffer.ListPostedRanges(), privacy.ListPostedRanges(central.Summary.PostedLate)
	kept := &wire.Delta{Summary: &wire.Summary{Digest: central.Summary.Digest}}
	blocks := map[cell.Day]*wire.Block{}
	for _, block := range central.Blocks {
		blocks[cell.Day(block.Day)] = block
	}
	// A sale that the two states have on different days would count twice. sharedDays may have passed one on.
	var sharedDays daySet
	for _, posted := range ownRanges {
		block := blocks[posted.First]
		isCentral := block == nil && e.cells.HasDay(posted.First) || len(block.GetCells()) > 0
		if (isCentral || sharedDays.contains(posted.First)) && !slices.Contains(centralRanges, posted) {
			sharedDays.add(posted.Last, posted.Last)
		}
	}
	for _, posted := range centralRanges {
		if !slices.Contains(ownRanges, posted) {
			sharedDays.add(posted.First, posted.First)
		}
	}
	for _, info := range e.cells.ListDays() {
		day, block := info.Day, blocks[info.Day]
		if block == nil || !irreproducibleDays.contains(day) && !unsentDays.contains(day) {
			continue
		}
		cells, _ := cell.DecodeRows(nil, day, block.Cells) // The cell store refuses a malformed day.
		if len(block.Cells) == 0 && unknownDays.contains(day) && !sharedDays.contains(day) {
			absent.keptDays.add(day, day)
			absent.recordedThrough, kept.Summary.Digest = e.builder.recordedThrough, kept.Summary.Digest+info.Digest
			absent.postedRanges = slices.DeleteFunc(slices.Clone(ownRanges), func(r cell.DayRange) bool { return r.Last > day })
		} else if sumFootfall(cells) < min(footfalls[day], e.state.Recovery.GetMinSaleCount(day)) {
			absent.lostDays.add(day, day)
		}
	}
	kept.Blocks = slices.DeleteFunc(slices.Clone(central.Blocks), func(block *wire.Block) bool {
		return absent.keptDays.contains(cell.Day(block.Day))
	})
	return kept, absent, nil
}

// extendBase returns central as the description of its cells together with the kept days.
func (a absentDays) extendBase(central *wire.Summary) *wire.Summary {
	base := proto.CloneOf(central)
	base.RecordedThrough = max(base.RecordedThrough, a.recordedThrough)
	base.PostedLate = privacy.AddPostedRanges(base.PostedLate, a.postedRanges)
	for _, days := range a.keptDays { // The later refunds of their sales may be in neither state.
		base.Caveats = append(base.Caveats,
			&wire.Caveat{First: int32(days.First), Last: int32(days.Last), Kind: wire.Caveat_UNVERIFIED})
	}
	return base
}
