package simulation

import (
	"errors"
	"math/big"
	"strconv"
	"time"

	"github.com/storesum/storesum/internal/aggregator/control"
)

// modelCatalog is what the register's safety depends on in a catalog. It implements control.Value.
type modelCatalog struct {
	version control.Version
	// headers has one bit for each signed edit that the catalog includes.
	headers             *big.Int
	nodeIDs, memberIDs  []string
	excludedIDs         []string
	needsInSyncMajority bool
}

var (
	errFork     = errors.New("fork")
	errDiskFull = errors.New("the disk is full")
)

func (c *modelCatalog) GetVersion() control.Version { return c.version }
func (c *modelCatalog) ListNodes() []string         { return c.nodeIDs }
func (c *modelCatalog) ListMembers() []string       { return c.memberIDs }
func (c *modelCatalog) ListExcluded() []string      { return c.excludedIDs }
func (c *modelCatalog) NeedsInSyncMajority() bool   { return c.needsInSyncMajority }

func (c *modelCatalog) CheckSuccessor(next *modelCatalog) error {
	if !next.includes(c) {
		return errFork
	}
	return nil
}

func (c *modelCatalog) includes(other *modelCatalog) bool {
	return new(big.Int).AndNot(other.headers, c.headers).Sign() == 0
}

// buildUnsignedChild returns the next revision under the same header, as an aggregator can commit it.
func (w *registerWorld) buildUnsignedChild(parent *modelCatalog) *modelCatalog {
	child := *parent
	child.excludedIDs = nil
	child.version.Revision++
	child.version.Hash = strconv.FormatUint(w.random.Uint64(), 16)
	return &child
}

// buildSignedChild returns a catalog whose new header descends from parent and from each of merged.
func (w *registerWorld) buildSignedChild(parent *modelCatalog, merged ...*modelCatalog) *modelCatalog {
	w.headerCount++
	child := w.buildUnsignedChild(parent)
	child.headers = new(big.Int).SetBit(parent.headers, w.headerCount, 1)
	for _, other := range merged {
		child.headers.Or(child.headers, other.headers)
		child.version.HeaderRevision = max(child.version.HeaderRevision, other.version.HeaderRevision)
	}
	child.version.HeaderRevision++
	return child
}

// registerDisk is the content of an aggregator's disk and bundle.
type registerDisk struct {
	catalog, proposed *modelCatalog
	state             control.State
}

// getRecord returns the record that a process on the disk has installed.
func (d registerDisk) getRecord() control.Record {
	if d.state.Record.Version == d.catalog.version {
		return d.state.Record
	}
	return control.BuildFirstRecord(d.catalog)
}

// registerNode is an aggregator. It implements control.Host.
type registerNode struct {
	world *registerWorld
	id    string
	registerDisk
	// images are earlier copies of the disk. The first is an empty disk with the first bundle.
	images  []registerDisk
	process *control.Node[*modelCatalog] // Nil while down.
	// hasLostData is set from a change of the disk until the node is ready under the newest record.
	hasLostData            bool
	pausedUntil, fullUntil time.Duration
	// hasCleanStops makes most processes send a final report before they end.
	hasCleanStops bool
}

func (n *registerNode) startProcess() {
	if n.process != nil {
		return
	}
	w := n.world
	process := control.NewNode(control.Config[*modelCatalog]{
		ID: n.id, Host: n, GetTime: func() time.Duration { return w.now }, GetRandom: w.random.Uint64,
	}, n.catalog, n.state, n.proposed)
	n.process, n.pausedUntil = process, 0
	w.scheduleRepeatedly(4*control.TickInterval, func() bool {
		if n.process == process && w.now >= n.pausedUntil {
			n.runStep(func() {})
		}
		return n.process == process
	})
}

// runStep runs step unless the node is down. A paused process runs it later.
func (n *registerNode) runStep(step func()) {
	w := n.world
	if n.process == nil {
		return
	}
	if w.now < n.pausedUntil {
		w.schedule(n.pausedUntil-w.now, func() { n.runStep(step) })
		return
	}
	step()
	n.process.Advance()
	if n.hasLostData && n.getRecord().Compare(w.newest) == 0 && n.process.GetStatus().IsReady {
		n.hasLostData = false
	}
}

func (n *registerNode) saveDisk(next registerDisk) error {
	w := n.world
	if w.now < n.fullUntil {
		return errDiskFull
	}
	w.checkInstallation(n, next)
	n.images = append(n.images, n.registerDisk)
	n.registerDisk = next
	w.injectFaultAfterSave(n)
	return nil
}

func (n *registerNode) SaveValue(value *modelCatalog) error {
	return n.saveDisk(registerDisk{value, n.proposed, n.state})
}

func (n *registerNode) SaveState(state control.State, proposed *modelCatalog) error {
	return n.saveDisk(registerDisk{n.catalog, proposed, state})
}

func (n *registerNode) sendToNode(id string, handle func(target *registerNode)) {
	target := n.world.getNode(id)
	n.world.sendMessage(n.id, id, func() { target.runStep(func() { handle(target) }) })
}

func (n *registerNode) SendReport(id string, report control.Report) {
	n.sendToNode(id, func(target *registerNode) {
		target.process.HandleReport(n.id, report)
		// An aggregator limits how often it sends its catalog.
		if catalog := target.catalog; report.Record.Version.Compare(catalog.version) < 0 && n.world.random.IntN(4) == 0 {
			target.sendToNode(n.id, func(*registerNode) {
				if errors.Is(n.process.InstallValue(catalog), errFork) {
					n.world.recordFork(catalog, n.catalog)
				}
			})
		}
	})
}

// SendProposal also loses proposals whose reports arrive, since a large value travels on another connection.
func (n *registerNode) SendProposal(id string, proposed *modelCatalog) {
	if w := n.world; !w.isHealed && w.random.IntN(3) == 0 {
		return
	}
	n.sendToNode(id, func(target *registerNode) { target.process.HandleProposal(proposed) })
}

// offerCatalog is the hand-back of a gateway or an output directory. It reports whether the node includes offered.
func (n *registerNode) offerCatalog(offered *modelCatalog) bool {
	w := n.world
	switch {
	case n.catalog.includes(offered):
		return true
	case offered.includes(n.catalog):
		adopted := w.buildUnsignedChild(n.catalog)
		adopted.headers, adopted.version.HeaderRevision = offered.headers, offered.version.HeaderRevision
		n.commitCatalog(n.catalog, adopted, func() { w.recordEvent("catalog adopted", n.id) })
	default:
		w.recordFork(offered, n.catalog)
	}
	return false
}

// commitCatalog calls onAck if the node acknowledges the change from expected to next.
func (n *registerNode) commitCatalog(expected, next *modelCatalog, onAck func()) {
	w := n.world
	isStale, lossCount := w.isIntact && expected.version.Compare(w.newest.Version) < 0, w.lossCount
	n.process.CompareAndSwap(expected.version, next, func(_ []string, err error) {
		switch {
		case errors.Is(err, control.ErrConflict):
			w.recordEvent("edit conflict", n.id)
		case err != nil:
			w.recordEvent("edit without quorum", n.id)
		case isStale && w.lossCount == lossCount:
			w.reportFailure("%s acknowledges a request on the outdated revision %d", n.id, expected.version.Revision)
		default:
			w.checkMajorityInstalled(n, next)
			w.checkNoOutdatedHalf(next)
			onAck()
		}
	})
}
