package checker

// The operator of the doubts profile imports, closes and clears days at the paired store's active gateway.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"
)

// runAtActiveGateway repeats request until the gateway that served it has an ack of the result.
func (t *till) runAtActiveGateway(ctx context.Context, request func(context.Context) error) error {
	return waitUntil(ctx, func() error {
		if err := t.setPairedClock(ctx, t.gateway.clock); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, progressTimeout/2) // A gateway can step down meanwhile.
		defer cancel()
		if err := request(ctx); err != nil {
			return err
		}
		return t.gateway.waitUntilAcked(ctx, t.gateway.version)
	})
}

// sendDayInputs gives up to two final days an input.
func (t *till) sendDayInputs(ctx context.Context) (err error) {
	today, _ := getStepHour(t.getStep() - 1)
	lastDay := today - finalDayAge
	for count := 0; count < 2 && err == nil && lastDay >= firstDay; count++ {
		err = t.sendDayInput(ctx, lastDay-t.doubtSource.random.IntN(min(2*finalDayAge, lastDay+1-firstDay)))
	}
	return err
}

// sendDayInput imports into day, or closes it with wrong totals.
func (t *till) sendDayInput(ctx context.Context, day int) error {
	source := t.doubtSource
	if earlier := t.findDoubt(day); earlier != nil && !earlier.ResolvedAt.IsZero() {
		return nil
	} else if earlier != nil { // Totals that include a missing sale are no evidence.
		t.session.report.addEvents("wrong_closes_of_doubted_days", 1)
		return t.runAtActiveGateway(ctx, func(ctx context.Context) error { return t.sendWrongTotals(ctx, day) })
	}
	added := &doubt{Kind: inputMismatch, Day: day}
	request := func(ctx context.Context) error { return t.sendWrongTotals(ctx, day) }
	if source.random.IntN(3) > 0 {
		added.Kind, added.imported = inputImport, source.generateSales((day-firstDay)*hoursPerDay, importBasketCount)
		added.imported[0].Type = typeReturn
		t.addConfirmedBatch(added.imported)
		request = func(ctx context.Context) error { return t.sendImport(ctx, added) }
	}
	if err := t.runAtActiveGateway(ctx, request); err != nil {
		return err
	}
	added.RequiredVersion = t.gateway.version
	hasTotals := slices.ContainsFunc(t.Resolutions, func(sent resolution) bool { return sent.From == day })
	if added.imported != nil && hasTotals {
		// The day's earlier totals agree until the import arrives, and the next release compares them again.
		added.RequiredThrough = t.gateway.clock.Truncate(time.Hour).Add(time.Hour)
	}
	t.addDoubt(added)
	return nil
}

func (t *till) sendWrongTotals(ctx context.Context, day int) error {
	fields := t.computeControlTotals(day, day)[day]
	for name := range fields {
		fields[name] += 1000 // More than the voids of a day, which the tills may count in two ways.
	}
	_, err := t.closeDay(ctx, day, fields)
	return err
}

// sendImport sends the requests of storesum import, without its control totals.
func (t *till) sendImport(ctx context.Context, source *doubt) error {
	mark := fmt.Appendf(nil, `{"dates":[%q]}`, date(source.Day))
	if err := t.requestVersion(ctx, t.gateway, http.MethodPost, "/v1/days/unverified", mark); err != nil {
		return err
	}
	rejected, err := t.postHistory(ctx, source.imported)
	// A repeated import can follow the deletion of the day's raw data.
	if slices.ContainsFunc(rejected, func(entry rejection) bool {
		return source.RequiredVersion == 0 || entry.Code != "too_old"
	}) {
		t.addViolation(checkExactlyOnce, "rejected %+v of the import into %s", rejected, date(source.Day))
	}
	return err
}

// runStepsAndResolve resolves the doubts that are due after each maxOperatorDayCount days, and after the last step.
func (t *till) runStepsAndResolve(ctx context.Context, count int) (err error) {
	for ; count > 0 && err == nil; count -= maxOperatorDayCount * hoursPerDay {
		if err := t.runSteps(ctx, min(count, maxOperatorDayCount*hoursPerDay), t.gateway); err != nil {
			return err
		}
		today, _ := getStepHour(t.getStep() - 1)
		err = t.resolveDoubts(ctx, today, today-finalDayAge)
	}
	return err
}

