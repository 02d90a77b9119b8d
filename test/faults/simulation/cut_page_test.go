package simulation

import (
	"slices"
	"time"

	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/aggregator/replica"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// ownerTimeout, plus a round trip, is when a reader asks the next owner.
const ownerTimeout = 20 * time.Millisecond

// page is the answer to a chain-wide query. It has the available stores.
type page struct {
	answers  map[chain.StoreCode]storeAnswer
	verdicts []cut.Verdict // By shard.
}

func (p page) getSummary(store chain.StoreCode) (*wire.Summary, error) {
	if answer, isAvailable := p.answers[store]; isAvailable {
		return answer.summary, nil
	}
	return nil, errUnavailable
}

// startPage reads every store from the data of one reader, beside the confirmation of its catalog, and checks the
// answer. That must be right under any catalog. Another reader can then be asked at once.
func (w *world) startPage(p *process, done func(page)) {
	before, startedAt := w.history, w.now
	var result page
	pendingCount, isConfirmed := 2, false
	finishStep := func() {
		pendingCount--
		if pendingCount > 0 {
			return
		}
		for store := range chain.StoreCode(storeCount) {
			if answer, isAvailable := result.answers[store]; isAvailable {
				w.checkAnswer(p, store, answer, before[store])
				w.cuts.recordAnswer(crdt.StoreHead{Store: store, Head: crdt.GetHead(answer.summary)}, w.now)
			} else {
				w.recordEvent("store unavailable", p.id, store)
			}
		}
		if !isConfirmed {
			result = page{}
		}
		done(result)
		isNewer := func(store int) bool { return before[store].newest != w.history[store].newest }
		if isNewer(w.random.IntN(storeCount)) {
			w.startFollowingRead()
		}
	}
	p.runStep(func() {
		if p.register == nil { // A server's confirmation can rely on the register's exclusions.
			pendingCount, isConfirmed = 1, true
		} else {
			p.node.ConfirmCatalog(func(hasHalf bool) {
				isConfirmed = hasHalf
				finishStep()
			})
		}
		p.cuts.node.StartRead([]chain.ShardCode{0, 1}, func(verdicts []cut.Verdict) {
			result = p.cuts.buildPage(verdicts, startedAt)
			finishStep()
		})
	})
}

// startFollowingRead aims at the moment after an ack or an answer.
func (w *world) startFollowingRead() {
	if !w.isScripted {
		w.schedule(0, func() {
			p := w.drawAggregator().process
			w.startPage(p, func(result page) { w.readFromOwners(p, result, func(bool) {}) })
		})
	}
}

// buildPage takes the figures from the reader's data, which must be that of the cuts.
func (c *cutProcess) buildPage(verdicts []cut.Verdict, startedAt time.Duration) page {
	p, w := c.process, c.process.world
	result := page{map[chain.StoreCode]storeAnswer{}, verdicts}
	for store := range chain.StoreCode(storeCount) {
		listed := &p.catalog.Stores[store]
		verdict, data := verdicts[listed.Shard], c.applied[listed.Shard]
		if verdict.Cut == nil || slices.Contains(verdict.ListUnready(), store) || data.states == nil {
			continue
		}
		if data.states.ID != verdict.Cut.ID {
			w.reportFailure("%s has data of cut %v for a verdict with cut %v", p.id, data.states.ID, verdict.Cut.ID)
		}
		state, summary, totals := data.states.GetStore(store), data.summaries[store], data.totals[store]
		if state.IsUnavailable || replica.IsRestored(summary, state.RestoreEpoch, listed) {
			continue
		}
		if totals.version != int64(state.State.Version) {
			w.reportFailure("store %d: %s has data of version %d for a cut with version %d",
				store, p.id, totals.version, state.State.Version)
		}
		c.checkQuorumSince(listed.Shard, startedAt)
		result.answers[store] = storeAnswer{summary, totals.salesCents, state.Conflict != nil}
	}
	return result
}

// checkQuorumSince requires a majority of each replica set to have run, and reached this node, since startedAt.
func (c *cutProcess) checkQuorumSince(code chain.ShardCode, startedAt time.Duration) {
	p := c.process
	shard := p.catalog.Placement.Shards[code]
	for _, ids := range [][]string{shard.Replicas, shard.GetFinalReplicas()} {
		silentIDs := slices.DeleteFunc(slices.Clone(ids), func(id string) bool {
			return id == p.id || c.heardAt[id] >= startedAt
		})
		if 2*len(silentIDs) >= len(ids) {
			p.world.reportFailure("%s answers for shard %d unmarked, although %v of %v are silent", p.id, code, silentIDs, ids)
		}
	}
}

// readFromOwners asks the replicas of a random store, one after another, for the cut of a page. An owner passes no
// barrier, and must have the figures that the reader has.
func (w *world) readFromOwners(p *process, result page, done func(isServed bool)) {
	store := chain.StoreCode(w.random.IntN(storeCount))
	expected, isAvailable := result.answers[store]
	if !isAvailable {
		done(false)
		return
	}
	code, isDone := p.catalog.Stores[store].Shard, false
	cutID, ownerIDs := result.verdicts[code].Cut.ID, p.catalog.Placement.Shards[code].Replicas
	finishRead := func(name string, isServed bool) {
		if !isDone {
			isDone = true
			w.recordEvent(name, p.id, store)
			done(isServed)
		}
	}
	serveRead := func(owner *cutProcess) {
		published, isPublished := owner.published[cutID]
		totals := published.totals
		if !isPublished {
			return
		}
		if totals[store] != (storeTotals{int64(expected.summary.GetVersion()), expected.salesCents}) {
			w.reportFailure("store %d: owner %s has %+v in the cut from which %s has answered %+v",
				store, owner.process.id, totals[store], p.id, expected)
		}
		owner.sendToNode(p.id, func(*cutProcess) { finishRead("owner read", true) })
	}
	timeout := ownerTimeout + 2*w.minLatency
	for attempt, index := range w.random.Perm(len(ownerIDs)) {
		w.schedule(time.Duration(attempt)*timeout, func() {
			if !isDone {
				p.cuts.sendToNode(ownerIDs[index], serveRead)
			}
		})
	}
	w.schedule(time.Duration(len(ownerIDs))*timeout, func() { finishRead("no owner", false) })
}

// requireCurrentPages requires every node to answer each store's newest version, and the owners to serve it.
func (w *world) requireCurrentPages() {
	pendingCount := len(w.aggregators)
	for _, a := range w.aggregators {
		w.startPage(a.process, func(result page) {
			for _, g := range w.gateways[:storeCount] {
				if summary, err := result.getSummary(g.store); err != nil || summary.GetVersion() < g.source.GetAckedVersion() {
					w.reportFailure("store %d: %s answers version %d after the faults: %v", g.store, a.id, summary.GetVersion(), err)
				}
			}
			w.readFromOwners(a.process, result, func(isServed bool) {
				pendingCount--
				if !isServed {
					w.reportFailure("no owner serves the cut of %s after the faults", a.id)
				}
			})
		})
	}
	w.runUntil(w.now + 2*time.Second)
	if pendingCount > 0 {
		w.reportFailure("%d pages have not ended after the faults", pendingCount)
	}
}
