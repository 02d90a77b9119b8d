package checker

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/wire"
)

// findUnallocated returns ofRange, or if that is zero, the unallocated sums of a compared side that has any.
func findUnallocated(chain *catalog, source *answer, states map[*catalogStore]*storeState, ofRange measures) measures {
	unallocated := ofRange
	for _, offset := range source.Query.listOffsets() {
		sides, _ := computeSides(chain, source, states, offset, (*storeState).getCells)
		for _, side := range sides {
			unallocated = cmp.Or(unallocated, side.unallocated)
		}
	}
	return unallocated
}

// isFinerThanDays reports whether q filters or groups by product or hour.
func (q *query) isFinerThanDays() bool {
	return q.Filter.hasProducts() || q.Filter.HourOfDay != nil ||
		q.hasDimension("department", "category", "hour", "hour_of_day", "utc_hour")
}

// readsCaveat reports whether q reads a day with a caveat that can make its total inexact.
func readsCaveat(q *query, states map[*catalogStore]*storeState) bool {
	isSplit, isByReturnDate := q.Filter.hasProducts() || q.Filter.HourOfDay != nil, q.RefundBasis == "return_date"
	isRelevant := map[wire.Caveat_Kind]bool{
		wire.Caveat_UNALLOCATED_REPLAY:       q.isFinerThanDays(),
		wire.Caveat_UNVERIFIED:               true,
		wire.Caveat_NEGATIVE_REFUND:          isSplit && !isByReturnDate,
		wire.Caveat_NEGATIVE_REFUND_PAID:     isSplit && isByReturnDate,
		wire.Caveat_NEGATIVE_HOURLY_CATEGORY: isSplit,
		wire.Caveat_NEGATIVE_DAILY_CATEGORY:  q.Filter.hasProducts(),
		wire.Caveat_NEGATIVE_HOUR:            q.Filter.HourOfDay != nil,
	}
	for _, state := range states {
		for _, caveat := range state.summary.GetCaveats() {
			for _, offset := range append(q.listOffsets(), 0) {
				if isRelevant[caveat.Kind] &&
					int(caveat.First) <= int(q.To)-offset && int(q.From)-offset <= int(caveat.Last) {
					return true
				}
			}
		}
	}
	return false
}

// checkStatus compares status and is_exact with the causes that the answer lists, as docs/concepts/coverage.md defines
// them.
func checkStatus(source *answer, unallocated measures, hasCaveat bool) error {
	listed := source.Coverage
	hasClearedGap := slices.ContainsFunc(listed.Gaps, func(next gap) bool { return isCleared(next.Reason) })
	hasCause := !listed.HasEnded || len(listed.Behind)+len(listed.Withholding)+len(listed.Unavailable) > 0 ||
		slices.ContainsFunc(listed.Gaps, func(next gap) bool { return !isCleared(next.Reason) })
	switch {
	case !source.isComplete() && !hasCause:
		return errors.New("the status is partial without a cause")
	case source.isComplete() && (!listed.HasEnded || hasCause && !source.IsBatched):
		return errors.New("the status is complete despite the coverage")
	case source.IsExact && (!source.isComplete() || unallocated != measures{}):
		return fmt.Errorf("is_exact is set with unallocated %+v", unallocated)
	case !source.IsExact && source.isComplete() && unallocated == measures{} && len(listed.PostedLate) == 0 &&
		!hasClearedGap && !hasCaveat:
		return errors.New("is_exact is false without a cause")
	}
	return nil
}

// listReasons returns the reasons of the gaps that the answer lists for a store-day.
func (a *answer) listReasons(storeID string, day int) (reasons []string) {
	for _, listed := range a.Coverage.Gaps {
		if listed.Store == storeID && listed.containsDay(day) {
			reasons = append(reasons, listed.Reason)
		}
	}
	return reasons
}

// listsGap ignores cleared gaps: the tills replay before they clear, so such a day must lack nothing.
func (a *answer) listsGap(storeID string, day int) bool {
	return !a.isComplete() && hasUnclearedReason(a.listReasons(storeID, day))
}

