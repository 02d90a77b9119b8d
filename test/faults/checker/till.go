package checker

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/storesum/storesum/internal/tools/localcluster"
)

// maxBatchDuration is about the time in which a gateway saves a batch.
const maxBatchDuration = 2 * time.Millisecond

// gatewayClient is a till's connection to a gateway, for the lifetime of one data directory.
type gatewayClient struct {
	*endpoint
	clock   time.Time
	version uint64
	// unreleasedBatches were confirmed after the gateway's last release.
	unreleasedBatches []*batch
}

// till drives one store, one request at a time, and records the replies.
type till struct {
	workload
	storeRecord
	session   *session
	corrector *corrector
	gateway   *gatewayClient
	// pair is nil unless the store is paired. stoppedMachine is its paused or killed machine, or nil.
	pair           *localcluster.Pair
	stoppedMachine *localcluster.Machine
	doubtSource    *doubtSource // Nil outside the doubts profile.
	// completedStepCount and lastVersion are read by other goroutines.
	completedStepCount atomic.Int64
	lastVersion        atomic.Uint64
	// savedClock is the gateway's time, or nil while a request may be changing it.
	savedClock atomic.Pointer[time.Time]
	causeMutex sync.Mutex // It guards Causes.
	// batchStarted wakes a waiting receiver just before a new batch is sent.
	batchStarted chan struct{}

	// effects are what the confirmed batches count as, by ledger, and totals is their sum.
	ledger  *ledger
	effects []effect
	totals  measures
	// backlog holds the transactions of an outage, which the next batch sends.
	backlog []transaction
	// needsReplay is set while the gateway may lack transactions that the till has sent.
	needsReplay       bool
	scenarioStartedAt time.Time
	restartDay        int // Of the last start of an unreliable store's gateway.
	scenarioFirstDay  int
	replayedAt        time.Time // The simulated time of the last replay.
	clockOffset       time.Duration
	isClockStopped    bool
}

type totalsReply struct {
	Version            uint64
	Released           measures
	Recorded, Withheld *measures // Only a caller on the gateway's machine gets them.
}

type cellsReply struct {
	Day     int
	Version uint64
	Cells   []struct {
		Slot, Product int
		measures
		Baskets, Shoppers int64
	}
}

type rejection struct{ ID, Code, Message string }

func (t *till) getStep() int { return int(t.completedStepCount.Load()) }

// runSteps records count trading hours, each when it is due, with different transactions at each of gateways.
func (t *till) runSteps(ctx context.Context, count int, gateways ...*gatewayClient) error {
	for range count {
		t.waitUntilStepIsDue(ctx)
		for _, gateway := range gateways {
			if err := t.recordHour(ctx, gateway, t.getStep()); err != nil {
				return err
			}
		}
		t.completedStepCount.Add(1)
	}
	return nil
}

func (t *till) waitUntilStepIsDue(ctx context.Context) {
	sleepFor(ctx, time.Until(t.session.startedAt.Add(time.Duration(t.getStep())*t.session.stepInterval)))
}

// recordHour advances the gateway's clock into the hour of step, and sends that hour's transactions.
func (t *till) recordHour(ctx context.Context, gateway *gatewayClient, step int) error {
	if t.pair != nil {
		return t.recordPairedHour(ctx, step)
	}
	if err := t.advanceClock(ctx, gateway, step); err != nil {
		return err
	}
	if err := t.verifyFinalDay(ctx, step); err != nil || t.staysShut(step) {
		return err
	}
	if day, _ := getStepHour(step); len(t.Batches) == 0 {
		t.addCause(cause{causeFirstDay, time.Now(), newDaySpan(day, day), newDaySpan(day, day), noVersion})
	}
	t.catalog = t.session.newestCatalog.Load()
	t.corrector.catalog = t.catalog
	generated, earlyCount := t.corrector.addCorrections(step, t.generateTransactions(step))
	next := &batch{
		Transactions: slices.Concat(generated[:earlyCount], t.backlog, generated[earlyCount:]), SentAt: time.Now(),
		GatewayClock: gateway.clock, LateRequiredVersion: noVersion,
	}
	t.backlog = nil
	t.Batches = append(t.Batches, next)
	if err := t.postEarlyReceipts(ctx, gateway, next.Transactions[:earlyCount]); err != nil {
		return err
	}
	select {
	case t.batchStarted <- struct{}{}:
	default:
	}
	if err := t.postTransactions(ctx, gateway, next.Transactions[earlyCount:], false); err != nil {
		return err
	}
	gateway.unreleasedBatches = append(gateway.unreleasedBatches, next)
	t.applyConfirmedBatch(next)
	if t.needsReplay {
		return nil // The totals are unknown, and docs/operators/recover-store.md replays only whole days.
	}
	if t.random.IntN(4) == 0 {
		earlier := t.Batches[len(t.Batches)-1-t.random.IntN(min(len(t.Batches), 4*hoursPerDay))]
		if err := t.postTransactions(ctx, gateway, earlier.Transactions, true); err != nil {
			return err
		}
	}
	// A late sale from before a restore may enter the balance. The recorded totals have it from the next release on.
	if slices.ContainsFunc(next.Transactions, func(entry transaction) bool { return entry.Time.Before(t.replayedAt) }) {
		return nil
	}
	if err := t.readTotals(ctx); err != nil {
		return err
	}
	day, _ := getStepHour(step)
	return t.readCells(ctx, day-t.random.IntN(3))
}

