// Package register holds an aggregator's catalog. It runs package control on a real disk, network and clock, with
// signed catalogs as the values, and adopts what other holders of the catalog hand back after a loss.
package register

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/storesum/storesum/internal/aggregator/control"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/signed"
	"github.com/storesum/storesum/internal/wire"
)

const (
	maxQueuedTasks = 1024
	// maxRecentValues is how many revisions a peer may lag and still be sent only the objects that have changed.
	maxRecentValues = 3
)

var errStopped = errors.New("the aggregator is stopping")

// Config configures a Register. Every field is required.
type Config struct {
	Bundle        *bundle.Bundle
	DataDirectory string
	Logger        *slog.Logger
	// Activate puts a durable change into force.
	Activate func(Content) error
	// Send leads to HandleMessage at the aggregator nodeID. It never blocks, and may drop the message.
	Send func(nodeID string, message *wire.PeerMessage)
	// IsStartConfirmed reports whether running aggregators have had the time to send a newer catalog.
	IsStartConfirmed func() bool
	// HasStateSince reports whether the disk has a state of minEpoch or later for a store of shard.
	HasStateSince func(shard chain.ShardCode, minEpoch uint64) bool
}

// Content is all that a node knows of the catalog. It is immutable.
type Content struct {
	*Value
	// Forks are the signed branches that Snapshot neither contains nor precedes. They are a set that grows, and spreads
	// between the nodes without a vote, until a header descends from them.
	Forks []*signed.Snapshot
}

// Register is safe for concurrent use. One goroutine runs its tasks, so a slow disk delays no replica and no query.
type Register struct {
	config  Config
	tasks   chan func()
	stopped chan struct{}
	status  atomic.Pointer[Status]

	// The goroutine of Run owns the remaining fields.
	core    *control.Node[*Value]
	content Content
	// recent ends with the installed value. Each has all the objects of the one before it, or their successors.
	recent []*Value
	// bundleSnapshot is what the bundle's file holds.
	bundleSnapshot *signed.Snapshot
	// savedSnapshot is what both catalog files of the data directory hold, or nil if that is unknown.
	savedSnapshot *signed.Snapshot
	origin        int64
	// received is the last proposal that was decoded.
	received *Value
	peers    map[string]*peer
	adoption adoption
	errorLog rate.Sometimes
}

// Open loads the newest catalog of the data directory and the bundle. It calls no function of config.
func Open(config Config) (*Register, error) {
	r := &Register{
		config: config, tasks: make(chan func(), maxQueuedTasks), stopped: make(chan struct{}), peers: map[string]*peer{},
		errorLog: rate.Sometimes{First: 10, Interval: time.Second}, bundleSnapshot: config.Bundle.Snapshot,
	}
	value, err := r.loadValue()
	if err != nil {
		return nil, err
	}
	r.content = Content{value, dropMergedForks(r.loadForks(), value)}
	r.saveInBundle(value)
	r.loadOrigin()
	state, proposed := r.loadState()
	start := time.Now()
	r.recent = []*Value{r.content.Value}
	r.core = control.NewNode(control.Config[*Value]{
		ID: config.Bundle.ID, Host: host{r}, GetTime: func() time.Duration { return time.Since(start) },
		GetRandom: rand.Uint64,
	}, r.content.Value, state, proposed)
	if config.Bundle.Snapshot != nil {
		r.addOffer(config.Bundle.Snapshot)
	}
	r.publishStatus()
	return r, nil
}

// Run takes part in the protocol until ctx ends.
func (r *Register) Run(ctx context.Context) {
	defer close(r.stopped)
	for ticks := time.Tick(control.TickInterval); ; {
		r.advanceOffers()
		r.core.Advance()
		r.publishStatus()
		select {
		case <-ctx.Done():
			r.core.Stop()
			return
		case <-ticks:
		case task := <-r.tasks:
			task()
		}
	}
}

// runTask runs start on the goroutine of Run, and waits until finish has been called, which may be in a later task.
func runTask[Result any](ctx context.Context, r *Register, start func(finish func(Result, error))) (Result, error) {
	var result, none Result
	errs := make(chan error, 1)
	task := func() { start(func(finished Result, err error) { result = finished; errs <- err }) }
	for tasks := r.tasks; ; tasks = nil {
		select {
		case tasks <- task:
		case err := <-errs:
			return result, err
		case <-ctx.Done():
			return none, ctx.Err()
		case <-r.stopped:
			return none, errStopped
		}
	}
}

// Status is the state of a Register at one time.
type Status struct {
	control.Status
	Content
	// IsAdopting means that the node has been offered a later header than it has installed.
	IsAdopting bool
	// origin is the Unix time, in nanoseconds, at which the oldest known data directory was created.
	origin int64
}

// GetStatus does not wait for the disk.
func (r *Register) GetStatus() *Status { return r.status.Load() }

func (r *Register) publishStatus() {
	isLater := func(o *offer) bool { return !r.content.Snapshot.Contains(o.snapshot.HeadHash()) }
	r.status.Store(&Status{r.core.GetStatus(), r.content, slices.ContainsFunc(r.adoption.offers, isLater), r.origin})
}

func (r *Register) setContent(content Content) error {
	if err := r.config.Activate(content); err != nil {
		return err
	}
	r.content = content
	r.publishStatus()
	return nil
}

// logError logs at a limited rate, and returns err.
func (r *Register) logError(message string, err error, attributes ...any) error {
	if err != nil {
		r.errorLog.Do(func() { r.config.Logger.Error(message, append(attributes, "error", err)...) })
	}
	return err
}

// host implements control.Host.
type host struct{ *Register }

func (h host) SaveValue(value *Value) error {
	previous := h.content
	if err := h.saveValue(value, previous.Value); err != nil {
		return h.logError("cannot save the catalog", err, "revision", value.Catalog.Revision)
	}
	if err := h.setContent(Content{value, dropMergedForks(previous.Forks, value)}); err != nil {
		return h.logError("cannot install the catalog", err, "revision", value.Catalog.Revision)
	}
	// A cluster that has recovered from gateways can lack objects that this node has kept.
	if previous.Snapshot != nil && !value.supersedes(previous.Snapshot) {
		h.recent = nil
		h.addOffer(previous.Snapshot)
	}
	h.saveInBundle(value)
	h.recent = append(slices.Clone(h.recent[max(0, len(h.recent)+1-maxRecentValues):]), value)
	return nil
}
