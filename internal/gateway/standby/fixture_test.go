package standby_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/gateway"
	"github.com/storesum/storesum/internal/gateway/server"
	"github.com/storesum/storesum/internal/gateway/standby"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/lane"
	"github.com/storesum/storesum/internal/vfs"
	"github.com/storesum/storesum/internal/vfs/memfs"
	"github.com/storesum/storesum/internal/wire"
	"github.com/storesum/storesum/test/store/storetest"
)

const (
	takeoverTimeout, replaceTimeout = 4 * time.Second, 5 * time.Minute
	// recoveryTimeout exceeds every delay but replaceTimeout.
	recoveryTimeout = 20 * takeoverTimeout
	token           = "token"
)

// store has two machines with real gateways, handlers and transports, and one aggregator. It needs a synctest bubble.
type store struct {
	*testing.T
	catalog  *chain.Catalog
	machines [2]*machine
	// isPartitioned stalls the traffic between the machines.
	isPartitioned atomic.Bool
	// hasLoopbackPeer makes each machine reach itself in place of its peer.
	hasLoopbackPeer bool
	// allowsFencedDays accepts the report of a fenced gateway, which otherwise fails the test.
	allowsFencedDays atomic.Bool
	// tasks has every goroutine of the test.
	tasks sync.WaitGroup

	mutex    sync.Mutex
	now      time.Time
	central  storetest.Central
	observer storetest.PushObserver
	// adoptionCount counts the requests for the central state, and claimantCount the gateways that have been opened.
	adoptionCount, claimantCount uint64
	// confirmed has the line of each confirmed sale. No till sends one again.
	confirmed []string
	saleCount int
	// traffic has every byte between the machines.
	traffic bytes.Buffer
}

// machine outlives its processes.
type machine struct {
	store     *store
	index     int
	key       string
	isOffline atomic.Bool
	// isDiskHung is only what the disk's monitor reports: a blocked write holds a mutex, which stops synctest's clock.
	isDiskHung atomic.Bool
	// syncDelay is that of each sync of a file, in nanoseconds.
	syncDelay atomic.Int64
	process   atomic.Pointer[process]
}

type process struct {
	*standby.Machine
	disk     *memfs.Directory
	listener pipeListener
	handler  http.Handler
	// isDead ends all of the process's effects on others.
	isDead atomic.Bool
	stop   func()
	// exitError is the result of Run under store.hasLoopbackPeer.
	exitError atomic.Pointer[error]
}

// newStore returns a store whose machines are not started.
func newStore(t *testing.T) *store {
	s := &store{T: t, catalog: storetest.GetCatalog().Clone(), now: storetest.StartTime.Add(9 * time.Hour)}
	s.catalog.Stores[0].Lanes, s.observer = []chain.Lane{{ID: "a"}}, storetest.PushObserver{}
	for index := range s.machines {
		s.machines[index] = &machine{store: s, index: index, key: strings.Repeat("k", standby.MinKeyBytes)}
	}
	t.Cleanup(func() {
		for _, m := range s.machines {
			m.kill()
		}
		s.tasks.Wait()
		time.Sleep(recoveryTimeout) // The connections' timeouts end.
	})
	return s
}

// newPairedStore has released an hour, and has unreleased sales.
func newPairedStore(t *testing.T) (_ *store, active, passive *machine) {
	s := newStore(t)
	s.machines[0].start(nil)
	s.machines[1].start(nil)
	active = s.waitUntilMirrored()
	s.requireSales(active)
	s.advanceClock(2 * time.Hour)
	s.requireSales(active)
	time.Sleep(takeoverTimeout)
	return s, active, active.getPeer()
}

func (s *store) requireNoError(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *store) getTime() time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.now
}

func (m *machine) getPeer() *machine { return m.store.machines[1-m.index] }

