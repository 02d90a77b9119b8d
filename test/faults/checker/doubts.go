package checker

// The checks of the doubts profile, whose inputs are in doubt_inputs.go.

import (
	"slices"
	"time"
)

// doubt is an input after which the paired store cannot know that Day is whole.
type doubt struct {
	Kind string
	Day  int
	// Day must be flagged in each version from RequiredVersion on that has released through RequiredThrough.
	RequiredVersion uint64
	RequiredThrough time.Time
	// ResolvedAt precedes the first request with evidence for Day, or with its clearing. It is zero until then.
	ResolvedAt time.Time

	resolutionDay int           // The operator leaves the doubt open until this day.
	rejectedID    string        // Empty unless a line was rejected.
	statedDay     int           // The date of that line.
	imported      []transaction // Empty unless Kind is inputImport.
}

func (d *doubt) isOpenIn(state *storeState) bool {
	return state.getVersion() >= d.RequiredVersion && !state.getReleasedThrough().Before(d.RequiredThrough) &&
		(d.ResolvedAt.IsZero() || state.firstSeenAt.Before(d.ResolvedAt))
}

// checkDoubts requires a gap for each open doubt. For an import, an unverified day is enough.
func (m *storeModel) checkDoubts(states []*storeState) {
	for _, open := range m.Doubts {
		for _, state := range states {
			if !open.isOpenIn(state) {
				continue
			}
			m.report.addEvents("required_doubts", 1)
			if day, _ := m.store.getDayHour(state.getReleasedThrough()); day > open.Day+correctionWindowDays+1 {
				m.report.addEvents("required_doubts_past_the_window", 1)
			}
			hasGap := containsDay(state.summary.GetGaps(), open.Day)
			if !hasGap && (open.Kind != inputImport || !state.isUnverified(open.Day)) {
				m.addViolation(checkDoubts, "version %d lacks the flag of the %s input of %s, without evidence or a clearing",
					state.getVersion(), open.Kind, date(open.Day))
				break
			}
		}
	}
}

// checkDecreases requires that no day's sales or refunds paid fall, except by its voided transactions and negative
// lines. A return that precedes its sale leaves its day when that sale arrives, and waits for a release. So refunds are
// compared only between versions that have closed the day.
func (m *storeModel) checkDecreases(states []*storeState) {
	allowances, lastClosedStates := m.sumDecreaseAllowances(), map[int]*storeState{}
	previous := m.states[0]
	for _, state := range states {
		for day := range previous.days {
			before, after := previous.sumByReturnDate(day), state.sumByReturnDate(day)
			before.RefundCents, before.RefundUnits = after.RefundCents, after.RefundUnits
			if earlier := lastClosedStates[day]; earlier != nil && m.hasClosed(state, day) {
				paid := earlier.sumView(day, viewRefundsPaid)
				before.RefundCents, before.RefundUnits = paid.RefundCents, paid.RefundUnits
			}
			if before == after {
				continue
			}
			// A correction of the days that late postings link can be booked on any of them.
			limit, linked := after, findLinkedDays(state.summary, day)
			for other := int(linked.From); other <= int(linked.To); other++ {
				limit.add(allowances[other])
			}
			m.report.addEvents("compared_day_changes", 1)
			if before.exceeds(limit) {
				m.addViolation(checkDecreases, "version %d lowers %s from %+v to %+v, by more than its voids and negative lines",
					state.getVersion(), date(day), before, after)
			}
		}
		for day := range state.days {
			if m.hasClosed(state, day) {
				lastClosedStates[day] = state
			}
		}
		previous = state
	}
}

// sumDecreaseAllowances returns, by day, the most by which voids and negative lines can lower it.
func (m *storeModel) sumDecreaseAllowances() map[int]measures {
	allowances := map[int]measures{}
	for _, sent := range m.Batches {
		for _, entry := range sent.Transactions {
			day, _ := m.store.getDayHour(entry.Time)
			sum := allowances[day]
			// A paired store voids a transaction only in its own batch. The void can have counted as a refund.
			if slices.ContainsFunc(sent.Transactions, func(void transaction) bool {
				return void.isVoid() && void.OriginalID == entry.ID
			}) {
				voided := entry.sumTotals()
				sum.add(voided)
				sum.add(measures{RefundCents: voided.SalesCents, RefundUnits: voided.Units})
			}
			for _, line := range entry.Lines {
				sum.SalesCents -= min(0, line.AmountCents)
			}
			allowances[day] = sum
		}
	}
	return allowances
}
