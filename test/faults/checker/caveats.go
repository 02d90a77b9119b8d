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
			if !m.hasCaveatCause(m.states[version], caveat) {
				m.addViolation(checkCoverage, "version %d has the caveat {%v} without a cause", version, caveat)
				return
			}
		}
	}
}

func (m *storeModel) hasCaveatCause(state *storeState, caveat *wire.Caveat) bool {
	switch caveat.GetKind() {
	case wire.Caveat_UNLINKED_RETURNS, wire.Caveat_LOST_RETURNS:
		return false // Only earlier releases write these.
	case wire.Caveat_UNVERIFIED:
		return m.hasCauses(state, caveat,
			causeFirstDay, causeDowntime, causeLostRefunds, causeLostVoids, causeRejection, causeReplay, causeDifferingRefunds)
	case wire.Caveat_UNALLOCATED_REPLAY:
		return m.hasCauses(state, caveat, causeLostSales)
	case wire.Caveat_NEGATIVE_REFUND, wire.Caveat_NEGATIVE_REFUND_PAID:
		// Only the doubts profile checks these, so that the other profiles' seeds keep their verdicts.
		return m.store.isUnreliable() || !slices.ContainsFunc(m.catalog.Stores, (*catalogStore).hasDoubts) ||
			m.mayBookNegativeRefund(state, caveat.GetKind(), int(caveat.GetFirst())) &&
				m.mayBookNegativeRefund(state, caveat.GetKind(), int(caveat.GetLast()))
	case wire.Caveat_OUTDATED_CATALOG:
		return true // checkStatus does not accept it.
	default:
		hasCause := func(day int32) bool {
			return m.mayBookNegativeLine(state, int(day)) || m.hasNegativeWeeklyRest(state, caveat, int(day))
		}
		return m.store.isUnreliable() || hasCause(caveat.GetFirst()) && hasCause(caveat.GetLast())
	}
}

// hasNegativeWeeklyRest reports whether caveat describes a weekly rest of department on firstDay to which state, or an
// earlier version, has added a negative sale line. The line itself may be of any day of that week.
func (m *storeModel) hasNegativeWeeklyRest(state *storeState, caveat *wire.Caveat, firstDay int) bool {
	version, exists := m.firstNegativeVersions[cellKey{firstDay, viewWeeklyIn, slotWholeDays, int(caveat.GetProduct())}]
	return exists && version <= state.getVersion() && caveat.GetKind() == wire.Caveat_NEGATIVE_DAILY_CATEGORY
}

// mayBookNegativeLine reports whether day has a negative sale line or a late posting in state.
func (m *storeModel) mayBookNegativeLine(state *storeState, day int) bool {
	isNegative := func(group *lineGroup) bool { return group.negativeCents < 0 }
	return state.isPostedLate(day) || slices.ContainsFunc(m.groupsByDay[day], isNegative)
}

// mayBookNegativeRefund reports whether day can have a caveat of kind in state. A refund that leaves as one total gets
// one if its sale's day has negative sales, whatever its own lines are. A void or return that precedes its sale first
// counts as unlinked, and is then reversed.
func (m *storeModel) mayBookNegativeRefund(state *storeState, kind wire.Caveat_Kind, day int) bool {
	for _, groups := range m.groupsByDay {
		for _, group := range groups {
			if !group.isTotal || group.sale == nil || !m.mayBookNegativeLine(state, group.sale.day) {
				continue
			}
			if kind == wire.Caveat_NEGATIVE_REFUND && group.sale.day == day ||
				kind == wire.Caveat_NEGATIVE_REFUND_PAID && group.day == day {
				return true
			}
		}
	}
	return state.isPostedLate(day) || slices.ContainsFunc(m.Batches, func(sent *batch) bool {
		batchDay, _ := m.store.getDayHour(sent.GatewayClock)
		return batchDay == day && hasRefundBeforeItsSale(sent.Transactions)
	})
}

func hasRefundBeforeItsSale(sent []transaction) bool {
	namedIDs := map[string]bool{}
	return slices.ContainsFunc(sent, func(entry transaction) bool {
		namedIDs[entry.OriginalID] = namedIDs[entry.OriginalID] || entry.Lines != nil
		return namedIDs[entry.ID]
	})
}
