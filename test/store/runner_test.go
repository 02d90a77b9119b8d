package store

import (
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/wire"
	. "github.com/storesum/storesum/test/store/storetest"
)

// maxRequestCount bounds one sync. A gateway needs about ten requests to claim an epoch after a central restore.
const maxRequestCount = 40

type runOptions struct {
	// restarts makes the active machine start again after a power loss. Otherwise the standby takes over.
	restarts bool
	bug      plantedBug
	trace    io.Writer // Nil for no trace.
}

// runner executes one history.
type runner struct {
	history
	runOptions
	pair
	checker
	now     time.Duration
	catalog *chain.Catalog
	lanes   [laneCount]*lane
	central Central
	// reconnectTime ends the current WAN outage.
	reconnectTime time.Duration
	snapshots     []snapshot
	// nextFault, unless nil, is a fault of the next exchange.
	nextFault *step
	// uncorrected has the wrong lines that the tills have not sent again.
	uncorrected []*Transaction
	// sentRefunds has the refunds in the last totals of each day, since the last loss.
	sentRefunds map[int]Amount
	byID        map[string][]*Transaction
}

// runHistory returns the runner after h, and the first violation or unexpected error.
func runHistory(t *testing.T, h history, options runOptions) (r *runner, err error) {
	r = &runner{history: h, runOptions: options, catalog: GetCatalog().Clone(), byID: map[string][]*Transaction{}}
	r.sentRefunds = map[int]Amount{}
	r.checker = checker{
		latest: ReadVersion(crdt.State{}), observer: PushObserver{}, counters: map[string]int{}, isOrdinary: true,
		received: transactionSet{}, written: transactionSet{},
	}
	synctest.Test(t, func(t *testing.T) {
		err = CatchFailure(func() {
			defer r.stopProcesses()
			r.startStore(t)
			for _, s := range h.Steps {
				r.runStep(s)
			}
			r.finishHistory()
		})
	})
	return r, err
}

func (r *runner) writeTrace(format string, arguments ...any) {
	if r.trace != nil {
		fmt.Fprintf(r.trace, "%s: %s\n", FormatTime(r.now), fmt.Sprintf(format, arguments...))
	}
}

func (r *runner) startStore(t *testing.T) {
	store := &r.catalog.Stores[0]
	store.TillsRetry = true
	for index := range r.lanes {
		r.lanes[index] = &lane{store: r, id: fmt.Sprint(index), stop: func() {}}
		store.Lanes = append(store.Lanes, chain.Lane{ID: r.lanes[index].id})
	}
	if r.HasWatcher {
		r.lanes[lastLaneIndex].directory = filepath.Join(t.TempDir(), "watched")
	}
	r.startGateway(nil, nil, r.catalog, 0)
	for _, l := range r.lanes {
		l.restart(nil)
	}
	r.runExchange(0)
}

func (r *runner) stopProcesses() {
	defer r.stopMirror()
	for _, l := range r.lanes {
		defer l.stop()
	}
}

// advanceClock leaves the last exchange to the caller, whose receipts are dated shortly before end.
func (r *runner) advanceClock(end time.Duration) {
	for r.now < end {
		isLast := end-r.now <= maxStepInterval
		r.now = min(r.now+maxStepInterval, end-maxReceiptAge)
		if isLast {
			r.now = end
		}
		r.isPrivacyExempt = r.isPrivacyExempt || r.isIdle(r.now)
		for _, l := range r.lanes {
			l.setClock()
		}
		r.sendCorrections()
		if !isLast {
			r.runExchange(0)
			r.sendDailyTotals()
		}
	}
}

func (r *runner) runStep(s step) {
	isLater := s.Time > r.now
	r.advanceClock(s.Time)
	if isLater && s.Action != inputSales {
		r.runExchange(0)
	}
	r.writeTrace("%s, day %d, %v", s.Action, s.Day, s.Transactions)
	random := rand.New(rand.NewPCG(uint64(s.Seed), 0))
	if r.runInput(s) || r.injectFault(s, random) {
		r.counters[string(s.Action)]++
		r.isOrdinary = r.isOrdinary && !slices.Contains(otherActions, s.Action)
	}
	if slices.Contains([]action{faultKill, faultFailedWrites, faultLostMessage, faultLostFold}, s.Action) {
		r.nextFault = &s
	} else {
		r.runExchange(s.Seed)
		r.sendDailyTotals()
	}
	r.outcomes = append(r.outcomes, r.latest)
}

