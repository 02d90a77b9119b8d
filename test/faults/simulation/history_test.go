package simulation

import (
	"errors"
	"fmt"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/wire"
)

// content identifies the cells of a state.
type content struct {
	digest     uint64
	salesCents int64
}

// storeHistory is what gateways and analysts have observed of one store.
type storeHistory struct {
	sent map[crdt.Head]content
	// decided holds the content of each version that was acked or answered, and newest the last of them.
	decided map[uint64]content
	newest  crdt.Head
	// shown is newest without the acks of announcements and partial versions, which promise only durability.
	shown     crdt.Head
	grants    []*wire.Grant
	claimants map[uint64]*uplink.Protocol // By epoch.
	acks      []crdt.Head
	// fencedDays is the last confirmed report of a fenced gateway.
	fencedDays *wire.DayRange
	pushed     pushedCells
}

// listCells returns the cells of a delta that holds a whole state.
func listCells(delta *wire.Delta, err error) ([]cell.Cell, error) {
	if err != nil {
		return nil, err
	}
	state, err := crdt.State{}.ApplyBlocks(delta.Blocks)
	return state.ListCells(), err
}

func sumSales(cells []cell.Cell) (salesCents int64) {
	for _, c := range cells {
		if c.View == cell.ViewPartition {
			salesCents += c.Values[cell.SalesCents]
		}
	}
	return salesCents
}

func (w *world) recordPush(g *gateway, delta *wire.Delta) {
	h, head := &w.history[g.store], crdt.GetHead(delta.Summary)
	if previous, isKnown := h.sent[head]; isKnown {
		if previous.digest != delta.Summary.Digest {
			w.reportFailure("store %d: head %+v names two contents", g.store, head)
		}
		return
	}
	cells, err := listCells(g.source.ReadDelta(0, &wire.Manifest{}))
	if _, isAnnouncing := g.source.(announcingSource); isAnnouncing {
		cells = h.pushed.recordCells(g, delta, cells)
	}
	h.sent[head] = content{cell.SumHashes(cells), sumSales(cells)}
	w.recordEvent("push", g.id, head)
	if err != nil {
		w.reportFailure("%s cannot read its cells: %v", g.id, err)
	}
	if g.store == tillStore && !w.isScripted && sumSales(cells) > w.till.salesCents {
		w.reportFailure("%s released %d cents, but the till sold %d", g.id, sumSales(cells), w.till.salesCents)
	}
	w.checkVersionOrder(g.store, delta.Summary)
}

// checkVersionOrder requires a state to be numbered above each state of an earlier epoch that can still be answered.
func (w *world) checkVersionOrder(store chain.StoreCode, sent *wire.Summary) {
	for _, a := range w.aggregators {
		held := a.durable[store]
		isCandidate := isMember(w.catalog, store, a.id) && !a.hasLostData && w.history[store].newest.Less(crdt.GetHead(held))
		if !isCandidate || held.Epoch >= sent.Epoch {
			continue
		}
		if held.Version > sent.Version || held.Version == sent.Version && held.Digest != sent.Digest {
			w.reportFailure("store %d: %+v follows %+v on %s", store, crdt.GetHead(sent), crdt.GetHead(held), a.id)
		}
	}
}

func (w *world) recordGrant(g *gateway, grant *wire.Grant) {
	h := &w.history[g.store]
	w.recordEvent("grant", g.id, grant.Epoch, crdt.GetHead(grant.Newest), grant.Unanimous)
	if claimant := h.claimants[grant.Epoch]; claimant != nil && claimant != g.protocol {
		w.reportFailure("store %d: epoch %d was granted to two processes", g.store, grant.Epoch)
	}
	h.claimants[grant.Epoch] = g.protocol
	h.grants = append(h.grants, grant)
	w.checkAcksSurvive(g.store, h.acks, []*wire.Grant{grant})
}

func (w *world) recordAck(g *gateway, pushed *wire.Summary) {
	h, ack := &w.history[g.store], crdt.GetHead(pushed)
	if len(pushed.BaseVersions) == 0 && h.shown.Less(ack) {
		h.shown = ack
	}
	w.recordEvent("ack", g.id, g.connection.target.id, ack)
	h.acks = append(h.acks, ack)
	w.checkAcksSurvive(g.store, []crdt.Head{ack}, h.grants)
	w.recordDecision(g.store, ack)
}

// checkAcksSurvive requires each epoch to continue from everything that an earlier epoch had acked.
func (w *world) checkAcksSurvive(store chain.StoreCode, acks []crdt.Head, grants []*wire.Grant) {
	for _, ack := range acks {
		for _, grant := range grants {
			if base := crdt.GetHead(grant.Newest); grant.Epoch > ack.Epoch && base.Less(ack) && !w.hasLostMajority {
				w.reportFailure("store %d: epoch %d continued from %+v and lost the acked %+v", store, grant.Epoch, base, ack)
			}
		}
	}
}

