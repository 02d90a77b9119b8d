// Package storehost runs the benchmark's stores in child processes, so that their handshakes and garbage collection do
// not delay the query generator, and so that no process exceeds its file descriptor limit. Each store is a real
// uplink.Client with its own connection and certificate, over a scripted source.
package storehost

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/rpc"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/tools/shaper"
)

// prepareConcurrency bounds the stores that connect and send their first delta at once, before the storm.
const prepareConcurrency = 256

// Script is what one store sends.
type Script struct {
	BundleDirectory string
	// IsOffline takes the store's link down between the first delta and the storm.
	IsOffline bool
	// LacksTickets discards the store's TLS session tickets before the storm, as their expiry or a restart does.
	LacksTickets bool
	// Start is the encoded wire.Summary that the aggregators hold.
	Start []byte
	// Deltas holds consecutive encoded wire.Delta values: one before the storm, one in the storm and, for a
	// live store, one for a single update.
	Deltas [][]byte
}

// PrepareRequest starts the stores.
type PrepareRequest struct {
	Scripts []Script
	Link    shaper.Shape
}

// StormRequest schedules the storm.
type StormRequest struct {
	Start time.Time
	// HasBurst makes every live store release at Start.
	HasBurst bool
	// WaitsForBackoff leaves each offline store to find its restored link at its next retry, instead of dialing at Start.
	WaitsForBackoff bool
	// SingleInterval separates the single updates, which continue until the storm is acknowledged.
	SingleInterval time.Duration
}

// AckLatencies holds the times from release, or link restoration, to acknowledgement.
type AckLatencies struct{ Offline, Burst, Single []time.Duration }

// store is one hosted store.
type store struct {
	id        string
	isOffline bool
	source    *scriptedSource
	link      link
	bundle    *bundle.Bundle
	client    *uplink.Client

	mutex sync.Mutex
	// ackTimes holds the time of the first acknowledgement of each state of source.
	ackTimes []time.Time
	// acked[i] is closed when ackTimes[i] is set.
	acked []chan struct{}
}

func (s *store) recordAck(version uint64) {
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, state := range s.source.states {
		if state.Version <= version && s.ackTimes[index].IsZero() {
			s.ackTimes[index] = now
			close(s.acked[index])
		}
	}
}

func (s *store) discardTickets() {
	for _, aggregator := range s.bundle.Catalog.Aggregators {
		s.bundle.BuildGatewayTLS(aggregator.ID, nil).ClientSessionCache.Put("", nil) // That cache has a single key.
	}
}

// release is one released version that awaits its acknowledgement.
type release struct {
	store      *store
	stateIndex int
	start      time.Time
}

func (s *store) releaseNext(start time.Time) release {
	stateIndex := s.source.releaseNext()
	s.client.Notify()
	return release{s, stateIndex, start}
}

func (r release) waitForAck(ctx context.Context) (time.Duration, error) {
	select {
	case <-r.store.acked[r.stateIndex]:
		return r.store.ackTimes[r.stateIndex].Sub(r.start), nil
	case <-ctx.Done():
		return 0, fmt.Errorf("store %s has no acknowledgement, with status %+v: %w",
			r.store.id, r.store.client.GetStatus(), context.Cause(ctx))
	}
}

func waitForAcks(ctx context.Context, releases []release) (latencies []time.Duration, err error) {
	latencies = make([]time.Duration, len(releases))
	for index := 0; index < len(releases) && err == nil; index++ {
		latencies[index], err = releases[index].waitForAck(ctx)
	}
	return latencies, err
}

// AckTimeout bounds the wait for the acknowledgements of one phase.
const AckTimeout = 3 * time.Minute

// Host is the RPC service of one child process.
type Host struct {
	ctx      context.Context
	fail     context.CancelCauseFunc
	stores   []*store
	counters trafficCounters
}

// Serve runs a Host on connection until the parent closes it.
func Serve(ctx context.Context, connection io.ReadWriteCloser) error {
	host := &Host{}
	host.ctx, host.fail = context.WithCancelCause(ctx)
	defer host.fail(nil)
	server := rpc.NewServer()
	if err := server.Register(host); err != nil {
		return err
	}
	server.ServeConn(connection)
	return nil
}