func (t *till) applyConfirmedBatch(confirmed *batch) {
	for _, entry := range t.ledger.applyBatch(confirmed.Transactions) {
		t.effects = append(t.effects, entry)
		t.totals.add(entry.sumTotals())
	}
	t.session.report.addEvents("transactions", len(confirmed.Transactions))
}

func (t *till) getStepTime(step int) time.Time {
	day, hour := getStepHour(step)
	return t.store.getTime(day, hour, 30)
}

// advanceClock runs a release. A manual clock cannot go back, so a fast one is corrected by skipping no night.
func (t *till) advanceClock(ctx context.Context, gateway *gatewayClient, step int) error {
	if t.isClockStopped {
		return nil
	}
	target := t.getStepTime(step).Add(t.clockOffset)
	return t.setClock(ctx, gateway, gateway.clock.Add(max(target.Sub(gateway.clock), time.Hour)))
}

func (t *till) setClock(ctx context.Context, gateway *gatewayClient, instant time.Time) error {
	if t.pair != nil {
		return t.setPairedClock(ctx, instant)
	}
	t.savedClock.Store(nil)
	sentAt := time.Now()
	if err := t.requestVersion(ctx, gateway, http.MethodPost, "/v1/clock", encodeClock(instant)); err != nil {
		return err
	}
	t.savedClock.Store(&instant)
	t.requirePendingCauses(sentAt, gateway.version)
	for _, released := range gateway.unreleasedBatches {
		released.LateRequiredVersion = gateway.version
	}
	gateway.clock, gateway.unreleasedBatches = instant, nil
	return nil
}

func encodeClock(instant time.Time) []byte {
	return fmt.Appendf(nil, `{"time":%q}`, instant.Format(time.RFC3339))
}

func (t *till) requestVersion(ctx context.Context, gateway *gatewayClient, method, path string, body []byte) error {
	var reply struct{ Version uint64 }
	if _, err := gateway.retryRequest(ctx, method, path, body, &reply); err != nil {
		return err
	}
	t.recordVersion(gateway, reply.Version)
	return nil
}

func (t *till) recordVersion(gateway *gatewayClient, version uint64) {
	if version < gateway.version {
		t.addViolation(checkMonotonic, "reported version %d after %d", version, gateway.version)
	}
	gateway.version = version
	t.lastVersion.Store(version)
}

// postTransactions repeats a request until it gets a reply. A replay has been confirmed before.
func (t *till) postTransactions(ctx context.Context, gateway *gatewayClient, sent []transaction, isReplay bool) error {
	var reply struct {
		Accepted, Duplicates int
		Rejected             []rejection
	}
	body := encodeTransactions(sent)
	// Late postings can link the first day of a partial replay to one before the correction window.
	windowStart := gateway.clock.Add(-correctionWindowDays * 24 * time.Hour)
	hasOld := slices.ContainsFunc(sent, func(entry transaction) bool { return entry.Time.Before(windowStart) })
	isHistory := isReplay && t.needsReplay && (hasOld || !t.store.clearsGaps())
	path := "/v1/transactions?history=" + strconv.FormatBool(isHistory)
	isAbandoned := t.random.IntN(6) == 0
	if isAbandoned {
		// The till abandons a request and retries at once, possibly while the gateway is still saving the first one.
		abandonedContext, cancel := context.WithTimeout(ctx, time.Duration(t.random.Int64N(int64(maxBatchDuration))))
		_ = gateway.sendRequest(abandonedContext, http.MethodPost, path, body, new([]byte))
		cancel()
	}
	retryCount, err := gateway.retryRequest(ctx, http.MethodPost, path, body, &reply)
	if err != nil {
		return err
	}
	isRetried := isAbandoned || retryCount > 0
	if isRetried {
		t.session.report.addEvents("retried_batches", 1)
	}
	hasWrongRejection := slices.ContainsFunc(reply.Rejected, func(entry rejection) bool {
		return !t.isClockStopped || entry.Code != "future_time"
	})
	hasWrongCount := reply.Accepted+reply.Duplicates+len(reply.Rejected) != len(sent)
	hasCountedTwice := isReplay && !t.needsReplay && reply.Accepted > 0
	hasFalseDuplicate := !isReplay && !isRetried && reply.Duplicates > 0
	if hasWrongRejection || hasWrongCount || hasCountedTwice || hasFalseDuplicate {
		t.addViolation(checkExactlyOnce, "replied %.400s to %d transactions (is_replay %t, is_retried %t)",
			fmt.Sprintf("%+v", reply), len(sent), isReplay, isRetried)
	}
	return nil
}

