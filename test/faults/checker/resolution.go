package checker

import (
	"context"
	"fmt"
	"net/http"
	"time"
)

// resolveGaps ends the gaps through lastDay as "Restore" in docs/gateway.md says, and requires that none remains.
func (t *till) resolveGaps(ctx context.Context, lastDay int) error {
	resolve := t.sendControlTotals
	if t.store.clearsGaps() {
		resolve = t.clearGaps
	}
	if err := resolve(ctx, lastDay); err != nil {
		return err
	}
	firstGapDay, gaps, err := t.findFirstGapDay(ctx, lastDay)
	if err == nil && firstGapDay <= lastDay {
		t.addViolation(checkGaps, "has the gaps %+v at version %d, after a replay and their resolution through %s",
			gaps, t.gateway.version, date(lastDay))
	}
	return err
}

// resolveOldGaps precedes a scenario. A late sale makes a day differ from its earlier control totals, and a new disk
// cannot verify such a day unless the replay reaches it. A central restore can postpone scenarios for longer than that.
func (t *till) resolveOldGaps(ctx context.Context) error {
	if t.store.clearsGaps() {
		return nil
	}
	day, _ := getStepHour(t.getStep())
	return t.sendControlTotals(ctx, day-verifiedReplayDayCount/2)
}

// findFirstGapDay returns lastDay+1 unless the gateway lists an earlier gap that is not cleared.
func (t *till) findFirstGapDay(ctx context.Context, lastDay int) (day int, gaps []gap, err error) {
	var status gatewayStatus
	_, err = t.gateway.retryRequest(ctx, http.MethodGet, "/v1/status", nil, &status)
	day = lastDay + 1
	for _, listed := range status.Gaps {
		if !isCleared(listed.Reason) {
			day, gaps = min(day, int(listed.From)), append(gaps, listed)
		}
	}
	return day, gaps, err
}

// clearGaps includes the day after lastDay, on which the replay arrived.
func (t *till) clearGaps(ctx context.Context, lastDay int) error {
	t.Resolutions = append(t.Resolutions, resolution{firstDay - 1, lastDay + 1, true, time.Now()})
	path := fmt.Sprintf("/v1/gaps?from=%s&to=%s", date(firstDay-1), date(lastDay+1))
	return t.requestVersion(ctx, t.gateway, http.MethodDelete, path, nil)
}

// sendControlTotals closes the days from the first gap through lastDay with the totals of the tills' record.
func (t *till) sendControlTotals(ctx context.Context, lastDay int) error {
	firstGapDay, gaps, err := t.findFirstGapDay(ctx, lastDay)
	if err != nil || firstGapDay > lastDay {
		return err
	}
	startDay, totals := t.findFirstLinkedDay(firstGapDay), map[int]measures{}
	t.session.faultLog.Println("control totals", t.store.ID, date(startDay), "to", date(lastDay), "for", gaps)
	for _, entry := range t.effects {
		day, _ := t.store.getDayHour(entry.Time)
		sum := totals[day]
		sum.add(entry.sumTotals())
		totals[day] = sum
	}
	for day := startDay; day <= lastDay; day++ {
		body := fmt.Appendf(nil, `{"sales_cents":%d,"refund_cents":%d,"footfall":%d}`,
			totals[day].SalesCents, totals[day].RefundCents, totals[day].Footfall)
		if err := t.closeDay(ctx, day, body); err != nil {
			return err
		}
		t.session.report.addEvents("control_totals", 1)
	}
	return nil
}

func (t *till) closeDay(ctx context.Context, day int, controlTotals []byte) error {
	t.Resolutions = append(t.Resolutions, resolution{day, day, false, time.Now()})
	var reply struct {
		Version     uint64
		Differences map[string]int64
	}
	path := "/v1/days/" + formatDay(day) + "/close"
	if _, err := t.gateway.retryRequest(ctx, http.MethodPost, path, controlTotals, &reply); err != nil {
		return err
	}
	if len(reply.Differences) > 0 {
		t.session.faultLog.Println("control total mismatch", t.store.ID, date(day), reply.Differences)
	}
	t.recordVersion(t.gateway, reply.Version)
	return nil
}

// findFirstLinkedDay returns the first of the days that late postings link to day. They are verified only together.
func (t *till) findFirstLinkedDay(day int) int {
	summary := t.session.network.capture.getLatestSummary(t.store.ID)
	for isCrossed(summary, day-1) {
		day--
	}
	return max(day, firstDay)
}