func (m *machine) start(files map[string][]byte) {
	s, p := m.store, &process{disk: memfs.New(files), listener: pipeListener{make(chan net.Conn), make(chan struct{})}}
	dial := func(ctx context.Context) (net.Conn, error) { return m.dialPeer(ctx, p) }
	transport, err := standby.NewTransport(&url.URL{Scheme: "http", Host: "peer"}, dial, []byte(m.key), token)
	s.requireNoError(err)
	logger := slog.New(slog.NewTextHandler(s.Output(), nil)).With("machine", m.index)
	p.Machine, err = standby.NewMachine(standby.Config{
		Directory: slowDirectory{p.disk, m}, IsLocalFile: gateway.IsLocalFile, Transport: transport, Logger: logger,
		TakeoverTimeout: takeoverTimeout, ReplaceTimeout: replaceTimeout, ManualTime: s.getTime(),
		ReadEpoch: func(directory vfs.Directory) (uint64, bool, error) {
			return gateway.ReadEpoch(gateway.Config{Directory: directory, Catalog: s.catalog, Logger: logger})
		},
		StartService: func(ctx context.Context, guard *standby.Guard, now time.Time) (*standby.Service, error) {
			return m.startService(ctx, p, guard, gateway.Config{ManualTime: now, Logger: logger})
		},
		OnInstalled: func() error { return gateway.MarkInstalledCopy(p.disk) },
		IsDiskHung:  m.isDiskHung.Load,
	})
	s.requireNoError(err)
	p.handler = server.NewStandbyHandler(server.StandbyConfig{
		POSToken: "pos", AdminToken: token, Metrics: prometheus.NewRegistry(),
		GetState: p.GetState, SetManualClock: p.SetManualClock,
	})
	ctx, cancel := context.WithCancel(context.Background())
	httpServer := &http.Server{Handler: p.Machine, ReadHeaderTimeout: time.Second}
	p.stop = sync.OnceFunc(func() { cancel(); _ = httpServer.Close() })
	s.tasks.Go(func() { _ = httpServer.Serve(p.listener) })
	s.tasks.Go(func() {
		if err := p.Run(ctx); s.hasLoopbackPeer {
			p.exitError.Store(&err)
		} else if err != nil && !p.isDead.Load() {
			s.Errorf("machine %d has exited: %v", m.index, err)
		}
	})
	m.process.Store(p)
}

// kill returns the disk, which the process no longer changes.
func (m *machine) kill() *memfs.Directory {
	p := m.process.Load()
	if p == nil {
		return nil
	}
	p.isDead.Store(true)
	p.disk.SetWriteHook(func() error { return errors.New("the process is dead") })
	p.stop()
	return p.disk
}

func (m *machine) startService(
	ctx context.Context, p *process, guard *standby.Guard, config gateway.Config,
) (*standby.Service, error) {
	config.Directory, config.Standby, config.Catalog = guard.GetDirectory(), guard, m.store.catalog
	node, err := gateway.Open(config)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	isStopped, isFenced := make(chan struct{}), &atomic.Bool{}
	go func() {
		defer close(isStopped)
		m.runUplink(ctx, p, node, guard, isFenced)
	}()
	return &standby.Service{
		Handler: server.NewHandler(server.Config{
			Gateway: node, POSToken: "pos", AdminToken: token, Metrics: prometheus.NewRegistry(), Guard: guard,
			GetState: p.GetState, GetSyncStatus: func() server.SyncStatus { return server.SyncStatus{} },
		}),
		ReadHealth: func() standby.Health {
			health := standby.Health{IsFenced: isFenced.Load(), IsFailing: node.CheckReady() != nil}
			health.Time = node.GetStatus().Time
			if m.isOffline.Load() {
				health.SyncError = "the WAN is down"
			}
			return health
		},
		OnChange: func() {},
		Stop:     func() error { cancel(); <-isStopped; return node.Close() },
	}, nil
}

// runUplink delays each message, so a fault can fall between a request and its effect, and between that and the reply.
func (m *machine) runUplink(
	ctx context.Context, p *process, node *gateway.Gateway, guard *standby.Guard, isFenced *atomic.Bool,
) {
	s := m.store
	s.mutex.Lock()
	s.claimantCount++
	protocol := uplink.NewProtocol(0, node, s.claimantCount)
	s.mutex.Unlock()
	protocol.Pair = guard
	isDelivered := func() bool {
		time.Sleep(20 * time.Millisecond)
		return !m.isOffline.Load() && !p.isDead.Load()
	}
	for ctx.Err() == nil {
		if !isDelivered() {
			continue
		}
		request, err := protocol.PollRequest()
		if request == nil && err == nil {
			time.Sleep(100 * time.Millisecond)
			continue
		}
		var reply *wire.AggregatorMessage
		if err == nil && isDelivered() {
			reply = s.answerRequest(request)
		}
		if reply == nil || !isDelivered() || protocol.HandleMessage(reply) != nil {
			protocol.Reset()
		}
		isFenced.Store(protocol.IsFenced())
	}
}