// postEarlyReceipts requires that exactly the voids without lines are rejected, since their sales are still unknown.
func (t *till) postEarlyReceipts(ctx context.Context, gateway *gatewayClient, sent []transaction) error {
	if len(sent) == 0 {
		return nil
	}
	var reply struct{ Rejected []rejection }
	_, err := gateway.retryRequest(ctx, http.MethodPost, "/v1/transactions", encodeTransactions(sent), &reply)
	if err != nil {
		return err
	}
	t.session.report.addEvents("receipts_before_their_sale", len(sent))
	for _, entry := range sent {
		index := slices.IndexFunc(reply.Rejected, func(rejected rejection) bool { return rejected.ID == entry.ID })
		if (index >= 0) != (entry.Lines == nil) || index >= 0 && reply.Rejected[index].Code != "invalid" {
			t.addViolation(checkExactlyOnce, "replied %+v to %+v, whose sale it lacks", reply, entry)
		}
	}
	return nil
}

func (t *till) readTotals(ctx context.Context) error {
	var reply totalsReply
	if _, err := t.gateway.retryRequest(ctx, http.MethodGet, "/v1/totals", nil, &reply); err != nil {
		return err
	}
	t.recordVersion(t.gateway, reply.Version)
	t.TotalsReplies = append(t.TotalsReplies, reply)
	if reply.Recorded == nil || reply.Withheld == nil {
		return nil
	}
	t.session.report.addEvents("recorded_totals", 1)
	sum := reply.Released
	sum.add(*reply.Withheld)
	if *reply.Recorded != t.totals || sum != t.totals {
		t.addViolation(checkExactlyOnce, "has recorded %+v, and released or withheld %+v, but has confirmed %+v",
			*reply.Recorded, sum, t.totals)
	}
	return nil
}

func (t *till) readCells(ctx context.Context, day int) error {
	reply := cellsReply{Day: day}
	path := fmt.Sprintf("/v1/cells?from=%s&to=%[1]s", formatDay(day))
	if _, err := t.gateway.retryRequest(ctx, http.MethodGet, path, nil, &reply); err != nil {
		return err
	}
	t.recordVersion(t.gateway, reply.Version)
	t.CellsReplies = append(t.CellsReplies, reply)
	return nil
}

// settleThrough trades to the end of lastDay, and forces a release. It first moves the clock 24 hours past the last
// transaction of every time zone, because a remote settle forces nothing earlier.
func (t *till) settleThrough(ctx context.Context, lastDay int) error {
	stepCount := (lastDay+1-firstDay)*hoursPerDay - t.getStep()
	t.session.faultLog.Println("settle", t.store.ID, "after", stepCount, "more steps")
	if err := t.runFinalSteps(ctx, stepCount); err != nil {
		return err
	}
	t.LastUnforcedVersion = t.gateway.version
	if err := t.setClock(ctx, t.gateway, time.Unix(int64(lastDay+1)*secondsPerDay, 0).Add(23*time.Hour)); err != nil {
		return err
	}
	return t.settleStore(ctx, lastDay+1, lastDay)
}

// settleStore also ends the gaps through lastDay. The till must have sent everything.
func (t *till) settleStore(ctx context.Context, firstReplayedDay, lastDay int) error {
	if t.doubtSource != nil {
		if err := t.settleDoubts(ctx, lastDay); err != nil {
			return err
		}
	}
	if err := t.requestVersion(ctx, t.gateway, http.MethodPost, "/v1/settle", nil); err != nil {
		return err
	}
	for _, settled := range t.Batches {
		settled.LateRequiredVersion = min(settled.LateRequiredVersion, t.gateway.version)
	}
	if t.pair != nil {
		return t.readTotals(ctx)
	}
	if err := t.resolveDays(ctx, firstReplayedDay, lastDay); err != nil {
		return err
	}
	return t.readTotals(ctx)
}

func (t *till) addViolation(check, format string, arguments ...any) {
	t.session.report.addViolation(check, "at %s, gateway %s %s",
		formatTimestamp(time.Now()), t.store.ID, fmt.Sprintf(format, arguments...))
}
