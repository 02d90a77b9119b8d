package recovery

import (
	"io"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/gateway"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/vfs/memfs"
	"github.com/storesum/storesum/internal/wire"
)

var getLaneCatalog = sync.OnceValue(func() *chain.Catalog {
	catalog := getCatalog().Clone()
	catalog.Stores[0].Lanes = []chain.Lane{{ID: "0"}, {ID: "1"}, {ID: "2"}}
	return catalog
})

// machineImage is the content of a machine's disk.
type machineImage struct {
	files    map[string][]byte
	received map[*transaction]bool
}

// machine is one of a store's two. Its gateway is nil while it is a standby or down.
type machine struct {
	machineImage
	name     string
	disk     *memfs.Directory
	gateway  *gateway.Gateway
	protocol *uplink.Protocol
	// released is received as of the last release.
	released                  map[*transaction]bool
	snapshots                 []machineImage
	resumeTime, reconnectTime time.Duration
}

// failoverRunner generates and executes one history of a store with lanes and two gateways. No election limits it:
// either gateway starts and stops at any time.
type failoverRunner struct {
	*runner
	*tills
	catalog  *chain.Catalog
	machines [2]*machine
	outboxes [laneCount]outbox

	faultRate, pushLossRate float64
	maxReceiptCount         int
	losesOutboxes           bool
	// falselyClaimed has the transactions that an outbox has lost although it claims their time.
	falselyClaimed []*transaction
	// checkChange is nil, or a further check of each saved version.
	checkChange func(previous, current *version)
	// lacksOracle is set if the journal is empty, and the history checks its versions itself.
	lacksOracle bool
	// exceedsReplay is set once mayExceedReplay has held.
	exceedsReplay bool
	// written has the transactions that the writer of some saved version had received.
	written map[*transaction]bool
	// observedCells has each value of an hour's cell in any push, even one that was refused or lost.
	observedCells map[cell.Key][]cell.Cell
}

// newFailoverRunner chooses the parameters of a history. Only odd seeds lose outboxes.
func newFailoverRunner(seed uint64, trace io.Writer) *failoverRunner {
	random := rand.New(rand.NewPCG(seed, 2))
	r := &failoverRunner{
		runner: newRunner(history{}, trace), tills: newTills(random), losesOutboxes: seed%2 == 1,
		faultRate: pickOne(random, 0.02, 0.1, 0.3, 0.6), pushLossRate: pickOne(random, 0, 0.05, 0.3),
		maxReceiptCount: pickOne(random, 10, 24, 60), observedCells: map[cell.Key][]cell.Cell{},
		written: map[*transaction]bool{}, catalog: getLaneCatalog(),
	}
	r.conflictRate, r.malformedRate = 0, 0 // They need an operator, and these histories have none.
	for index, name := range []string{"A", "B"} {
		r.machines[index] = &machine{name: name, machineImage: machineImage{received: map[*transaction]bool{}}}
	}
	for index := range r.outboxes {
		r.outboxes[index].laneID = getLaneCatalog().Stores[0].Lanes[index].ID
	}
	return r
}

func (r *failoverRunner) runHistory() error {
	const faultPeriod = outboxRetention + 2*window
	return catchFailure(func() {
		r.startMachine(r.machines[0])
		for r.now < faultPeriod+maxOutage+oneDay {
			interval := r.pickDuration(pickOne(r.random, time.Hour, maxStepInterval, maxStepInterval))
			r.now += interval
			r.addReceipts(min(interval, 40*time.Minute))
			for _, index := range r.random.Perm(len(r.machines)) {
				r.runMachine(r.machines[index])
			}
			if r.now >= faultPeriod {
				r.faultRate, r.pushLossRate = 0, 0
			}
			for r.drawEvent(r.faultRate) {
				r.injectMachineFault()
			}
		}
		r.finishHistory()
	})
}

func (r *failoverRunner) addReceipts(period time.Duration) {
	receiptCount := 1 + r.random.IntN(r.maxReceiptCount)
	for index := range receiptCount {
		age := (period * time.Duration(receiptCount-index) / time.Duration(receiptCount+1)).Truncate(time.Second)
		// A receipt can wait for its lane's link, and then for a paused gateway.
		transactions := r.generateReceipt(r.now-max(age, time.Second), r.now+maxOutage+maxStepInterval)
		o := &r.outboxes[index%laneCount]
		o.lines, r.journal = append(o.lines, transactions...), append(r.journal, transactions...)
		r.counters["transactions"] += len(transactions)
	}
	for index := range r.outboxes {
		r.outboxes[index].deleteExpired(r.now)
	}
}