func (w *world) recordConflict(g *gateway, days *wire.DayRange) {
	w.recordEvent("conflict saved", g.id, days)
	w.history[g.store].fencedDays = days
}

func (w *world) recordDecision(store chain.StoreCode, head crdt.Head) {
	h := &w.history[store]
	if previous, isKnown := h.decided[head.Version]; isKnown && previous != h.sent[head] {
		w.reportFailure("store %d: version %d was acked or answered with two contents", store, head.Version)
	}
	h.decided[head.Version] = h.sent[head]
	w.checkReservedVersion(store, head)
	if !h.newest.Less(head) {
		return
	}
	if head.Version < h.newest.Version {
		w.reportFailure("store %d: %+v has replaced %+v", store, head, h.newest)
	}
	h.newest = head
	w.checkDurability()
}

var errUnavailable = errors.New("unavailable")

// startQuery reads a page at one aggregator, and passes on its answer for store.
func (w *world) startQuery(p *process, store chain.StoreCode, done func(*wire.Summary, error)) {
	w.startPage(p, func(result page) { done(result.getSummary(store)) })
}

func (p *process) readVisible(store chain.StoreCode) (*wire.Summary, int64, error) {
	snapshot := p.db.GetSnapshot(p.catalog.Stores[store].Shard)
	index := slices.Index(snapshot.GetStoreCodes(), store)
	if snapshot.IsDamaged(index) {
		return nil, 0, errUnavailable
	}
	values, err := snapshot.SumCells(index, 0, cell.MaxDay)
	return snapshot.GetSummary(index), values[cell.SalesCents], err
}

type storeAnswer struct {
	summary     *wire.Summary
	salesCents  int64
	hasConflict bool
}

// checkAnswer compares an answer with before, the history at the start of its query.
func (w *world) checkAnswer(p *process, store chain.StoreCode, answer storeAnswer, before storeHistory) {
	summary := answer.summary
	head := crdt.GetHead(summary)
	w.recordEvent("answer", p.id, store, head)
	if head.Version < before.shown.Version && (summary != nil || before.shown.Version > w.lostVersions[store]) {
		w.reportFailure("store %d: %s answered %+v after %+v was acked or answered", store, p.id, head, before.shown)
	}
	if h := &w.history[store]; h.shown.Less(head) {
		h.shown = head
	}
	if (content{summary.GetDigest(), answer.salesCents}) != before.sent[head] {
		w.reportFailure("store %d: %s answered %+v with cells that no gateway had", store, p.id, head)
	}
	if before.fencedDays != nil && !answer.hasConflict && summary.GetAdoptedConflict() == nil {
		w.reportFailure("store %d: %s lists no gap for the fenced days %v", store, p.id, before.fencedDays)
	}
	w.recordDecision(store, head)
}

// checkConvergence returns nil if each replica shows the state of each store's gateway.
func (w *world) checkConvergence() error {
	if w.findMovingShard() >= 0 {
		return fmt.Errorf("shard %d is still moving", w.findMovingShard())
	}
	for _, g := range w.gateways[:storeCount] {
		if g.protocol.IsFenced() { // A message of the stopped second gateway has arrived late.
			g.startProcess()
		}
		version, ackedVersion := g.source.GetSummary().Version, g.source.GetAckedVersion()
		if !g.protocol.IsConfirmed() || ackedVersion != version {
			return fmt.Errorf("%s has version %d, of which %d is acked", g.id, version, ackedVersion)
		}
		for _, a := range w.aggregators {
			if !isMember(w.catalog, g.store, a.id) {
				continue
			}
			if err := a.process.checkReplica(g); err != nil {
				return fmt.Errorf("store %d on %s: %w", g.store, a.id, err)
			}
		}
	}
	return nil
}

func (p *process) checkReplica(g *gateway) error {
	expected, sourceError := listCells(g.source.ReadDelta(0, &wire.Manifest{}))
	actual, readError := listCells(p.db.ReadDelta(g.store, 0, &wire.Manifest{}, wire.Block_ROWS))
	summary, _, queryError := p.readVisible(g.store)
	if err := errors.Join(sourceError, readError, queryError); err != nil {
		return err
	}
	if version := g.source.GetSummary().Version; summary.GetVersion() != version || !slices.Equal(actual, expected) {
		return fmt.Errorf("%+v differs from the gateway's version %d", crdt.GetHead(summary), version)
	}
	for _, shard := range p.node.ListShards() {
		if shard.UnreadyCount > 0 || len(shard.Excluded) > 0 {
			return fmt.Errorf("the shard status is %+v", shard)
		}
	}
	return nil
}