// checkListing returns an error unless the answer's coverage lists the store as the summary of state requires.
func (m *storeModel) checkListing(source *answer, state *storeState) error {
	id, listed := m.store.ID, source.Coverage
	var isWithholding, isPostedLate bool
	for _, offset := range append(source.Query.listOffsets(), 0) {
		first, last := int(source.Query.From)-offset, int(source.Query.To)-offset
		isCut := isCrossed(state.summary, first-1) || isCrossed(state.summary, last)
		for day := first; day <= last; day++ {
			isWithholding = isWithholding || state.isWithholding(day)
			isPostedLate = isPostedLate || state.isPostedLate(day)
			// A posting that passes over the whole range marks none of its days, and changes none of its totals.
			if source.IsExact && isCut && state.isPostedLate(day) {
				return errors.New("has a sale that is posted across an end of an exact range")
			}
			if err := m.checkGapListing(source, state, day, offset > 0); err != nil {
				return fmt.Errorf("on %s %w", formatDay(day), err)
			}
		}
	}
	hasEnded := source.Query.To < m.store.Opened ||
		!state.getReleasedThrough().Before(m.store.getTime(int(source.Query.To)+1, 0, 0))
	switch {
	case isWithholding && (source.isComplete() || !slices.Contains(listed.Withholding, id)):
		return fmt.Errorf("is withholding %v", state.summary.GetWithholding())
	case isPostedLate && !slices.Contains(listed.PostedLate, id):
		return errors.New("is missing from posted_late")
	case !source.IsBatched && !isPostedLate && slices.Contains(listed.PostedLate, id):
		return errors.New("is wrongly in posted_late")
	case !source.IsBatched && !isWithholding && hasEnded && slices.Contains(listed.Withholding, id):
		return errors.New("is wrongly in withholding")
	}
	return cmp.Or(m.checkUnverifiedListing(source, state), m.checkBehind(source, state.getReleasedThrough(), hasEnded))
}

// checkGapListing requires that the answer lists exactly the gaps of state on day, and has their status.
func (m *storeModel) checkGapListing(source *answer, state *storeState, day int, isEarlierRange bool) error {
	expected, listed := listSummaryReasons(state.summary, day), source.listReasons(m.store.ID, day)
	since := state.summary.GetRecordingSince()
	recordingDay, _ := m.store.getDayHour(time.Unix(since, 0))
	isBeforeRecording := day >= int(m.store.Opened) && (since == 0 || day < recordingDay)
	if isBeforeRecording && since != 0 && !isEarlierRange && !m.store.hasClosure(day) {
		expected = append(expected, reasonBeforeRecording)
	}
	for _, reason := range expected {
		if !slices.Contains(listed, reason) || source.IsExact || source.isComplete() && !isCleared(reason) {
			return fmt.Errorf("has a %s gap, which the list, status or is_exact ignores", reason)
		}
	}
	for _, reason := range listed {
		// The aggregators list a fenced gateway's dates before a version has them.
		isAllowed := reason == reasonBeforeRecording && isBeforeRecording ||
			reason == reasonSecondGateway && m.store.isUnreliable()
		if !isAllowed && !slices.Contains(expected, reason) {
			return fmt.Errorf("has no %s gap", reason)
		}
	}
	return nil
}

// checkBehind holds whatever the aggregator's clock is. hasEnded says that the store has released the whole range.
func (m *storeModel) checkBehind(source *answer, releasedThrough time.Time, hasEnded bool) error {
	listed := source.Coverage
	isBehind, since := slices.Contains(listed.Behind, m.store.ID), listed.BehindSince[m.store.ID]
	firstHourEnd := m.store.getTime(int(max(source.Query.From, m.store.Opened)), 1, 0)
	lacksClosedHour := !listed.Through.Before(firstHourEnd) && listed.Through.Sub(releasedThrough) >= time.Hour
	switch {
	case !hasEnded && (source.isComplete() || !isBehind && (listed.HasEnded || lacksClosedHour)):
		return fmt.Errorf("has released only through %v", releasedThrough)
	case since != nil && (!since.Equal(releasedThrough) || hasEnded && !source.IsBatched):
		return fmt.Errorf("is behind since %v, but has released through %v", since, releasedThrough)
	}
	return nil
}

