package gateway

// The tills state totals, and an import with --trust-files only asserts its own sums.

import (
	"cmp"

	"github.com/storesum/storesum/internal/cell"
)

// fillFrom returns c with the fields of other that it lacks.
func (c ControlTotals) fillFrom(other ControlTotals) ControlTotals {
	return ControlTotals{cmp.Or(c.SalesCents, other.SalesCents), cmp.Or(c.RefundCents, other.RefundCents),
		cmp.Or(c.Footfall, other.Footfall), cmp.Or(c.TransactionCount, other.TransactionCount),
		cmp.Or(c.Units, other.Units)}
}

// omitFields returns c without the fields that other has.
func (c ControlTotals) omitFields(other ControlTotals) ControlTotals {
	omit := func(own, omitted *int64) *int64 {
		if omitted != nil {
			return nil
		}
		return own
	}
	return ControlTotals{omit(c.SalesCents, other.SalesCents), omit(c.RefundCents, other.RefundCents),
		omit(c.Footfall, other.Footfall), omit(c.TransactionCount, other.TransactionCount), omit(c.Units, other.Units)}
}

// mergeTotals returns the totals of day after sent, and which of them are asserted. Asserted totals only add to stated
// ones, and stated ones end every assertion. Whole totals also withdraw the units, which a report may count otherwise.
func (e *engine) mergeTotals(day cell.Day, sent ControlTotals, isAsserted bool) (totals, asserted ControlTotals) {
	earlier := e.state.ControlTotals[day]
	stated := earlier.omitFields(e.state.AssertedTotals[day])
	switch {
	case sent == ControlTotals{}:
		return earlier, e.state.AssertedTotals[day]
	case isAsserted:
		return stated.fillFrom(sent), sent.omitFields(stated)
	case sent.canVerify():
		stated.Units = nil
	}
	return sent.fillFrom(stated), ControlTotals{}
}

func (s *importState) setAssertedTotals(day cell.Day, asserted ControlTotals) {
	if asserted == (ControlTotals{}) {
		delete(s.AssertedTotals, day)
		return
	} else if s.AssertedTotals == nil {
		s.AssertedTotals = map[cell.Day]ControlTotals{}
	}
	s.AssertedTotals[day] = asserted
}

// extendRecordingByZeros extends the recording over the days that directly precede it, and whose totals say that they
// had no trade. The first recorded day must be whole.
func (e *engine) extendRecordingByZeros() {
	isVerified := func(day cell.Day) bool {
		return e.state.ControlTotals[day].canVerify() && e.state.Recovery.IsProven(day) &&
			e.findControlDifferences(day, 0) == nil
	}
	since := minNonzero(e.builder.recordingSince, e.state.EarliestTime)
	if since == 0 {
		return
	}
	day := e.getDay(since)
	if start, _ := e.store.Calendar.GetDayBounds(day); start.Unix() != since && !isVerified(day) {
		return
	}
	for ; isVerified(day - 1); day-- {
		e.extendRecordingToDay(day - 1)
	}
}
