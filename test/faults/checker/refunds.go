package checker

// checkRefundsBySaleDate compares the refunds of each day that an unreliable store does not flag with the tills'. At a
// reliable store, checkReleases finds the cell of each refund.
func (m *storeModel) checkRefundsBySaleDate(states []*storeState) {
	refundsBySaleDay := map[int]lineSet{}
	for _, groups := range m.groupsByDay {
		for _, group := range groups {
			if group.sale != nil {
				refundsBySaleDay[group.sale.day] = append(refundsBySaleDay[group.sale.day], group)
			} else if group.isRefund {
				refundsBySaleDay[group.day] = append(refundsBySaleDay[group.day], group)
			}
		}
	}
	for day, refunds := range refundsBySaleDay {
		for _, state := range states {
			if state.isUnverified(day) || !m.hasClosed(state, day) || containsDay(state.summary.GetGaps(), day) {
				continue
			}
			m.report.addEvents("compared_refund_days", 1)
			required, sent := m.sumRefunds(state, refunds)
			if released := state.sumView(day, viewPartition).RefundCents; released < required || released > sent {
				m.addViolation(checkUnverified, "version %d has refund_cents %d by sale date on %s, expected %d to %d",
					state.getVersion(), released, date(day), required, sent)
				break
			}
		}
	}
}

// hasClosed reports whether state has released all of day, on that day.
func (m *storeModel) hasClosed(state *storeState, day int) bool {
	return !state.isWithholding(day) && !state.isPostedLate(day) &&
		!state.getReleasedThrough().Before(m.store.getTime(day+1, 0, 0))
}

// sumRefunds requires the refunds that preceded a loss which state knows of, once their own days have closed.
func (m *storeModel) sumRefunds(state *storeState, refunds lineSet) (requiredCents, sentCents int64) {
	for _, refund := range refunds {
		if refund.batch.SentAt.Before(state.firstSeenAt) {
			sentCents += refund.totals.RefundCents
		}
		if refund.batch.precedesKnownLoss(state) && m.hasClosed(state, refund.day) {
			requiredCents += refund.totals.RefundCents
		}
	}
	return requiredCents, sentCents
}