// resolveDoubts resolves the doubts that are due by today, a quarter of them with a clearing. It then sends the
// evidence of each flagged day through lastDay that has no open doubt, since a takeover can discard earlier evidence.
func (t *till) resolveDoubts(ctx context.Context, today, lastDay int) error {
	var rejectedIDs []string
	var clearedDays []int
	for _, due := range t.Doubts {
		if due.ResolvedAt.IsZero() && due.resolutionDay <= today {
			due.ResolvedAt = time.Now()
			if t.doubtSource.random.IntN(4) == 0 && due.imported == nil {
				clearedDays = append(clearedDays, due.Day)
				t.Resolutions = append(t.Resolutions, resolution{due.Day, due.Day, true, due.ResolvedAt})
				t.session.report.addEvents("cleared_doubts", 1)
			}
			t.session.faultLog.Println("resolve", due.Kind, date(due.Day), "cleared:", slices.Contains(clearedDays, due.Day))
		}
		if !due.ResolvedAt.IsZero() && due.rejectedID != "" {
			rejectedIDs = append(rejectedIDs, due.rejectedID)
		}
	}
	return t.runAtActiveGateway(ctx, func(ctx context.Context) (err error) {
		for _, day := range clearedDays {
			err = errors.Join(err, t.clearDay(ctx, day))
		}
		if rejectedIDs != nil {
			body, _ := json.Marshal(map[string][]string{"ids": rejectedIDs}) // The type always encodes.
			err = errors.Join(err, t.requestVersion(ctx, t.gateway, http.MethodPost, "/v1/rejected/resolve", body))
		}
		return errors.Join(err, t.sendEvidence(ctx, lastDay))
	})
}

func (t *till) clearDay(ctx context.Context, day int) error {
	return t.requestVersion(ctx, t.gateway, http.MethodDelete, fmt.Sprintf("/v1/gaps?from=%s&to=%[1]s", date(day)), nil)
}

func (t *till) hasRejection(day int) bool {
	return slices.Contains(t.doubtSource.conflictDays, day) || slices.ContainsFunc(t.Doubts, func(d *doubt) bool {
		return d.rejectedID != "" && (d.Day == day || d.statedDay == day)
	})
}

// mayLackClearedRefund reports whether day has a rejection, as has a cleared day of the correction window after it. A
// gateway that knows only their days must assume that the later one was a refund of a sale of day.
func (t *till) mayLackClearedRefund(day int) bool {
	return t.hasRejection(day) && slices.ContainsFunc(t.Resolutions, func(sent resolution) bool {
		return sent.IsClearing && day < sent.From && sent.From <= day+correctionWindowDays+1 && t.hasRejection(sent.From)
	})
}

// clearRefundedDays follows docs/operators/clear-gap.md for the gaps of rejections that mayLackClearedRefund explains.
func (t *till) clearRefundedDays(ctx context.Context, lastDay int) error {
	status, err := t.gateway.fetchStatus(ctx)
	for day := lastDay; err == nil && day >= status.findFirstListedDay(lastDay); day-- {
		isRejected := func(listed gap) bool { return listed.Reason == reasonRejected && listed.containsDay(day) }
		if slices.ContainsFunc(status.Gaps, isRejected) && t.mayLackClearedRefund(day) {
			t.session.report.addEvents("cleared_days_of_possible_refunds", 1)
			t.Resolutions = append(t.Resolutions, resolution{day, day, true, time.Now()})
			err = t.clearDay(ctx, day)
		}
	}
	return err
}

func (t *till) sendEvidence(ctx context.Context, lastDay int) error {
	status, err := t.gateway.fetchStatus(ctx)
	startDay := status.findFirstListedDay(lastDay)
	t.session.faultLog.Println(t.store.ID, "has the gaps", status.Gaps, "and the unverified days", status.Unverified)
	totals, lastMissingDay := t.computeControlTotals(startDay, lastDay), 0
	today, _ := t.store.getDayHour(t.gateway.clock)
	for day := startDay; day <= lastDay && err == nil; day++ {
		earlier := t.findDoubt(day)
		if status.listsDay(day) && earlier != nil && earlier.imported != nil {
			err = t.sendImport(ctx, earlier) // A new disk accepts it only until it deletes the day's raw data.
		}
		if status.listsDay(day) && (earlier == nil || !earlier.ResolvedAt.IsZero()) {
			hasMismatch, closeErr := t.closeDay(ctx, day, totals[day])
			err = errors.Join(err, closeErr)
			if hasMismatch && day < today-outboxReplayDays {
				lastMissingDay = day
			}
		}
	}
	if err != nil || lastMissingDay == 0 {
		return err
	}
	return t.replayJournals(ctx, lastMissingDay)
}

