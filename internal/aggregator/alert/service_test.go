package alert

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/access"
	"github.com/storesum/storesum/internal/aggregator/alert/notify"
	"github.com/storesum/storesum/internal/aggregator/audit"
	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/aggregator/storelist"
	"github.com/storesum/storesum/internal/aggregator/userdata"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/wire"
)

const (
	nodeCount, storeCount = 3, 2
	firstDay              = cell.Day(20_000)
)

// world has three services on real tables. It simulates their network, their queries and the destinations.
type world struct {
	t       *testing.T
	catalog *chain.Catalog

	mutex  sync.Mutex
	random *rand.Rand
	nodes  [nodeCount]*testNode
	// isCut is indexed by the sender and the receiver of a message. The receiver nodeCount is the destinations.
	isCut [nodeCount][nodeCount + 1]bool
	// lossPercent is the share of lost requests and replies, and crashPercent that of the writes before which a node dies.
	lossPercent, crashPercent int
	today                     cell.Day
	// lastDays has the last day that each store has sent.
	lastDays [storeCount]cell.Day
	// refusedStore fails each query that names it.
	refusedStore string
	// received has each id's findings, as "RULE DATE STORE", by destination.
	received map[string]map[string][]string
}

// testNode is one process.
type testNode struct {
	*world
	index     int
	directory string
	table     *userdata.Table
	service   *Service
	cancel    context.CancelFunc
	stopped   chan struct{}
	isDead    bool
}

func (n *testNode) GetID() string                { return strconv.Itoa(n.index) }
func (n *testNode) GetCatalog() *chain.Catalog   { return n.catalog }
func (n *testNode) CheckReadiness() error        { return nil }
func (n *testNode) IsPeerResponsive(string) bool { return true }

// deliversMessage takes a random time.
func (w *world) deliversMessage(sender *testNode, receiver int) bool {
	w.mutex.Lock()
	delay := time.Duration(w.random.IntN(50)) * time.Millisecond
	w.mutex.Unlock()
	time.Sleep(delay)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return !sender.isDead && !w.isCut[sender.index][receiver] && w.random.IntN(100) >= w.lossPercent
}

func (n *testNode) ExchangeUserData(_ context.Context, id string, request *wire.UserData) (*wire.UserData, error) {
	index, _ := strconv.Atoi(id)
	n.mutex.Lock()
	isLease := request.Entries[leasePrefix+"evaluation"] != nil || request.Entries[leasePrefix+"delivery"] != nil
	if len(request.Entries) > 0 && !isLease && n.countDead() == 0 && n.random.IntN(100) < n.crashPercent {
		n.isDead = true
	}
	peer := n.nodes[index]
	n.mutex.Unlock()
	if peer == nil || !n.deliversMessage(n, index) {
		return nil, net.ErrClosed
	}
	reply, err := peer.table.HandleExchange(request)
	if !n.deliversMessage(peer, n.index) {
		return nil, net.ErrClosed
	}
	return reply, err
}

// countDead needs w.mutex.
func (w *world) countDead() (count int) {
	for _, n := range w.nodes {
		if n == nil || n.isDead {
			count++
		}
	}
	return count
}

func (n *testNode) receiveNotification(destination string, notification *model.Notification) error {
	if !n.deliversMessage(n, nodeCount) {
		return notify.ErrUnreachable
	}
	n.mutex.Lock()
	// Like a real receiver, it discards an id that it has seen.
	if n.received[destination][notification.ID] == nil {
		for _, finding := range notification.Findings {
			n.received[destination][notification.ID] = append(n.received[destination][notification.ID],
				fmt.Sprint(notification.RuleName, " ", notification.From, " ", finding.Labels[model.DimensionStore]))
		}
	}
	n.mutex.Unlock()
	if !n.deliversMessage(n, nodeCount) {
		return errors.New("the answer was lost")
	}
	return nil
}

func (n *testNode) SendEmail(_ context.Context, _ *chain.SMTP, _ string, notification *model.Notification) error {
	return n.receiveNotification("email", notification)
}

func (n *testNode) SendWebhook(_ context.Context, _ *chain.Webhook, notification *model.Notification) error {
	return n.receiveNotification("webhook", notification)
}

// executeQuery answers a query of one day by store.
func (w *world) executeQuery(_ context.Context, _ *budget.Reservation, query *model.Query) (*model.Result, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if slices.Contains(query.Filter.Store, w.refusedStore) {
		return nil, newInvalidError("store %s is refused", w.refusedStore)
	}
	day, err := cell.ParseDay(query.From)
	ids := []string{"S0", "S1"}
	result := &model.Result{
		ChainRevision: w.catalog.Revision, Directory: model.NewDirectory(ids, make([]uint32, storeCount)),
		Versions:   []model.VersionSegment{{Packed: make([]byte, storeCount)}},
		Dimensions: []model.DimensionColumn{{Name: model.DimensionStore, Labels: ids}}, Measures: []model.MeasureColumn{{}},
	}
	for code, lastDay := range w.lastDays {
		if lastDay < day {
			result.Coverage.Behind.Add(uint32(code))
			continue
		}
		if query.Filter.Store != nil && !slices.Contains(query.Filter.Store, ids[code]) {
			continue
		}
		result.Dimensions[0].Codes = append(result.Dimensions[0].Codes, uint32(code))
		result.Measures[0].Values = append(result.Measures[0].Values, 1)
		result.RowCount++
	}
	return result, err
}

