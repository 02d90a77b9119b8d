package simulation

import (
	"fmt"

	"github.com/storesum/storesum/internal/aggregator/control"
	"github.com/storesum/storesum/internal/chain"
)

// catalogValue is a real catalog in the register. It implements control.Value.
type catalogValue struct {
	catalog                         *chain.Catalog
	version                         control.Version
	nodeIDs, memberIDs, excludedIDs []string
	needsInSyncMajority             bool
}

func (v *catalogValue) GetVersion() control.Version      { return v.version }
func (v *catalogValue) ListNodes() []string              { return v.nodeIDs }
func (v *catalogValue) ListMembers() []string            { return v.memberIDs }
func (v *catalogValue) ListExcluded() []string           { return v.excludedIDs }
func (*catalogValue) CheckSuccessor(*catalogValue) error { return nil }

func (v *catalogValue) NeedsInSyncMajority() bool { return v.needsInSyncMajority }

func (w *world) addValue(catalog *chain.Catalog, excludedIDs []string) *catalogValue {
	value := &catalogValue{
		catalog: catalog, version: control.Version{Revision: catalog.Revision, Hash: fmt.Sprint(len(w.values))},
		nodeIDs: listNodeIDs(catalog), memberIDs: catalog.ListRegisterMembers(), excludedIDs: excludedIDs,
		needsInSyncMajority: 2*w.maxLostCount+1 < chain.QuorumRecoveryCount,
	}
	w.values[catalog] = value
	return value
}

func listNodeIDs(catalog *chain.Catalog) (ids []string) {
	for _, node := range catalog.Aggregators {
		ids = append(ids, node.ID)
	}
	return ids
}

// proposeCatalog makes next, a child of world.catalog, the newest one. In a world with a register, a random node must
// commit it, which can fail.
func (w *world) proposeCatalog(next *chain.Catalog) {
	if w.values == nil {
		w.catalog = next
		return
	}
	p, expected := w.drawAggregator().process, w.values[w.catalog].version
	w.schedule(0, func() { // The caller can be inside a step of p.
		p.runRegisterStep(func(node *control.Node[*catalogValue]) {
			node.CompareAndSwap(expected, w.addValue(next, node.GetStatus().ExcludedIDs), func([]string, error) {})
		})
	})
}

// registerVotes is the register's part of a disk.
type registerVotes struct {
	state    control.State
	proposed *catalogValue
}

// registerProcess implements control.Host.
type registerProcess struct {
	process *process
	node    *control.Node[*catalogValue]
}

func newRegisterProcess(p *process) *registerProcess {
	w, r := p.world, &registerProcess{process: p}
	r.node = control.NewNode(control.Config[*catalogValue]{
		ID: p.id, Host: r, GetTime: p.node.GetTime, GetRandom: w.random.Uint64,
	}, w.values[p.catalog], p.votes.state, p.votes.proposed)
	p.node.IsRegisterRecovered = func() bool { return r.node.GetStatus().IsRecovered }
	p.node.IsChangingMembers = func() bool { return r.node.GetStatus().IsChangingMembers }
	w.scheduleRepeatedly(8*control.TickInterval, func() bool {
		if w.now >= p.pausedUntil {
			p.runRegisterStep(func(*control.Node[*catalogValue]) {})
		}
		return p.process == p
	})
	return r
}

func (p *process) runRegisterStep(step func(*control.Node[*catalogValue])) {
	p.runStep(func() {
		step(p.register.node)
		p.register.node.Advance()
	})
}

// isReady is true without a register.
func (r *registerProcess) isReady() bool { return r == nil || r.node.GetStatus().IsReady }

func (r *registerProcess) checkSpace() error {
	if w := r.process.world; w.now < r.process.disk.fullUntil && !w.isHealed {
		return errDiskFull
	}
	return nil
}

func (r *registerProcess) SaveValue(value *catalogValue) error {
	p, w := r.process, r.process.world
	if err := r.checkSpace(); err != nil {
		return err
	}
	if previous := w.values[w.catalog]; value.catalog.Revision > w.catalog.Revision {
		w.catalog = value.catalog
		w.recordEvent("catalog committed", value.catalog.Revision, value.catalog.Placement.Shards)
		if control.ChangesMembers(previous, value) {
			w.recordEvent("members changed", value.memberIDs)
		}
	} else if value.catalog.Revision == w.catalog.Revision && value != previous {
		w.reportFailure("%s installs a second catalog of revision %d", p.id, w.catalog.Revision)
	}
	p.switchCatalog(value.catalog)
	return nil
}

func (r *registerProcess) SaveState(state control.State, proposed *catalogValue) error {
	err := r.checkSpace()
	if err == nil {
		r.process.votes = registerVotes{state, proposed}
	}
	return err
}

func (r *registerProcess) sendToNode(id string, handle func(*control.Node[*catalogValue])) {
	w := r.process.world
	w.sendMessage(r.process.id, id, func() { w.getAggregator(id).process.runRegisterStep(handle) })
}

func (r *registerProcess) SendReport(id string, report control.Report) {
	r.sendToNode(id, func(node *control.Node[*catalogValue]) { node.HandleReport(r.process.id, report) })
}

func (r *registerProcess) SendProposal(id string, proposed *catalogValue) {
	r.sendToNode(id, func(node *control.Node[*catalogValue]) { node.HandleProposal(proposed) })
}