// isRequired reports whether an answer with state must count the group or list its day.
func (g *lineGroup) isRequired(source *answer, state *storeState) bool {
	return !g.hourEnd.After(state.getReleasedThrough()) && source.Start.After(g.batch.RequiredAt) &&
		state.getVersion() >= g.batch.RequiredVersion &&
		(!g.isLate() || state.getVersion() >= g.batch.LateRequiredVersion ||
			g.batch.precedesKnownLoss(state) && !state.isUnverified(g.day))
}

// dayBounds compares released totals with the tills'. Refunds are by the day paid. Of the lines that were sent but are
// not required, the negative ones are in required, and the positive ones in sent.
type dayBounds struct{ required, released, sent measures }

// computeBounds requires no line of a day that isFlagged.
func (m *storeModel) computeBounds(source *answer, state *storeState, day int, isFlagged bool) (bounds dayBounds) {
	bounds.released, bounds.sent = state.sumByReturnDate(day), m.sumSent(day, state)
	for _, group := range m.groupsByDay[day] {
		isSent := group.batch.SentAt.Before(state.firstSeenAt)
		if !isFlagged && group.isRequired(source, state) {
			bounds.required.add(group.totals)
			if isSent {
				bounds.sent.SalesCents += group.negativeCents
			}
		} else if isSent {
			bounds.required.SalesCents += group.negativeCents
		}
	}
	if source.Query.RefundBasis != "return_date" || state.getReleasedThrough().Before(m.store.getTime(day+1, 0, 0)) {
		bounds.required.RefundCents, bounds.required.RefundUnits = 0, 0 // Refunds paid are exact only at the close.
	}
	return bounds
}

// checkDayTotals compares each day that the answer does not flag, and the whole range of an exact answer, with the raw
// transactions. checkListing has shown that the answer passes on the flags of state.
func (m *storeModel) checkDayTotals(source *answer, state *storeState) {
	var rangeBounds dayBounds
	comparedCount := 0
	for day := int(source.Query.From); day <= int(source.Query.To); day++ {
		bounds := m.computeBounds(source, state, day, false)
		rangeBounds.required.add(bounds.required)
		rangeBounds.released.add(bounds.released)
		rangeBounds.sent.add(bounds.sent)
		if state.isPostedLate(day) {
			continue
		}
		if state.isWithholding(day) || source.listsGap(m.store.ID, day) || m.awaitsFirstDelivery(source, state, day) {
			bounds = m.computeBounds(source, state, day, true)
		} else {
			comparedCount++
		}
		m.checkBounds(source, date(day), bounds)
	}
	m.report.addEvents("compared_store_days", comparedCount)
	if source.IsExact {
		m.checkBounds(source, "the exact range", rangeBounds)
	}
}

// awaitsFirstDelivery reports whether day is the open day of a paired store whose gateways have recorded nothing, in a
// partial answer. Only the relays have its sales, and the day becomes a gap before the recording when it ends.
func (m *storeModel) awaitsFirstDelivery(source *answer, state *storeState, day int) bool {
	openDay, _ := m.store.getDayHour(state.getReleasedThrough())
	return m.store.isPaired() && state.summary.GetRecordingSince() == 0 && day == openDay && !source.isComplete()
}

func (m *storeModel) checkBounds(source *answer, days any, bounds dayBounds) {
	if bounds.required.exceeds(bounds.released) {
		m.addViolation(checkMissingSales, "%v has %+v, expected at least %+v, in %v",
			days, bounds.released, bounds.required, source)
	}
	if bounds.released.exceeds(bounds.sent) {
		m.addViolation(checkExactlyOnce, "%v has %+v, expected at most %+v, in %v",
			days, bounds.released, bounds.sent, source)
	}
}