func (s *store) answerRequest(request *wire.GatewayMessage) (reply *wire.AggregatorMessage) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if request.GetFencedDays() != nil && s.allowsFencedDays.Load() {
		saved := &wire.AggregatorMessage_ConflictSaved{ConflictSaved: true}
		return &wire.AggregatorMessage{RequestId: request.RequestId, Body: saved}
	}
	if request.GetRestore() != nil {
		s.adoptionCount++
	}
	err := storetest.CatchFailure(func() {
		s.observer.ObservePush(request.GetPush())
		reply = storetest.RequireValue(s.central.HandleRequest(request))
	})
	if err != nil {
		s.Error(err)
	}
	if written := s.central.State.Summary.GetEpoch(); reply.GetRefusal() != nil &&
		written > request.GetPush().GetSummary().GetEpoch() {
		reply.GetRefusal().Reason, reply.GetRefusal().WrittenEpoch = wire.Refusal_FENCED, written
	}
	return reply
}

// call returns 0 if the machine is dead before the reply.
func (m *machine) call(method, target, body string) (status int, reply string) {
	p, recorder := m.process.Load(), httptest.NewRecorder()
	if p == nil || p.isDead.Load() {
		return 0, ""
	}
	request := httptest.NewRequest(method, target, strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+token)
	handler := p.GetHandler()
	if handler == nil {
		handler = p.handler
	}
	handler.ServeHTTP(recorder, request)
	if p.isDead.Load() {
		return 0, ""
	}
	return recorder.Code, recorder.Body.String()
}

func (m *machine) postLines(lines []string) (status int, reply string) {
	header := lane.Header{
		Version: lane.Version, Lane: "a", Outbox: "1", IsRestart: true, Since: storetest.StartTime,
		Through: m.store.getTime(),
	}
	return m.call(http.MethodPost, "/v1/transactions?"+header.Encode().Encode(), strings.Join(lines, "\n"))
}