func (w *world) getTime() time.Time {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	// An evaluationInterval passes in each 3 s.
	return w.today.Time().Add(time.Duration(time.Now().Unix()%600/3) * evaluationInterval)
}

func (w *world) startNode(index int, directory string) {
	n := &testNode{world: w, index: index, directory: directory, stopped: make(chan struct{})}
	logger := slog.New(slog.DiscardHandler)
	table, err := userdata.Open(n, directory, logger)
	if err != nil {
		w.t.Fatal(err)
	}
	n.table, n.service = table, NewService(Config{
		Node: n, Table: table.Alerts, Execute: w.executeQuery, Budget: budget.New(1, nil), Sender: n, GetTime: w.getTime,
		StoreLists: &storelist.Service{Table: table}, Audit: audit.NewLog("", nil), Logger: logger,
		Tokens: &access.Authenticator{
			SharedToken: "token", GetCatalog: n.GetCatalog, ConfirmCatalog: func(context.Context) bool { return true },
		},
	})
	var ctx context.Context
	ctx, n.cancel = context.WithCancel(w.t.Context())
	w.changeState(func() { w.nodes[index] = n })
	go func() {
		defer close(n.stopped)
		n.service.Run(ctx)
	}()
}

func (w *world) changeState(change func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	change()
}

func (n *testNode) stopNode() {
	n.changeState(func() { n.isDead = true })
	n.cancel()
	err := n.table.Close()
	<-n.stopped
	if err != nil {
		n.t.Error(err)
	}
}

func startWorld(t *testing.T, seed uint64) *world {
	file := &chainfile.File{
		Regions: []chain.Named{{ID: "r"}},
		Stores:  []chainfile.FileStore{{ID: "S0", Region: "r", TimeZone: "UTC"}, {ID: "S1", Region: "r", TimeZone: "UTC"}},
		Notifications: &chain.Notifications{
			SMTP:     &chain.SMTP{Address: "localhost:25", From: "a@example.com", Recipients: []string{"@example.com"}},
			Webhooks: []chain.Webhook{{ID: "hook", URL: "https://example.com"}},
		},
	}
	for index := range nodeCount {
		file.Aggregators = append(file.Aggregators, chainfile.FileAggregator{
			ID: strconv.Itoa(index), SyncAddress: fmt.Sprintf("a%d:1", index), HTTPAddress: fmt.Sprintf("a%d:2", index),
		})
	}
	catalog, err := chainfile.Compile(file, nil)
	if err != nil {
		t.Fatal(err)
	}
	w := &world{
		t: t, catalog: catalog, random: rand.New(rand.NewPCG(seed, 0)), today: firstDay,
		lastDays: [storeCount]cell.Day{firstDay - 1, firstDay - 1},
		received: map[string]map[string][]string{"email": {}, "webhook": {}},
	}
	for index := range nodeCount {
		w.startNode(index, t.TempDir())
	}
	time.Sleep(2 * time.Second) // The tables catch up.
	t.Cleanup(func() {
		for _, n := range w.nodes {
			n.stopNode()
		}
		time.Sleep(time.Minute) // The last exchanges end.
	})
	return w
}

// saveRule saves one that reports each store's yesterday.
func (w *world) saveRule(name string, stores ...string) {
	service := w.nodes[0].service
	principal, err := service.Tokens.Authenticate(w.t.Context(), "token")
	if err == nil {
		err = service.SaveRule(w.t.Context(), nil, principal, model.Rule{
			ID: fmt.Sprintf("%016s", name), Name: name, Kind: model.RuleThreshold, Column: "units", Above: new(int64(0)),
			Query: model.Query{
				Range: "yesterday", GroupBy: []string{model.DimensionStore}, Filter: model.Filter{Store: stores},
			},
			Emails: []string{"vi@example.com"}, Webhooks: []string{"hook"},
		})
	}
	if err != nil {
		w.t.Fatal(err)
	}
}

// listMissing returns the findings of the rule name, from firstDay on, that a destination lacks.
func (w *world) listMissing(name string, stores ...string) (missing []string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for destination, findingsByID := range w.received {
		isReceived := map[string]bool{}
		for _, findings := range findingsByID {
			for _, finding := range findings {
				isReceived[finding] = true
			}
		}
		for day := firstDay - 1; day < w.today; day++ {
			for _, store := range stores {
				if finding := fmt.Sprint(name, " ", day, " ", store); !isReceived[finding] {
					missing = append(missing, destination+" "+finding)
				}
			}
		}
	}
	return missing
}

