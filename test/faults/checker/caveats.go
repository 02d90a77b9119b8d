package checker

import (
	"maps"
	"slices"

	"github.com/storesum/storesum/internal/wire"
)

// checkCaveats requires a cause in the tills' record for a caveat, because checkStatus accepts a caveat as a cause.
func (m *storeModel) checkCaveats() {
	for _, version := range slices.Sorted(maps.Keys(m.states)) {
		for _, caveat := range m.states[version].summary.GetCaveats() {
			if !m.hasCaveatCause(caveat) {
				m.addViolation(checkCoverage, "version %d has the caveat {%v} without a cause", version, caveat)
				return
			}
		}
	}
}

func (m *storeModel) hasCaveatCause(caveat *wire.Caveat) bool {
	switch caveat.GetKind() {
	case wire.Caveat_UNLINKED_RETURNS:
		return m.store.isUnreliable()
	case wire.Caveat_NEGATIVE_REFUND, wire.Caveat_NEGATIVE_REFUND_PAID:
		return true // Any store's voids and early returns can reverse a refund.
	case wire.Caveat_OUTDATED_CATALOG:
		return true // checkStatus does not accept it.
	default: // A line that is posted late counts on a later day.
		return m.hasNegativeLineThrough(int(caveat.GetFirst()))
	}
}

func (m *storeModel) hasNegativeLineThrough(lastDay int) bool {
	isNegative := func(line transactionLine) bool { return line.AmountCents < 0 }
	for _, sent := range m.Batches {
		for _, entry := range sent.Transactions {
			if day, _ := m.store.getDayHour(entry.Time); day <= lastDay && slices.ContainsFunc(entry.Lines, isNegative) {
				return true
			}
		}
	}
	return false
}