// runExchange gives the gateway the lanes' batches, a release and a sync. They repeat after a lost message, and after a
// sync that may have adopted the central cells.
func (r *runner) runExchange(seed uint32) {
	random, fault := rand.New(rand.NewPCG(uint64(seed), 1)), r.nextFault
	r.nextFault = nil
	var isLost func(int, *wire.GatewayMessage) bool
	switch {
	case fault == nil:
	case fault.Action == faultLostMessage:
		isLost = func(index int, _ *wire.GatewayMessage) bool { return index == int(fault.Seed%4) }
	case fault.Action == faultLostFold:
		r.loseFold(random)
	default:
		r.deliverToFailingDisk(*fault, random)
	}
	isUnsynced := r.isUnsynced
	r.deliverLanes(random)
	r.resubmitConflicts()
	RequireValue(r.gateway.SetManualClock(StartTime.Add(r.now)))
	r.syncCentral(isLost)
	if isLost != nil || isUnsynced && !r.isUnsynced {
		r.runExchange(seed)
	}
}

func (r *runner) deliverLanes(random *rand.Rand) {
	for _, index := range random.Perm(laneCount) {
		if index < len(r.catalog.Stores[0].Lanes) {
			r.lanes[index].deliver()
		}
	}
}

// observeBatch notes the transactions of a lane's batch. One that fails is repeated before the next release.
func (r *runner) observeBatch(body []byte) []byte {
	lines, _ := pos.ParseBatch(body) // The gateway reports the error.
	for _, line := range lines {
		for _, t := range r.byID[line.ID] {
			if len(r.byID[line.ID]) == 1 || line.Time.Equal(StartTime.Add(t.Time)) {
				r.received[t] = true
			}
		}
	}
	return r.bug.editBatch(body)
}

// syncCentral runs the sync protocol until it is idle, or until isLost, unless nil, holds for a message. A request
// has an even index, and its reply the next.
func (r *runner) syncCentral(isLost func(index int, request *wire.GatewayMessage) bool) {
	RequireNoError(r.flushMirror())
	if r.now < r.reconnectTime {
		return
	}
	for index := range maxRequestCount {
		request := RequireValue(r.protocol.PollRequest())
		RequireNoError(r.flushMirror())
		if request == nil {
			r.isPrivacyExempt, r.isUnsynced = r.isIdle(r.now), false
			return
		}
		r.observer.ObservePush(request.GetPush())
		var reply *wire.AggregatorMessage
		if isLost == nil || !isLost(2*index, request) {
			reply = r.answerRequest(request)
		}
		if reply == nil || isLost != nil && isLost(2*index+1, request) {
			r.protocol.Reset()
			return
		}
		if err := r.protocol.HandleMessage(reply); reply.GetRefusal() == nil {
			RequireNoError(err)
		}
	}
	RequireNoError(NewViolation("endless_sync", "the gateway has sent %d requests", maxRequestCount))
}

func (r *runner) answerRequest(request *wire.GatewayMessage) *wire.AggregatorMessage {
	previous := r.central.State.Summary
	reply := RequireValue(r.central.HandleRequest(request))
	if r.central.State.Summary != previous {
		current := r.bug.editVersion(ReadVersion(r.central.State))
		if r.trace != nil && current.FormatChanges(r.latest) != "" {
			r.writeTrace("    version %d: %s", current.Summary.Version, current.FormatChanges(r.latest))
		}
		isAnnouncement := current.Summary.Version != r.gateway.GetSummary().Version
		if !isAnnouncement {
			maps.Copy(r.written, r.received)
		}
		r.checkVersion(current, isAnnouncement)
	}
	return reply
}

// finishHistory ends every fault and the last day, and then sends the true totals of each day.
func (r *runner) finishHistory() {
	r.excuseOrphanedVoids()
	lastDay := GetDay(r.now + maxOutage + maxStepInterval)
	r.advanceClock(time.Duration(lastDay+1)*OneDay + 7*time.Hour)
	r.runExchange(0)
	r.sendDailyTotals()
	r.settleStore()
	r.runExchange(0)
	if r.isOrdinary && (r.HasDailyTotals || !r.HasWatcher) {
		r.counters["ordinary_histories"]++
		r.requireExactDays("ordinary_day_flagged", NewDaySet(0, lastDay))
	}
	r.outcomes = append(r.outcomes, r.latest)
	for day := range lastDay + 1 {
		r.sendTotals(day)
	}
	r.runExchange(0)
	r.settleStore()
	r.runExchange(0)
	r.writeTrace("the status is %+v", r.gateway.GetStatus())
	r.requireExactDays("flag_after_true_totals", NewDaySet(0, lastDay)&^r.latest.ExtendToGroups(r.excusedDays))
	r.outcomes = append(r.outcomes, r.latest)
}
