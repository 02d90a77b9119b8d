package recovery

import (
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/gateway"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/vfs/memfs"
	"github.com/storesum/storesum/internal/wire"
	. "github.com/storesum/storesum/test/store/storetest"
)

// actionLosePushes drops every push until the next disk fault. The observer sees the first one of each sync.
const actionLosePushes action = "lose_pushes"

const gracePeriod = 5 * time.Minute

// compileWeeklyCatalog returns a store with weekly breakdowns, and the categories d0c0 to d2c2. Its week ends on day 6.
func compileWeeklyCatalog(minShoppers int, hasLane bool) *chain.Catalog {
	file := &chainfile.File{
		Regions:     []chain.Named{{ID: "north"}},
		Stores:      []chainfile.FileStore{{ID: "S1", Region: "north", TimeZone: "UTC"}},
		Aggregators: []chainfile.FileAggregator{{ID: "agg-0", SyncAddress: "127.0.0.1:7400", HTTPAddress: "127.0.0.1:7500"}},
	}
	for department := range 3 {
		id := fmt.Sprint("d", department)
		file.Departments = append(file.Departments, chain.Named{ID: id})
		for category := range 3 {
			file.Categories = append(file.Categories, chainfile.FileCategory{ID: fmt.Sprint(id, "c", category), Department: id})
		}
	}
	catalog := RequireValue(chainfile.Compile(file, nil))
	catalog.ChainID, catalog.Privacy.MinShoppers, catalog.WeekStart = "test", minShoppers, int(time.Monday)
	if hasLane {
		catalog.Stores[0].Lanes = []chain.Lane{{ID: "0"}}
	}
	return catalog.ForStore(0)
}

// observedPush is one push of a gateway. Every answer about a store is a function of its pushes.
type observedPush struct {
	time  time.Duration
	delta *wire.Delta
	// cells is the state that the push leads to.
	cells            []cell.Cell
	isLost, isForced bool
}

// observedStore runs a real gateway hour by hour, and records what it sends. With a lane, a disk fault is a failover:
// the outbox replays by itself.
type observedStore struct {
	catalog     *chain.Catalog
	now         time.Duration
	machine     machine
	central     Central
	outbox      outbox
	backup      map[string][]byte
	startCount  uint64
	losesPushes bool
	pushes      []observedPush
}

// observeSteps returns the pushes of steps, which are ascending by time, up to end.
func observeSteps(catalog *chain.Catalog, steps []step, end time.Duration) []observedPush {
	s := &observedStore{catalog: catalog, now: steps[0].time.Truncate(OneDay), outbox: outbox{laneID: "0"}}
	s.machine.received = map[*Transaction]bool{}
	s.startGateway(nil)
	for _, next := range steps {
		s.advanceClock(next.time)
		s.runStep(next)
		s.syncCentral(next.action == actionSettle)
	}
	s.advanceClock(end)
	return s.pushes
}

func (s *observedStore) hasLane() bool { return len(s.catalog.Stores[0].Lanes) > 0 }

func (s *observedStore) startGateway(files map[string][]byte) {
	m := &s.machine
	m.disk, s.losesPushes = memfs.New(files), false
	m.gateway = RequireValue(gateway.Open(gateway.Config{Directory: m.disk, Catalog: s.catalog,
		ManualTime: StartTime.Add(s.now), Logger: slog.New(slog.DiscardHandler)}))
	s.startCount++
	m.protocol = uplink.NewProtocol(0, m.gateway, s.startCount)
	s.syncCentral(false)
}

// advanceClock stops at the close of each hour, so that the observer misses no version.
func (s *observedStore) advanceClock(end time.Duration) {
	for s.now < end {
		s.now = min(end, (s.now-gracePeriod).Truncate(time.Hour)+time.Hour+gracePeriod)
		s.sendTransactions(nil)
		RequireValue(s.machine.gateway.SetManualClock(StartTime.Add(s.now)))
		s.syncCentral(false)
	}
}

func (s *observedStore) runStep(next step) {
	switch next.action {
	case actionUpload:
		s.outbox.lines = append(s.outbox.lines, next.transactions...)
		s.sendTransactions(next.transactions)
	case actionReplay:
		s.sendTransactions(next.transactions)
	case actionCloseDays:
		for _, day := range next.days.ListDays() {
			count := int64(len(slices.DeleteFunc(slices.Clone(s.outbox.lines), func(t *Transaction) bool {
				return GetDay(t.Time) != day
			})))
			RequireValue(s.machine.gateway.CloseDay(ToDate(day), gateway.ControlTotals{TransactionCount: &count},
				gateway.CloseOptions{IsCallerLocal: true}))
		}
	case actionSettle:
		RequireValue(s.machine.gateway.Settle())
	case actionTakeSnapshot:
		s.backup = s.machine.disk.CopyFiles()
	case actionLosePushes:
		s.losesPushes = true
	case faultEmptyDisk:
		s.startGateway(nil)
	case faultOldDisk:
		s.startGateway(s.backup)
		s.backup = nil
	default:
		panic("unexpected action " + next.action)
	}
}

// sendTransactions posts transactions. With a lane, it sends whatever the gateway lacks of the outbox instead.
func (s *observedStore) sendTransactions(transactions []*Transaction) {
	var rejections []gateway.Rejection
	if s.hasLane() {
		rejections = s.outbox.deliverBatch(&s.machine, s.now, math.MaxInt)
	} else if len(transactions) > 0 {
		lines := make([]pos.Line, len(transactions))
		for index, t := range transactions {
			lines[index] = pos.Line{Number: index + 1, Transaction: pos.Transaction{ID: t.Key, Type: t.Type,
				Time: StartTime.Add(t.Time), OriginalID: t.OriginalID, ShopperID: t.Shopper, Items: t.Lines}}
		}
		rejections = RequireValue(s.machine.gateway.Ingest(lines, false)).Rejected
	}
	if len(rejections) > 0 {
		RequireNoError(fmt.Errorf("the gateway rejected %+v", rejections))
	}
}

func (s *observedStore) syncCentral(isForced bool) {
	if s.losesPushes && s.now%time.Hour != gracePeriod { // A retry follows the clock, not an upload.
		return
	}
	for range maxRequestCount {
		request := RequireValue(s.machine.protocol.PollRequest())
		if request == nil {
			return
		}
		push, receiver := request.GetPush(), &s.central
		isLost := s.losesPushes && len(push.GetBlocks()) > 0
		if isLost {
			receiver = new(s.central)
		}
		reply := RequireValue(receiver.HandleRequest(request))
		if push != nil {
			s.pushes = append(s.pushes, observedPush{s.now, proto.CloneOf(push), receiver.State.ListCells(), isLost, isForced})
		}
		if isLost {
			s.machine.protocol.Reset()
			return
		}
		RequireNoError(s.machine.protocol.HandleMessage(reply))
	}
	RequireNoError(NewViolation("endless_sync", "the gateway has sent %d requests", maxRequestCount))
}