// restartDeadNodes gives each an empty disk, if the others have caught up, with a chance of one half.
func (w *world) restartDeadNodes(random *rand.Rand) {
	for index, n := range w.nodes {
		var isDead bool
		w.changeState(func() { isDead = n.isDead })
		if !isDead {
			continue
		}
		n.stopNode()
		if random.IntN(2) == 0 && w.nodes[(index+1)%nodeCount].table.Alerts.ConfirmCurrent() == nil &&
			w.nodes[(index+2)%nodeCount].table.Alerts.ConfirmCurrent() == nil {
			n.directory = w.t.TempDir()
		}
		w.startNode(index, n.directory)
	}
}

// Set STORESUM_ALERT_SEEDS for more seeds.
func TestNoFindingIsLostThroughRandomFaults(t *testing.T) {
	seedCount, _ := strconv.Atoi(os.Getenv("STORESUM_ALERT_SEEDS"))
	for seed := range uint64(max(seedCount, 8)) {
		synctest.Test(t, func(t *testing.T) {
			w, random := startWorld(t, seed), rand.New(rand.NewPCG(seed, 1))
			w.saveRule("all")
			w.saveRule("one", "S1")
			for range 30 {
				w.changeState(func() {
					w.lossPercent, w.crashPercent = 20*random.IntN(2), 15*random.IntN(2)
					sender, receiver := random.IntN(nodeCount), random.IntN(nodeCount+1)
					switch random.IntN(6) {
					case 0: // A store is at most a day late, as long as a threshold waits.
						w.lastDays = [storeCount]cell.Day{w.today - cell.Day(random.IntN(2)), w.today - cell.Day(random.IntN(2))}
						w.today++
					case 1:
						w.lastDays[random.IntN(storeCount)] = w.today - 1
					case 2, 3:
						w.isCut[sender][receiver] = true
					case 4:
						w.isCut = [nodeCount][nodeCount + 1]bool{}
					case 5:
						w.nodes[sender].isDead = true
					}
				})
				time.Sleep(time.Duration(random.IntN(12_000)) * time.Millisecond)
				w.restartDeadNodes(random)
			}
			// One node never reaches the destinations again.
			w.changeState(func() {
				w.lossPercent, w.crashPercent, w.isCut = 0, 0, [nodeCount][nodeCount + 1]bool{}
				w.isCut[random.IntN(nodeCount)][nodeCount] = true
				w.lastDays = [storeCount]cell.Day{w.today - 1, w.today - 1}
			})
			w.restartDeadNodes(random)
			listMissing := func() []string { return append(w.listMissing("all", "S0", "S1"), w.listMissing("one", "S1")...) }
			for start := time.Now(); len(listMissing()) > 0; time.Sleep(time.Second) {
				if time.Since(start) > 2*maxRetryDelay {
					t.Fatalf("seed %d: the destinations lack %q", seed, listMissing())
				}
			}
		})
	}
}

func TestRuleRecoversFromAClockInTheFuture(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := startWorld(t, 0)
		w.saveRule("all")
		for _, today := range []cell.Day{firstDay, firstDay + 1000, firstDay, firstDay + 1, firstDay + 2} {
			w.changeState(func() { w.today = today })
			time.Sleep(30 * time.Second)
		}
		w.changeState(func() { w.lastDays = [storeCount]cell.Day{firstDay + 1, firstDay + 1} })
		time.Sleep(30 * time.Second)
		if missing := w.listMissing("all", "S0", "S1"); len(missing) > 0 {
			t.Errorf("the destinations lack %q", missing)
		}
	})
}

func TestRefusalOfAMergedQueryReachesOnlyItsStoresRule(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := startWorld(t, 0)
		w.saveRule("S0", "S0")
		w.saveRule("S1", "S1")
		time.Sleep(30 * time.Second)
		w.changeState(func() {
			w.refusedStore, w.today, w.lastDays = "S0", firstDay+1, [storeCount]cell.Day{firstDay, firstDay}
		})
		time.Sleep(30 * time.Second)
		service := w.nodes[0].service
		principal, _ := service.Tokens.Authenticate(t.Context(), "token")
		list, err := service.ListRules(principal, func(int) error { return nil })
		missing := w.listMissing("S1", "S1")
		if err != nil || list.Rules[0].Problem != "store S0 is refused" || list.Rules[1].Problem != "" || len(missing) > 0 {
			t.Errorf("the rules are %+v, error %v, and the destinations lack %q", list, err, missing)
		}
	})
}

func TestEvictionKeepsPendingNotifications(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := startWorld(t, 0)
		w.saveRule("sent")
		time.Sleep(30 * time.Second)
		w.changeState(func() {
			w.isCut = [nodeCount][nodeCount + 1]bool{{nodeCount: true}, {nodeCount: true}, {nodeCount: true}}
		})
		w.saveRule("pending")
		time.Sleep(30 * time.Second)
		store := &w.nodes[0].service.store
		countBefore, err := len(store.getSnapshot().notifications), store.evictHistory(0)
		kept := store.getSnapshot().notifications
		if err != nil || countBefore != 2 || len(kept) != 1 || !kept[0].isPending() {
			t.Errorf("%d of %d notifications are kept, error %v; expected the pending one of 2", len(kept), countBefore, err)
		}
	})
}
