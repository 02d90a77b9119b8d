package simulation

import (
	"errors"
	"log/slog"
	"time"

	"github.com/storesum/storesum/internal/aggregator/repair"
	"github.com/storesum/storesum/internal/aggregator/replica"
	"github.com/storesum/storesum/internal/aggregator/share"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

var discardLogger = slog.New(slog.DiscardHandler)

// aggregatorImage is a copy of an aggregator's disk. Without files it is an empty disk and the node's bundle.
type aggregatorImage struct {
	catalog *chain.Catalog
	files   map[string][]byte
	votes   registerVotes
}

type aggregator struct {
	world   *world
	id      string
	disk    *disk
	catalog *chain.Catalog
	backup  aggregatorImage
	process *process // Nil while down.
	// durable holds each store's fsynced summary, as of the last step of a process.
	durable [storeCount]*wire.Summary
	// savedState is the last replica state that a process has loaded or saved.
	savedState *wire.ReplicaState
	// hasLostData is set from a loss of fsynced data until the node is ready under the newest catalog.
	hasLostData bool
	pausedUntil time.Duration
	isDead      bool // No process starts.
	votes       registerVotes
	// syncDelay and frameDelay slow each write, and each frame that the node sends or receives.
	syncDelay, frameDelay time.Duration
}

// process is one run of an aggregator. It implements replica.Disk and replica.Network.
type process struct {
	*aggregator
	node *replica.Node
	db   *storage.DB
	cuts *cutProcess
	// register runs only in a world with values.
	register *registerProcess
	// repairs runs only in a world with runsRepairs.
	repairs repair.Controller
	// hasLatentDamage is set from the corruption of a file until the node has handled it.
	hasLatentDamage bool
	restored        replica.RestoredStores // As of the last step.
	// outrankedUntil is when each class of ingest may start pushes again.
	outrankedUntil [share.ClassCount]time.Duration
}

func newAggregator(w *world, id string) *aggregator {
	a := &aggregator{world: w, id: id, backup: aggregatorImage{catalog: w.catalog}}
	a.replaceDisk(a.backup)
	a.startProcess()
	return a
}

func (a *aggregator) copyDisk() aggregatorImage {
	return aggregatorImage{a.catalog, a.disk.CopyFiles(), a.votes}
}

func (a *aggregator) replaceDisk(image aggregatorImage) {
	a.process, a.catalog, a.disk = nil, image.catalog, newDisk(a.world, image.files)
	a.votes = image.votes
}

func (a *aggregator) startProcess() {
	if a.process != nil || a.isDead {
		return
	}
	w, p := a.world, &process{aggregator: a, hasLatentDamage: a.disk.isCorrupted}
	a.disk = a.disk.restorePower()
	db, err := storage.OpenDirectory(a.disk, storage.Options{
		Catalog: a.catalog, DisableWorkers: true, OnDamage: p.handleDamage,
		Limits:  storage.Limits{WALFileBytes: 4096, MinSegmentBytes: 200},
		GetTime: func() time.Time { return startTime },
	})
	if err == nil {
		a.savedState, err = db.LoadReplicaState()
	}
	if err != nil {
		w.reportFailure("%s does not start: %v", a.id, err)
		return
	}
	a.process, a.pausedUntil, p.db = p, 0, db
	p.node = replica.NewNode(replica.Config{
		ID: a.id, Disk: p, Network: p, SavedState: a.savedState, GetRandom: w.random.Uint64, Logger: discardLogger,
		GetTime: func() time.Duration { return w.now }, MaxQueuedPushBytes: 128 << 20,
		CanAdmit: p.canAdmit, SoleReplicaDelay: 700 * time.Millisecond,
	}, a.catalog, a.catalog.Placement.Number)
	p.readRecords()
	p.cuts = newCutProcess(p)
	if w.values != nil {
		p.register = newRegisterProcess(p)
	}
	w.scheduleRepeatedly(w.tickInterval, func() bool {
		if w.now >= a.pausedUntil {
			p.runStep(p.node.Tick)
		}
		return a.process == p
	})
	w.scheduleRepeatedly(8*time.Second, func() bool {
		p.runStep(func() { _ = db.Checkpoint() }) // After a failure the WAL still has everything.
		return a.process == p
	})
	if p.hasLatentDamage {
		p.scheduleScrub()
	}
}

// runStep runs step unless the process has ended. A paused process runs it later.
func (p *process) runStep(step func()) {
	if p == nil || p.process != p {
		return
	}
	w := p.world
	if w.now < p.pausedUntil {
		w.schedule(p.pausedUntil-w.now, func() { p.runStep(step) })
		return
	}
	step()
	if p.disk.hasLostPower() {
		w.crashAggregator("aggregator power loss", p.aggregator)
	}
	if p.process != p {
		return
	}
	p.node.Flush()
	p.recordCommits()
	p.cuts.node.Flush()
	p.node.Flush()
	p.disconnectRestoredStores()
	if p.hasLostData && !p.hasLatentDamage && p.catalog == w.catalog && p.node.IsReady() && p.register.isReady() {
		p.hasLostData = false
		w.recordEvent("aggregator recovered", p.id)
		w.checkDurability()
	}
}

// disconnectRestoredStores does what a server does: an idle gateway would leave its store unavailable.
func (p *process) disconnectRestoredStores() {
	previous := p.restored
	p.restored = *p.node.GetRestoredStores()
	for _, g := range p.world.gateways {
		if c := g.connection; c != nil && c.process == p && p.restored[g.store] > previous[g.store] {
			c.isAborted = true
		}
	}
}

func (p *process) scheduleStep(step func()) { p.scheduleDelayedStep(0, step) }

func (p *process) scheduleDelayedStep(delay time.Duration, step func()) {
	p.world.schedule(delay+p.world.drawLatency(), func() { p.runStep(step) })
}

// scheduleScrub finds the corrupted files, and checkpoints so that their removal is durable.
func (p *process) scheduleScrub() {
	p.hasLatentDamage = true
	p.scheduleStep(func() {
		p.db.Scrub()
		if p.db.Checkpoint() != nil {
			p.world.schedule(time.Second, p.scheduleScrub)
			return
		}
		p.hasLatentDamage, p.disk.isCorrupted = false, false
	})
}

func (p *process) handleDamage(stores []chain.StoreCode) {
	p.world.recordEvent("damage found", p.id, stores)
	p.readRecords()
	p.node.HandleDamage(stores)
}

func (p *process) readRecords() {
	for store := range chain.StoreCode(storeCount) {
		p.durable[store] = p.db.GetRecord(store).Summary
	}
}

func (p *process) installCatalog(catalog *chain.Catalog) {
	switch {
	case catalog.Revision <= p.catalog.Revision:
	case p.register != nil:
		_ = p.register.node.InstallValue(p.world.values[catalog]) // A full disk refuses it until the next offer.
	default:
		p.switchCatalog(catalog)
	}
}

func (p *process) switchCatalog(catalog *chain.Catalog) {
	p.catalog = catalog
	p.db.SetCatalog(catalog)
	p.node.SetCatalog(catalog, catalog.Placement.Number)
	p.cuts.node.SetCatalog(catalog, catalog.Placement.Number, listNodeIDs(catalog))
	p.readRecords()
}

func (p *process) DropShards(shards []chain.ShardCode, catalogDigest uint64) {
	p.world.schedule(0, func() {
		p.runStep(func() {
			if p.catalog.Placement.Number != catalogDigest {
				return
			}
			for _, code := range shards {
				p.world.checkDeletion(p, code)
				_ = p.db.DropShard(code) // The next start repeats it.
			}
			p.readRecords()
		})
	})
}

func (p *process) Send(nodeID string, _ wire.Priority, message *wire.PeerMessage) {
	w := p.world
	w.sendMessage(p.id, nodeID, func() {
		target := w.getAggregator(nodeID).process
		target.runStep(func() {
			if catalog := target.catalog; message.ChainRevision < catalog.Revision {
				w.sendMessage(nodeID, p.id, func() { p.runStep(func() { p.installCatalog(catalog) }) })
			}
			target.node.RecordPeerRevision(message.ChainRevision)
			target.node.HandlePeerMessage(p.id, message)
		})
	})
}

// scheduleWrite stages, syncs and reports after separate delays, so that a crash can fall between any two of them.
func (p *process) scheduleWrite(stage func() error, done func(error)) {
	p.scheduleStep(func() {
		stageError := stage()
		p.scheduleDelayedStep(p.syncDelay, func() {
			err := p.db.Sync()
			if err == nil {
				err = stageError
			}
			p.readRecords()
			p.scheduleStep(func() {
				p.readRecords()
				done(err)
			})
		})
	})
}

func (p *process) GetRecord(store chain.StoreCode) (*wire.Summary, crdt.Promise) {
	record := p.db.GetRecord(store)
	return record.Summary, record.Promise
}

func (p *process) Apply(delta *wire.Delta, _ wire.Priority, done func(error)) {
	p.scheduleWrite(func() error { return p.db.Stage(delta) }, func(err error) {
		if errors.Is(err, crdt.ErrDiverged) {
			p.world.recordEvent("diverged", p.id, delta.Store)
		} else if errors.Is(err, crdt.ErrInvalid) {
			p.world.reportFailure("%s rejects a delta of store %d: %v", p.id, delta.Store, err)
		}
		done(err)
		p.world.injectFaultAfterWrite(p, delta.Store)
	})
}

func (p *process) SavePromise(store chain.StoreCode, promise crdt.Promise, done func(error)) {
	p.scheduleWrite(func() error { return p.db.StagePromise(store, promise) }, done)
}

func (p *process) SaveState(state *wire.ReplicaState, done func(error)) {
	p.scheduleStep(func() {
		err := p.db.SaveReplicaState(state)
		if err == nil {
			p.savedState = state
		}
		p.scheduleStep(func() { done(err) })
		if len(state.Exclusions) > 0 {
			p.world.recordEvent("exclusion saved", p.id, state.Exclusions)
			p.world.injectFaultAfterExclusion(p.aggregator, state.Exclusions[0].Saved)
		}
	})
}

func (p *process) ReadManifest(store chain.StoreCode, done func(*wire.Manifest, error)) {
	p.scheduleStep(func() { done(p.db.GetManifest(store)) })
}

func (p *process) ReadDelta(request *wire.Fetch, encoding wire.Block_Encoding, done func(*wire.Delta, error)) {
	p.scheduleStep(func() { done(p.db.ReadDelta(request.Store, request.FromVersion, request.Manifest, encoding)) })
}
