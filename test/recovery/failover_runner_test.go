package recovery

import (
	"io"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/gateway"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/vfs/memfs"
	"github.com/storesum/storesum/internal/wire"
	. "github.com/storesum/storesum/test/store/storetest"
)

var getLaneCatalog = sync.OnceValue(func() *chain.Catalog {
	catalog := GetCatalog().Clone()
	catalog.Stores[0].Lanes = []chain.Lane{{ID: "0"}, {ID: "1"}, {ID: "2"}}
	return catalog
})

// machineImage is the content of a machine's disk.
type machineImage struct {
	files    map[string][]byte
	received map[*Transaction]bool
}

// machine is one of a store's two. Its gateway is nil while it is a standby or down.
type machine struct {
	machineImage
	name     string
	disk     *memfs.Directory
	gateway  *gateway.Gateway
	protocol *uplink.Protocol
	// released is received as of the last release.
	released                  map[*Transaction]bool
	snapshots                 []machineImage
	resumeTime, reconnectTime time.Duration
}

// failoverRunner is the base of the histories of a store with lanes and two gateways that share no directory, as
// after a loss. Either starts and stops at any time. test/store has the takeovers from a mirror.
type failoverRunner struct {
	*runner
	*Tills
	catalog  *chain.Catalog
	machines [2]*machine
	outboxes [laneCount]outbox

	faultRate, pushLossRate float64
	maxReceiptCount         int
	losesOutboxes           bool
	// falselyClaimed has the transactions that an outbox has lost although it claims their time.
	falselyClaimed []*Transaction
	// checkChange is nil, or a further check of each saved version.
	checkChange func(previous, current *Version)
	// lacksOracle is set if the journal is empty, and the history checks its versions itself.
	lacksOracle bool
	// written has the transactions that the writer of some saved version had received.
	written       map[*Transaction]bool
	observedCells PushObserver
}

// newFailoverRunner chooses the parameters of a history. Only odd seeds lose outboxes.
func newFailoverRunner(seed uint64, trace io.Writer) *failoverRunner {
	random := rand.New(rand.NewPCG(seed, 2))
	r := &failoverRunner{
		runner: newRunner(history{}, trace), Tills: NewTills(random), losesOutboxes: seed%2 == 1,
		faultRate: PickOne(random, 0.02, 0.1, 0.3, 0.6), pushLossRate: PickOne(random, 0, 0.05, 0.3),
		maxReceiptCount: PickOne(random, 10, 24, 60), observedCells: PushObserver{},
		written: map[*Transaction]bool{}, catalog: getLaneCatalog(),
	}
	r.ConflictRate, r.MalformedRate = 0, 0 // They need an operator, and these histories have none.
	for index, name := range []string{"A", "B"} {
		r.machines[index] = &machine{name: name, machineImage: machineImage{received: map[*Transaction]bool{}}}
	}
	for index := range r.outboxes {
		r.outboxes[index].laneID = getLaneCatalog().Stores[0].Lanes[index].ID
	}
	return r
}

func (r *failoverRunner) addReceipts(period time.Duration) {
	receiptCount := 1 + r.Random.IntN(r.maxReceiptCount)
	for index := range receiptCount {
		age := (period * time.Duration(receiptCount-index) / time.Duration(receiptCount+1)).Truncate(time.Second)
		// A receipt can wait for its lane's link, and then for a paused gateway.
		transactions := r.GenerateReceipt(r.now-max(age, time.Second), r.now+maxOutage+maxStepInterval)
		o := &r.outboxes[index%laneCount]
		o.lines, r.journal = append(o.lines, transactions...), append(r.journal, transactions...)
		r.counters["transactions"] += len(transactions)
	}
	for index := range r.outboxes {
		r.outboxes[index].deleteExpired(r.now)
	}
}

func (r *failoverRunner) startMachine(m *machine) {
	r.writeTrace("%s: %s starts", FormatTime(r.now), m.name)
	m.disk, m.resumeTime = memfs.New(m.files), 0
	m.gateway = RequireValue(gateway.Open(gateway.Config{Directory: m.disk, Catalog: r.catalog,
		ManualTime: StartTime.Add(r.now), Logger: slog.New(slog.DiscardHandler)}))
	r.startCount++
	m.protocol = uplink.NewProtocol(0, m.gateway, r.startCount)
}

func (r *failoverRunner) stopMachine(m *machine) {
	if m.gateway != nil {
		m.files, m.gateway = m.disk.CopyAfterPowerLoss(r.Random), nil
	}
}

// runMachine gives a running gateway the lanes' batches, a release and a sync. It syncs before the release too, as a
// gateway does between two hours.
func (r *failoverRunner) runMachine(m *machine) {
	for pass := 0; pass < 2 && m.gateway != nil && r.now >= m.resumeTime; pass++ {
		for _, index := range r.Random.Perm(laneCount) {
			maxLineCount := math.MaxInt
			if r.DrawEvent(r.faultRate / 4) {
				maxLineCount = r.Random.IntN(200)
			}
			if o := &r.outboxes[index]; r.now >= o.reconnectTime {
				for _, rejection := range o.deliverBatch(m, r.now, maxLineCount) {
					r.writeTrace("      %s rejects %s: %s: %.70s", m.name, rejection.ID, rejection.Code, rejection.Message)
					r.counters["rejected_"+rejection.Code]++
				}
			}
		}
		RequireValue(m.gateway.SetManualClock(StartTime.Add(r.now)))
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
		request := RequireValue(m.protocol.PollRequest())
		if request == nil {
			return
		}
		r.observedCells.ObservePush(request.GetPush())
		if request.GetPush() != nil && r.DrawEvent(r.pushLossRate/2) {
			r.counters["lost_pushes"]++
			m.protocol.Reset()
			return
		}
		reply := r.answerRequest(m, request)
		if r.DrawEvent(r.pushLossRate / 4) {
			m.protocol.Reset()
			return
		}
		if err := m.protocol.HandleMessage(reply); m.protocol.IsFenced() {
			r.writeTrace("%s: %s is fenced", FormatTime(r.now), m.name)
			r.counters["fenced"]++
			r.stopMachine(m)
			r.ensureActiveMachine()
			return
		} else if reply.GetRefusal() == nil && reply.GetState() == nil { // The other gateway can overtake a restore.
			RequireNoError(err)
		}
	}
	RequireNoError(NewViolation("endless_sync", "gateway %s has sent %d requests", m.name, maxRequestCount))
}

func (r *failoverRunner) answerRequest(m *machine, request *wire.GatewayMessage) *wire.AggregatorMessage {
	previous := r.central.State.Summary
	if push := request.GetPush(); push != nil && push.Summary.Epoch < previous.GetEpoch() {
		refusal := &wire.Refusal{Reason: wire.Refusal_FENCED, WrittenEpoch: previous.Epoch}
		return &wire.AggregatorMessage{RequestId: request.RequestId, Body: &wire.AggregatorMessage_Refusal{Refusal: refusal}}
	}
	reply := RequireValue(r.central.HandleRequest(request))
	if r.central.State.Summary != previous {
		r.checkWrittenVersion(m, ReadVersion(r.central.State))
	}
	return reply
}

func (r *failoverRunner) ensureActiveMachine() {
	if r.machines[0].gateway == nil && r.machines[1].gateway == nil {
		r.startMachine(PickOne(r.Random, r.machines[:]...))
	}
}
