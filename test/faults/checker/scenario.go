package checker

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"
)

const (
	// partialReplayDayCount covers the transactions that one scenario can lose, but not all of its unverified days.
	partialReplayDayCount = 22
	// recoveryDayCount bounds the days from a loss to its replay.
	recoveryDayCount = 2
	// maxOutageStepCount keeps an outage over a night under the 24 hours that force a release.
	maxOutageStepCount = 3
)

// scenario is a fault of an unreliable store, with the documented recovery. The store's till runs it, because it must
// know which disk holds each transaction.
type scenario struct {
	kind string
	run  func(ctx context.Context, source *till) error
}

// clockScenarios need only the gateway's HTTP API.
var clockScenarios = []scenario{{"gateway_clock_fast", runFastClock}, {"gateway_clock_stopped", runStoppedClock}}

// runTillOutage lets hours pass with no transaction at a reliable store. Their sales arrive afterward, or do not exist.
func runTillOutage(ctx context.Context, t *till) error {
	hasSales := t.random.IntN(2) == 0
	stepCount := 1 + t.random.IntN(maxOutageStepCount)
	if lastDay, _ := getStepHour(t.getStep() + stepCount); t.store.hasRepeatedHour(lastDay) {
		stepCount = min(stepCount, maxOutageStepCount-1) // That night is an hour longer.
	}
	for range stepCount {
		t.waitUntilStepIsDue(ctx)
		if err := t.advanceClock(ctx, t.gateway, t.getStep()); err != nil {
			return err
		}
		if day, _ := getStepHour(t.getStep()); hasSales && !slices.Contains(t.ShutDays, day) {
			t.backlog = append(t.backlog, t.generateTransactions(t.getStep())...)
		}
		t.completedStepCount.Add(1)
	}
	return t.runSteps(ctx, 1, t.gateway)
}

// staysShut reports whether the store sends nothing at step. It trades despite half of its closure days. A day without
// trade forces a release, so it must follow a day with enough buyers, whose close leaves nothing to force.
func (t *till) staysShut(step int) bool {
	day, hour := getStepHour(step)
	if hour == openingHour && t.store.hasClosure(day) && !t.store.isUnreliable() && t.backlog == nil &&
		t.corrector.lastBusyDay == day-1 && t.corrector.random.IntN(2) == 0 {
		t.ShutDays = append(t.ShutDays, day)
		t.session.report.addEvents("shut_days", 1)
	}
	return slices.Contains(t.ShutDays, day)
}

// runFastClock makes the gateway close days before their sales arrive.
func runFastClock(ctx context.Context, t *till) error {
	t.clockOffset = time.Duration(3+t.random.IntN(7*24)) * time.Hour
	err := t.runSteps(ctx, 1+t.random.IntN(hoursPerDay), t.gateway)
	t.clockOffset = 0
	for err == nil && t.gateway.clock.After(t.getStepTime(t.getStep()-1)) {
		err = t.runSteps(ctx, 1, t.gateway)
	}
	return err
}

// runStoppedClock makes the gateway reject correct sales as future_time. Their days must stay gaps until the replay.
func runStoppedClock(ctx context.Context, t *till) error {
	t.isClockStopped, t.needsReplay = true, true
	if err := t.runSteps(ctx, hoursPerDay+t.random.IntN(2*hoursPerDay), t.gateway); err != nil {
		return err
	}
	t.isClockStopped = false
	// A return of a rejected sale counts on its own day until the replay.
	lastDay, _ := getStepHour(t.getStep() - 1)
	days := newDaySpan(t.scenarioFirstDay-maxLateDayCount, lastDay+recoveryDayCount)
	t.addCause(cause{Kind: causeRejection, StartedAt: t.scenarioStartedAt, AllowedDays: days})
	return t.recoverByReplay(ctx, false)
}

// recoverFromLoss ends a scenario in which a disk was lost or fenced. requiredVersion is the first that knows of it.
func (t *till) recoverFromLoss(ctx context.Context, requiredVersion uint64, wasFenced bool) error {
	lastDay, _ := getStepHour(t.getStep() - 1)
	firstLostDay := t.scenarioFirstDay - maxLateDayCount
	t.addCause(cause{Kind: causeLostSales, StartedAt: t.scenarioStartedAt, AllowedDays: newDaySpan(firstLostDay, lastDay)})
	// A lost refund can be of a sale of the window before it, and a later refund can be of a lost sale. Raw data is
	// deleted a day at a time, so revisable_since is the day before that window.
	firstRevisableDay := t.scenarioFirstDay - correctionWindowDays - 1
	if wasFenced { // A fenced gateway reports the days of its returns' sales as lost too, with their linked days.
		firstRevisableDay = t.findFirstLinkedDay(t.scenarioFirstDay-maxReturnDayCount) - correctionWindowDays
	}
	t.addCause(cause{
		Kind: causeLostRefunds, StartedAt: t.scenarioStartedAt, RequiredVersion: requiredVersion,
		AllowedDays:  newDaySpan(firstRevisableDay, lastDay+recoveryDayCount),
		RequiredDays: newDaySpan(t.restartDay-correctionWindowDays+1, t.restartDay-1),
	})
	t.addCause(cause{
		Kind: causeLostVoids, StartedAt: t.scenarioStartedAt,
		AllowedDays: newDaySpan(firstRevisableDay-correctionWindowDays, firstRevisableDay-1),
	})
	for _, sent := range t.Batches {
		sent.UnverifiedVersion = cmp.Or(sent.UnverifiedVersion, requiredVersion)
	}
	return t.recoverByReplay(ctx, !t.store.clearsGaps())
}