// replayJournals follows docs/operators/recover-store.md for the days through lastDay, which no outbox replays. After a
// takeover, the active gateway lacks their transactions, so their right totals differ until this replay.
func (t *till) replayJournals(ctx context.Context, lastDay int) error {
	t.session.faultLog.Println("replay", t.store.ID, "through", date(lastDay))
	t.session.report.addEvents("replays_before_the_outboxes", 1)
	sent := slices.DeleteFunc(t.listTransactionsFrom(firstDay), func(entry transaction) bool {
		day, _ := t.store.getDayHour(entry.Time)
		return day > lastDay
	})
	rejected, err := t.postHistory(ctx, sent)
	if err == nil {
		rejected, err = t.resubmitReusedIDs(ctx, rejected)
	}
	if err != nil {
		return err
	} else if len(rejected) > 0 {
		t.addViolation(checkExactlyOnce, "rejected %.400s of the replay through %s", fmt.Sprint(rejected), date(lastDay))
	}
	return t.sendControlTotals(ctx, firstDay, lastDay)
}

// resubmitReusedIDs follows docs/integrators/rejections.md for the conflicts of the ids that the till has used twice,
// which only a lane may deliver. It returns the rejections that remain.
func (t *till) resubmitReusedIDs(ctx context.Context, rejected []rejection) ([]rejection, error) {
	source := t.doubtSource
	isReused := func(entry rejection) bool { return entry.Code == "conflict" && source.reusedIDDays[entry.ID] != nil }
	var list struct {
		Rejected []struct {
			rejection
			Sequence int64
		}
	}
	_, err := t.gateway.retryRequest(ctx, http.MethodGet, "/v1/rejected", nil, &list)
	var sequences []int64
	for _, entry := range list.Rejected {
		if isReused(entry.rejection) {
			sequences = append(sequences, entry.Sequence)
			source.conflictDays = append(source.conflictDays, source.reusedIDDays[entry.ID]...)
		}
	}
	if sequences == nil {
		return rejected, err
	}
	var reply struct{ Rejected []rejection }
	request := map[string]any{"sequences": sequences, "history": true, "id_suffix": "-b"}
	body, _ := json.Marshal(request) // The type always encodes.
	_, err = t.gateway.retryRequest(ctx, http.MethodPost, "/v1/rejected/resubmit", body, &reply)
	return append(slices.DeleteFunc(rejected, isReused), reply.Rejected...), err
}

func (t *till) postHistory(ctx context.Context, sent []transaction) ([]rejection, error) {
	var reply struct{ Rejected []rejection }
	body := encodeTransactions(sent)
	_, err := t.gateway.retryRequest(ctx, http.MethodPost, "/v1/transactions?history=true", body, &reply)
	return reply.Rejected, err
}

func (s *gatewayStatus) listsDay(day int) bool {
	return slices.ContainsFunc(s.Gaps, func(listed gap) bool { return listed.containsDay(day) }) ||
		slices.ContainsFunc(s.Unverified, func(days daySpan) bool { return days.containsDay(day) })
}

// settleDoubts resolves every doubt, and requires that only cleared gaps remain. A day whose raw data was deleted while
// it was flagged stays unverified, with the days before it.
func (t *till) settleDoubts(ctx context.Context, lastDay int) error {
	if err := t.resolveDoubts(ctx, 2*lastDay, lastDay); err != nil {
		return err
	}
	return t.runAtActiveGateway(ctx, func(ctx context.Context) error {
		err := errors.Join(t.sendEvidence(ctx, lastDay), t.clearRefundedDays(ctx, lastDay),
			t.requestVersion(ctx, t.gateway, http.MethodPost, "/v1/settle", nil))
		status, statusErr := t.gateway.fetchStatus(ctx)
		if err := errors.Join(err, statusErr); err != nil {
			return err
		}
		status.Unverified = nil
		if status.findFirstListedDay(lastDay) <= lastDay {
			t.addViolation(checkGaps, "has the status %+v after the evidence of each day through %s", status, date(lastDay))
		}
		return nil
	})
}

// runFinalSteps is runSteps for the settle, in which the operator of the doubts profile keeps working.
func (t *till) runFinalSteps(ctx context.Context, count int) error {
	if t.doubtSource != nil {
		return t.runStepsAndResolve(ctx, count)
	}
	return t.runSteps(ctx, count, t.gateway)
}