func (r *failoverRunner) startMachine(m *machine) {
	r.writeTrace("%s: %s starts", formatTime(r.now), m.name)
	m.disk, m.resumeTime = memfs.New(m.files), 0
	m.gateway = requireValue(gateway.Open(gateway.Config{Directory: m.disk, Catalog: r.catalog,
		ManualTime: startTime.Add(r.now), Logger: slog.New(slog.DiscardHandler)}))
	r.startCount++
	m.protocol = uplink.NewProtocol(0, m.gateway, r.startCount)
}

func (r *failoverRunner) stopMachine(m *machine) {
	if m.gateway != nil {
		m.files, m.gateway = m.disk.CopyAfterPowerLoss(r.random), nil
	}
}

// runMachine gives a running gateway the lanes' batches, a release and a sync. It syncs before the release too, as a
// gateway does between two hours.
func (r *failoverRunner) runMachine(m *machine) {
	for pass := 0; pass < 2 && m.gateway != nil && r.now >= m.resumeTime; pass++ {
		for _, index := range r.random.Perm(laneCount) {
			maxLineCount := math.MaxInt
			if r.drawEvent(r.faultRate / 4) {
				maxLineCount = r.random.IntN(200)
			}
			if o := &r.outboxes[index]; r.now >= o.reconnectTime {
				for _, rejection := range o.deliverBatch(m, r.now, maxLineCount) {
					r.writeTrace("      %s rejects %s: %s: %.70s", m.name, rejection.ID, rejection.Code, rejection.Message)
					r.counters["rejected_"+rejection.Code]++
				}
			}
		}
		requireValue(m.gateway.SetManualClock(startTime.Add(r.now)))
		m.released = maps.Clone(m.received)
		r.syncMachine(m)
	}
}

// syncMachine runs the sync protocol until it is idle, a message is lost, or the gateway is fenced and steps down.
func (r *failoverRunner) syncMachine(m *machine) {
	if r.now < m.reconnectTime {
		return
	}
	for range maxRequestCount {
		request := requireValue(m.protocol.PollRequest())
		if request == nil {
			return
		}
		r.observePush(request.GetPush())
		if request.GetPush() != nil && r.drawEvent(r.pushLossRate/2) {
			r.counters["lost_pushes"]++
			m.protocol.Reset()
			return
		}
		reply := r.answerRequest(m, request)
		if r.drawEvent(r.pushLossRate / 4) {
			m.protocol.Reset()
			return
		}
		if err := m.protocol.HandleMessage(reply); m.protocol.IsFenced() {
			r.writeTrace("%s: %s is fenced", formatTime(r.now), m.name)
			r.counters["fenced"]++
			r.stopMachine(m)
			r.ensureActiveMachine()
			return
		} else if reply.GetRefusal() == nil && reply.GetState() == nil { // The other gateway can overtake a restore.
			requireNoError(err)
		}
	}
	requireNoError(newViolation("endless_sync", "gateway %s has sent %d requests", m.name, maxRequestCount))
}

func (r *failoverRunner) answerRequest(m *machine, request *wire.GatewayMessage) *wire.AggregatorMessage {
	previous := r.central.state.Summary
	if push := request.GetPush(); push != nil && push.Summary.Epoch < previous.GetEpoch() {
		refusal := &wire.Refusal{Reason: wire.Refusal_FENCED, WrittenEpoch: previous.Epoch}
		return &wire.AggregatorMessage{RequestId: request.RequestId, Body: &wire.AggregatorMessage_Refusal{Refusal: refusal}}
	}
	reply := requireValue(r.central.handleRequest(request))
	if r.central.state.Summary != previous {
		r.checkWrittenVersion(m, readVersion(r.central.state))
	}
	return reply
}

func (r *failoverRunner) ensureActiveMachine() {
	if r.machines[0].gateway == nil && r.machines[1].gateway == nil {
		r.startMachine(pickOne(r.random, r.machines[:]...))
	}
}
