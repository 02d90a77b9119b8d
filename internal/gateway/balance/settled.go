package balance

// The cells of a settled day hold every line that the lanes replay for it. A log that differs from them has judged or
// linked some line in another way than the lost gateway, and no sum shows which is right.

import (
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
)

// compareSettledGroups makes each settled group whose log differs from its cells unproven and flagged. It compares a
// group once, when the log first determines it, since a later arrival is new to the cells.
func (r *reconciliation) compareSettledGroups() {
	isExempt := func(day cell.Day) bool {
		facts := r.getFacts(day)
		return !facts.IsSettled || facts.HasTotals
	}
	for _, g := range r.Groups {
		if g.IsCompared || slices.ContainsFunc(g.Days, isExempt) || !r.isKnown(g) {
			continue
		}
		g.IsCompared, r.hasChanged = true, true
		if !g.reproducesCells() {
			g.refuteLog()
		}
	}
}

func (g *group) refuteLog() {
	g.IsRefuted, g.UnprovenDays = true, slices.Clone(g.Days)
	g.setFlag()
}

// addRebookings returns sum, which has the effects of the log, with the bookings of the balance.
func (g *group) addRebookings(sum Amounts) Amounts {
	for _, void := range g.PromptVoids {
		if void.IsRebooked {
			sum = sum.Add(void.getRebooking())
		}
	}
	return sum
}

// reproducesCells reports whether the effects of the log equal the adopted cells, apart from the void of a return. That
// alone can change a day whose raw data is deleted.
func (g *group) reproducesCells() bool {
	excess := g.addRebookings(g.Excess)
	if g.HasReversal {
		excess.Refunds = basket.Amount{}
	}
	return excess == Amounts{}
}

// ListRefutedDays returns the days whose replay differs from their cells, and the days whose refunds would move
// to or from those. Only control totals may prove them to a successor.
func (l *Ledger) ListRefutedDays() (days []cell.Day) {
	for _, g := range l.Groups {
		if g.IsRefuted {
			days = append(days, g.Days...)
		}
	}
	return days
}