// postSales sends saleCount new sales once, and requires a reply within 2 s.
func (s *store) postSales(m *machine, saleCount int) (status int, reply string) {
	var lines []string
	s.mutex.Lock()
	for range saleCount {
		s.saleCount++
		lines = append(lines, fmt.Sprintf(`{"id":"receipt-%d","type":"sale","time":%q,"shopper":"s%[1]d",`+
			`"lines":[{"category":"milk","units":1,"amount_cents":100}]}`, s.saleCount, s.now.Format(time.RFC3339)))
	}
	s.mutex.Unlock()
	start := time.Now()
	status, reply = m.postLines(lines)
	if wait := time.Since(start); wait >= 2*time.Second {
		s.Errorf("a till has waited %v for machine %d", wait, m.index)
	}
	if status == http.StatusOK {
		if !strings.Contains(reply, fmt.Sprintf(`"accepted":%d,`, saleCount)) {
			s.Errorf("the reply to %d sales is %.300s", saleCount, reply)
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.confirmed = append(s.confirmed, lines...)
	}
	return status, reply
}

func (s *store) requireSales(m *machine) {
	s.Helper()
	if status, reply := s.postSales(m, 30); status != http.StatusOK {
		s.Fatalf("machine %d answers %d %s", m.index, status, reply)
	}
}

func (s *store) requireRefusal(m *machine, reason string) {
	s.Helper()
	if status, reply := s.postSales(m, 1); status != http.StatusServiceUnavailable || !strings.Contains(reply, reason) {
		s.Fatalf("machine %d answers %d %s, expected 503 with %q", m.index, status, reply, reason)
	}
}

func (s *store) advanceClock(step time.Duration) {
	s.mutex.Lock()
	s.now = s.now.Add(step)
	body := fmt.Sprintf(`{"time":%q}`, s.now.Format(time.RFC3339))
	s.mutex.Unlock()
	for _, m := range s.machines {
		m.call(http.MethodPost, "/v1/clock", body)
	}
}

// waitUntilState returns a live machine whose state satisfies isExpected.
func (s *store) waitUntilState(timeout time.Duration, isExpected func(standby.State) bool) *machine {
	s.Helper()
	var states [2]standby.State
	for start := time.Now(); time.Since(start) < timeout; time.Sleep(takeoverTimeout / 8) {
		for index, m := range s.machines {
			if p := m.process.Load(); p != nil && !p.isDead.Load() {
				states[index] = p.GetState()
				if isExpected(states[index]) {
					return m
				}
			}
		}
	}
	s.Fatalf("after %v the states are %+v", timeout, states)
	return nil
}

func (s *store) waitUntilActive() *machine {
	s.Helper()
	return s.waitUntilState(recoveryTimeout, func(state standby.State) bool { return state.Role == standby.Active })
}

// waitUntilMirrored also requires a confirmed request, since a machine learns only from one that its peer is gone.
func (s *store) waitUntilMirrored() *machine {
	s.Helper()
	for {
		m := s.waitUntilState(recoveryTimeout, func(state standby.State) bool { return state.IsMirrored })
		if status, _ := m.postLines(nil); status == http.StatusOK && m.process.Load().GetState().IsMirrored {
			return m
		}
	}
}

// requireOneHistory requires that m has every confirmed sale and syncs, and that nothing has been adopted or flagged.
func (s *store) requireOneHistory(m *machine) {
	s.Helper()
	s.mutex.Lock()
	confirmed := s.confirmed
	s.mutex.Unlock()
	if _, reply := m.postLines(confirmed); !strings.Contains(reply, fmt.Sprintf(`"duplicates":%d,`, len(confirmed))) {
		s.Errorf("the reply to the %d confirmed sales is %.300s", len(confirmed), reply)
	}
	s.advanceClock(2 * time.Hour)
	time.Sleep(takeoverTimeout)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	summary := s.central.State.Summary
	if s.adoptionCount > 0 || summary.GetReleasedThrough() < s.now.Add(-2*time.Hour).Unix() {
		s.Errorf("there were %d adoptions, and at %v the central summary is %v", s.adoptionCount, s.now, summary)
	}
	for _, gap := range summary.GetGaps() {
		if gap.Reason != wire.Gap_MISSING_LANE && !gap.Reason.IsSilence() { // The till claims only what it posts.
			s.Errorf("the store has the gap %v", gap)
		}
	}
}

type pipeListener struct {
	connections chan net.Conn
	isClosed    chan struct{}
}

func (l pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.isClosed:
		return nil, net.ErrClosed
	}
}

func (l pipeListener) Close() error   { close(l.isClosed); return nil }
func (l pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

func (m *machine) dialPeer(ctx context.Context, own *process) (net.Conn, error) {
	s, peer := m.store, m.getPeer().process.Load()
	if s.hasLoopbackPeer {
		peer = own
	}
	if peer == nil {
		return nil, errors.New("connection refused")
	}
	if s.isPartitioned.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	near, nearRelay := net.Pipe()
	farRelay, far := net.Pipe()
	select {
	case peer.listener.connections <- far:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	// Each direction has a buffer, and delivers what it holds after a partition, even if its sender has closed.
	forward := func(from, to net.Conn, source *process) {
		packets := make(chan []byte, 1024)
		s.tasks.Go(func() {
			defer to.Close()
			for packet := range packets {
				time.Sleep(time.Millisecond)
				for s.isPartitioned.Load() && s.Context().Err() == nil {
					time.Sleep(50 * time.Millisecond)
				}
				_, _ = to.Write(packet) // The receiver has closed.
			}
		})
		defer close(packets)
		for buffer := make([]byte, 64<<10); ; {
			count, err := from.Read(buffer)
			if err != nil {
				packets <- nil
				return
			} else if !source.isDead.Load() {
				s.mutex.Lock()
				s.traffic.Write(buffer[:count])
				s.mutex.Unlock()
				packets <- bytes.Clone(buffer[:count])
			}
		}
	}
	s.tasks.Go(func() { forward(nearRelay, farRelay, own) })
	s.tasks.Go(func() { forward(farRelay, nearRelay, peer) })
	return near, nil
}

type slowDirectory struct {
	*memfs.Directory
	machine *machine
}

func (d slowDirectory) Open(name string) (vfs.File, error) {
	file, err := d.Directory.Open(name)
	return slowFile{file, d.machine}, err
}

type slowFile struct {
	vfs.File
	machine *machine
}

func (f slowFile) Sync() error {
	time.Sleep(time.Duration(f.machine.syncDelay.Load()))
	return f.File.Sync()
}