// Prepare connects the stores, waits until each one's first delta is acknowledged, and takes the offline stores' links
// down.
func (h *Host) Prepare(request *PrepareRequest, _ *struct{}) error {
	timeoutContext, cancel := context.WithTimeout(h.ctx, AckTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(timeoutContext)
	if request.Link == (shaper.Shape{}) { // Slow links limit the load by themselves.
		group.SetLimit(prepareConcurrency)
	}
	h.stores = make([]*store, len(request.Scripts))
	for index := range request.Scripts {
		group.Go(func() (err error) {
			h.stores[index], err = h.startStore(&request.Scripts[index], request.Link)
			if err != nil {
				return err
			}
			_, err = h.stores[index].releaseNext(time.Now()).waitForAck(ctx)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for index, s := range h.stores {
		s.link.setDown(s.isOffline)
		if request.Scripts[index].LacksTickets {
			s.discardTickets()
		}
	}
	runtime.GC()
	return nil
}

func (h *Host) startStore(script *Script, shape shaper.Shape) (*store, error) {
	loaded, err := bundle.Load(script.BundleDirectory)
	if err != nil {
		return nil, err
	}
	s := &store{id: loaded.ID, isOffline: script.IsOffline, bundle: loaded}
	s.link = link{shaper: shaper.Link{Shape: shape}, counters: &h.counters}
	s.source, err = newScriptedSource(script, func(err error) { h.fail(fmt.Errorf("store %s: %w", s.id, err)) })
	if err != nil {
		return nil, err
	}
	for range s.source.states {
		s.ackTimes, s.acked = append(s.ackTimes, time.Time{}), append(s.acked, make(chan struct{}))
	}
	s.client = uplink.New(uplink.Config{
		Source: s.source, Bundle: loaded, Catalog: loaded.Catalog, Snapshot: loaded.Snapshot, Dial: s.link.dial,
		OnAck: s.recordAck, Logger: slog.New(slog.DiscardHandler),
		OnCatalog: func(_, _ catalogfile.Content) error {
			h.counters.installedCatalogCount.Add(1)
			return nil
		},
	})
	go func() { h.fail(s.client.Run(h.ctx)) }()
	return s, nil
}

// Storm runs the storm and returns once every release is acknowledged.
func (h *Host) Storm(request *StormRequest, latencies *AckLatencies) (err error) {
	if err := SleepUntil(h.ctx, request.Start); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(h.ctx, AckTimeout)
	defer cancel()
	var offline, burst, singles []release
	var liveStores []*store
	for _, s := range h.stores {
		if s.isOffline {
			s.link.setDown(false)
			offline = append(offline, s.releaseNext(request.Start))
			if !request.WaitsForBackoff {
				s.client.Reconnect()
			}
			continue
		}
		liveStores = append(liveStores, s)
		if request.HasBurst {
			burst = append(burst, s.releaseNext(request.Start))
		}
	}
	singlesContext, stopSingles := context.WithCancel(ctx)
	var sender sync.WaitGroup
	sender.Go(func() { singles = sendSingles(singlesContext, liveStores, request) })
	latencies.Offline, err = waitForAcks(ctx, offline)
	if err == nil {
		latencies.Burst, err = waitForAcks(ctx, burst)
	}
	stopSingles()
	sender.Wait()
	if err == nil {
		latencies.Single, err = waitForAcks(ctx, singles)
	}
	return err
}

// singleStride is prime, so consecutive single updates come from stores of different shards and no store repeats.
const singleStride = 65537

// sendSingles releases one live store's next version at each interval, until ctx ends or every store has been used.
func sendSingles(ctx context.Context, liveStores []*store, request *StormRequest) (singles []release) {
	for index := range liveStores {
		start := request.Start.Add(time.Duration(index+1) * request.SingleInterval)
		if SleepUntil(ctx, start) != nil {
			break
		}
		singles = append(singles, liveStores[index*singleStride%len(liveStores)].releaseNext(start))
	}
	return singles
}
