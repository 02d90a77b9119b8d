package checker

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"
)

// resolveDays follows docs/operators/recover-store.md, and requires that no gap remains through lastDay. No
// unverified day may remain either, except at the store that clears its gaps, whose replays are partial.
func (t *till) resolveDays(ctx context.Context, firstReplayedDay, lastDay int) (err error) {
	if t.store.clearsGaps() {
		err = errors.Join(t.clearGaps(ctx, lastDay), t.sendControlTotals(ctx, firstReplayedDay, lastDay))
	} else {
		err = errors.Join(t.sendControlTotals(ctx, firstReplayedDay, lastDay), t.verifyListedDays(ctx, lastDay))
	}
	if err != nil {
		return err
	}
	status, err := t.gateway.fetchStatus(ctx)
	if t.store.clearsGaps() {
		status.Unverified = nil
	}
	if err == nil && status.findFirstListedDay(lastDay) <= lastDay {
		t.addViolation(checkGaps, "has the status %+v after a replay and the resolution of the days through %s",
			status, date(lastDay))
	}
	return err
}

// resolveOldGaps precedes a scenario. A late sale makes a day differ from its earlier control totals, and a new disk
// cannot verify such a day unless the replay reaches it. A central restore can postpone scenarios for longer than that.
func (t *till) resolveOldGaps(ctx context.Context) error {
	if t.pair != nil {
		return nil
	}
	if t.store.clearsGaps() {
		return nil
	}
	day, _ := getStepHour(t.getStep())
	return t.verifyListedDays(ctx, day-finalDayAge)
}

// findFirstListedDay returns lastDay+1 unless an earlier day is unverified, or has a gap that is not cleared.
func (s *gatewayStatus) findFirstListedDay(lastDay int) int {
	day := lastDay + 1
	for _, listed := range s.Gaps {
		if !isCleared(listed.Reason) {
			day = min(day, int(listed.From))
		}
	}
	for _, listed := range s.Unverified {
		day = min(day, int(listed.From))
	}
	return day
}

func (g *gatewayClient) fetchStatus(ctx context.Context) (status gatewayStatus, err error) {
	_, err = g.retryRequest(ctx, http.MethodGet, "/v1/status", nil, &status)
	return status, err
}

// clearGaps includes the day after lastDay, on which the replay arrived.
func (t *till) clearGaps(ctx context.Context, lastDay int) error {
	t.Resolutions = append(t.Resolutions, resolution{firstDay - 1, lastDay + 1, true, time.Now()})
	path := fmt.Sprintf("/v1/gaps?from=%s&to=%s", date(firstDay-1), date(lastDay+1))
	return t.requestVersion(ctx, t.gateway, http.MethodDelete, path, nil)
}

// verifyListedDays sends control totals from the first gap or unverified day through lastDay.
func (t *till) verifyListedDays(ctx context.Context, lastDay int) error {
	status, err := t.gateway.fetchStatus(ctx)
	startDay := status.findFirstListedDay(lastDay)
	if err != nil || startDay > lastDay {
		return err
	}
	t.session.faultLog.Println(t.store.ID, "has the gaps", status.Gaps, "and the unverified days", status.Unverified)
	return t.sendControlTotals(ctx, t.findFirstLinkedDay(startDay), lastDay)
}

// sendControlTotals closes the days from startDay through lastDay with the totals of the tills' record. An
// unreliable store sends their amounts, their transaction counts, or both.
func (t *till) sendControlTotals(ctx context.Context, startDay, lastDay int) error {
	if startDay > lastDay {
		return nil
	}
	t.session.faultLog.Println("control totals", t.store.ID, date(startDay), "to", date(lastDay))
	totals := t.computeControlTotals(startDay, lastDay)
	for day := startDay; day <= lastDay; day++ {
		if _, err := t.closeDay(ctx, day, totals[day]); err != nil {
			return err
		}
		t.session.report.addEvents("control_totals", 1)
	}
	return nil
}

// computeControlTotals returns the fields of each day from startDay through lastDay.
func (t *till) computeControlTotals(startDay, lastDay int) map[int]map[string]int64 {
	totals, fieldsByDay := map[int]measures{}, map[int]map[string]int64{}
	for _, entry := range t.effects {
		day, _ := t.store.getDayHour(entry.Time)
		sum := totals[day]
		sum.add(entry.sumTotals())
		totals[day] = sum
	}
	counts := map[int]int64{}
	for _, entry := range t.listTransactionsFrom(startDay) {
		day, _ := t.store.getDayHour(entry.Time)
		counts[day]++
	}
	for day := startDay; day <= lastDay; day++ {
		fields := map[string]int64{
			"sales_cents": totals[day].SalesCents, "refund_cents": totals[day].RefundCents, "footfall": totals[day].Footfall,
		}
		// A gateway keeps the last value of each field, so each close of a day has the same fields.
		if form := day % 3; t.store.isUnreliable() && form > 0 {
			if form == 1 {
				clear(fields)
			}
			fields["transaction_count"] = counts[day]
		}
		fieldsByDay[day] = fields
	}
	return fieldsByDay
}

type closeReply struct {
	Version         uint64
	DifferingFields []string         `json:"differing_fields"`
	Differences     map[string]int64 // Nil for a remote caller.
}

// hasDifferingRefunds reports whether refund_cents differs, or transaction_count by more than footfall explains.
func (r closeReply) hasDifferingRefunds() bool {
	return slices.Contains(r.DifferingFields, "refund_cents") || slices.Contains(r.DifferingFields, "transaction_count") &&
		(r.Differences == nil || r.Differences["transaction_count"] != r.Differences["footfall"])
}

func newDifferingRefundsCause(day int, sentAt time.Time) cause {
	days := newDaySpan(day-2*correctionWindowDays, day-1)
	return cause{Kind: causeDifferingRefunds, StartedAt: sentAt, AllowedDays: days}
}

func (t *till) closeDay(ctx context.Context, day int, controlTotals map[string]int64) (hasMismatch bool, err error) {
	sentAt := time.Now()
	t.Resolutions = append(t.Resolutions, resolution{day, day, false, sentAt})
	var reply closeReply
	path := "/v1/days/" + formatDay(day) + "/close"
	body, _ := json.Marshal(controlTotals) // The type always encodes.
	if _, err := t.gateway.retryRequest(ctx, http.MethodPost, path, body, &reply); err != nil {
		return false, err
	}
	if len(reply.Differences) > 0 {
		t.session.faultLog.Println("control total mismatch", t.store.ID, date(day), reply.Differences)
	}
	if reply.hasDifferingRefunds() {
		t.addCause(newDifferingRefundsCause(day, sentAt))
	}
	t.recordVersion(t.gateway, reply.Version)
	return len(reply.Differences) > 0, nil
}

func (t *till) findFirstLinkedDay(day int) int {
	return max(int(findLinkedDays(t.session.network.capture.getLatestSummary(t.store.ID), day).From), firstDay)
}