// recoverByReplay first trades until the affected days have closed centrally, so that queries can see what they lack.
// It then follows docs/operators/recover-store.md. If isWhole, the replay starts a window before the first
// listed day.
func (t *till) recoverByReplay(ctx context.Context, isWhole bool) error {
	for _, stepCount := range []int{hoursPerDay + 1, 2} {
		if err := t.runSteps(ctx, stepCount, t.gateway); err != nil {
			return err
		}
		if err := t.gateway.waitUntilAcked(ctx, t.gateway.version); err != nil {
			return err
		}
	}
	lastDay, _ := t.store.getDayHour(t.gateway.clock)
	startDay := t.findFirstLinkedDay(lastDay - partialReplayDayCount)
	if isWhole {
		status, err := t.gateway.fetchStatus(ctx)
		if err != nil {
			return err
		}
		startDay = max(firstDay, status.findFirstListedDay(lastDay)-correctionWindowDays)
	}
	if !t.store.clearsGaps() && t.random.IntN(2) == 0 { // The days that lack sales must stay gaps.
		if err := t.verifyListedDays(ctx, lastDay-1); err != nil {
			return err
		}
	}
	err := t.sendReplay(ctx, startDay, lastDay)
	if err == nil && isWhole {
		startDay, err = t.extendReplay(ctx, startDay, lastDay)
	}
	if err != nil {
		return err
	}
	t.needsReplay, t.replayedAt = false, t.gateway.clock
	return t.settleStore(ctx, startDay, lastDay-1)
}

func (t *till) sendReplay(ctx context.Context, startDay, lastDay int) error {
	t.session.faultLog.Println("replay", t.store.ID, "from", formatDay(startDay), "at version", t.gateway.version)
	t.addCause(cause{Kind: causeReplay, StartedAt: time.Now(), AllowedDays: newDaySpan(startDay, lastDay)})
	return t.postTransactions(ctx, t.gateway, t.listTransactionsFrom(startDay), true)
}

// extendReplay sends the earlier days that late postings link to startDay, which the gateway lists from its next
// release on. It returns the first replayed day.
func (t *till) extendReplay(ctx context.Context, startDay, lastDay int) (int, error) {
	settleErr := t.requestVersion(ctx, t.gateway, http.MethodPost, "/v1/settle", nil)
	status, err := t.gateway.fetchStatus(ctx)
	listedDay := status.findFirstListedDay(lastDay)
	if err := cmp.Or(settleErr, err); err != nil || listedDay >= startDay {
		return startDay, err
	}
	return listedDay, t.sendReplay(ctx, listedDay, lastDay)
}

func (t *till) listTransactionsFrom(day int) (transactions []transaction) {
	start := t.store.getTime(day, 0, 0)
	for _, sent := range t.Batches {
		for _, entry := range sent.Transactions {
			if !entry.Time.Before(start) {
				transactions = append(transactions, entry)
			}
		}
	}
	return transactions
}

type gatewayStatus struct {
	Version           uint64
	AckedVersion      uint64 `json:"acked_version"`
	Connected, Fenced bool
	SyncError         string `json:"sync_error"`
	Gaps              []gap
	Unverified        []daySpan
}

// waitUntilAckedOrFenced waits until the gateway is fenced, or its current version is acked and at least minVersion.
func (g *gatewayClient) waitUntilAckedOrFenced(ctx context.Context, minVersion uint64) (isFenced bool, err error) {
	err = waitUntil(ctx, func() error {
		var status gatewayStatus
		if err := g.sendRequest(ctx, http.MethodGet, "/v1/status", nil, &status); err != nil {
			return err
		}
		isFenced = status.Fenced
		if isFenced || status.Connected && status.AckedVersion >= max(status.Version, minVersion) {
			return nil
		}
		return fmt.Errorf("gateway %s has status %+v, expected an ack of version %d or later", g.id, status, minVersion)
	})
	return isFenced, err
}

func (g *gatewayClient) waitUntilAcked(ctx context.Context, minVersion uint64) error {
	isFenced, err := g.waitUntilAckedOrFenced(ctx, minVersion)
	if isFenced {
		return fmt.Errorf("gateway %s is fenced, although no other gateway can write for the store", g.id)
	}
	return err
}
