package sums

import (
	"iter"
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
)

// datedCorrection is a correction with the later day of its pair.
type datedCorrection struct {
	correction
	laterDay cell.Day
}

// listNewCorrections yields the corrections of each of days that s has and old lacks. days are before the preparedEnd
// of both, which have the same preparation, and so the same bases there.
func (s *Snapshot) listNewCorrections(old *Snapshot, days cell.DayRange) iter.Seq2[cell.Day, []correction] {
	return func(yield func(cell.Day, []correction) bool) {
		oldPeriods := old.listPeriods(days)
		for position, p := range s.listPeriods(days) {
			before := oldPeriods[position]
			if p == before {
				continue
			}
			for changed := p.changedDays & p.selectDays(days); changed != 0; changed &= changed - 1 {
				index := changed.getFirst()
				corrections := p.days[index].corrections[len(before.days[index].corrections):]
				if len(corrections) > 0 && !yield(p.first+cell.Day(index), corrections) {
					return
				}
			}
		}
	}
}

// advanceLeftOutCorrections sets s.leftOutCorrections from those of its predecessor, to whose arrays it may append.
func (s *Snapshot) advanceLeftOutCorrections(old *Snapshot) {
	s.leftOutCorrections = nil
	if s.preparedEnd == 0 {
		return
	}
	if old.prepared != s.prepared || old.preparedEnd < s.preparedEnd {
		old = &s.prepared.origin
	}
	s.leftOutCorrections = growCopy(old.leftOutCorrections, len(s.prepared.sources))
	for day, corrections := range s.listNewCorrections(old, cell.DayRange{Last: s.preparedEnd - 1}) {
		for index, source := range s.prepared.sources {
			if source == nil || source.Kind != Missing && source.Kind != Unpaired || len(source.bounds) == 0 {
				continue
			}
			laterDay := day + source.getShift()
			if laterDay < source.bounds[0] || laterDay >= source.bounds[len(source.bounds)-1] {
				continue
			}
			for _, c := range corrections {
				if source.Comparison.getKind(laterDay, int(c.store), int(c.slot)) == source.Kind {
					s.leftOutCorrections[index] = append(s.leftOutCorrections[index], datedCorrection{c, laterDay})
				}
			}
		}
	}
}

// getKind returns Missing or Unpaired for a cell of that kind, and otherwise Everything.
func (c *Comparison) getKind(laterDay cell.Day, store, slot int) Kind {
	isKnown := func(group slotStores) bool { return group.slots.Has(slot) && group.stores.Contains(store) }
	switch {
	case !c.getStores(laterDay, wholeStores).Contains(store) && !slices.ContainsFunc(c.getUnfinished(laterDay), isKnown):
		return Missing
	case !c.getStores(laterDay, PairedHours).Contains(store):
		return Unpaired
	}
	return Everything
}

// hasNewCorrections reports whether source has corrections on days that its running totals lack.
func (s *Snapshot) hasNewCorrections(source *Source, days cell.DayRange) bool {
	if source.Kind != Everything {
		return len(s.leftOutCorrections[s.prepared.findSourceIndex(source)]) > 0
	}
	for range s.listNewCorrections(&s.prepared.origin, days.Shift(-source.getShift())) {
		return true
	}
	return false
}

// addNewCorrections adds the corrections of source on days that its running totals lack.
func (r *Reader) addNewCorrections(source *Source, days cell.DayRange) {
	if shift := source.getShift(); source.Kind == Everything {
		for day, corrections := range r.listNewCorrections(&r.prepared.origin, days.Shift(-shift)) {
			lane := r.getDayLane(day + shift - source.Days.First)
			r.addCorrections(corrections, slotStores{block.AllSlots, r.stores}, lane, source.Sign)
		}
		return
	}
	for _, c := range r.leftOutCorrections[r.prepared.findSourceIndex(source)] {
		if days.Contains(c.laterDay) && r.stores.Contains(int(c.store)) {
			target := r.columns.getTargets().find(&c.correction)
			r.addCorrection(&c.correction, target, r.getDayLane(c.laterDay-source.Days.First), source.Sign)
		}
	}
}

// addCorrections adds those of corrections that are in part.
func (r *Reader) addCorrections(corrections []correction, part slotStores, lane int, sign int64) {
	if len(corrections) == 0 || part.stores.isEmpty() || r.output.set&refundMeasures == 0 {
		return
	}
	if r.axis == BySlot {
		part.slots &^= 1 << block.BreakdownSlot
	}
	targets := r.columns.getTargets()
	for position := range corrections {
		c := &corrections[position]
		if part.stores[c.store/64]>>(c.store%64)&1 != 0 && targets.find(c).isRead && part.slots.Has(int(c.slot)) {
			r.addCorrection(c, targets.find(c), r.getSlotLane(lane, getTableSlot(int(c.slot))), sign)
		}
	}
}

func (r *Reader) addCorrection(c *correction, target *productTarget, lane int, sign int64) {
	firstIndex := r.getFirstIndex(lane, int(c.store))
	cents, units := r.output.Sums[cell.RefundCents], r.output.Sums[cell.RefundUnits]
	for _, index := range &target.indexes {
		if index >= 0 && cents != nil {
			cents[firstIndex+int(index)] += sign * int64(c.refundCents)
		}
		if index >= 0 && units != nil {
			units[firstIndex+int(index)] += sign * int64(c.refundUnits)
		}
	}
}
