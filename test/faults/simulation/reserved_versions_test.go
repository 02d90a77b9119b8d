package simulation

// An announcement or a partial version has a reserved number, and other cells than the gateway's newest release.

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/crdt/crdttest"
	"github.com/storesum/storesum/internal/wire"
)

// partBytes holds a patch of one cell with its summary, and about half of the days that releaseSales writes.
const partBytes = 96

var plantedReservedVersionBugs = []plantedBug{
	{"a version builds on any manifest", "../../gateway/uplink/partial.go", "!p.base.hasManifest(p.manifest)", "false"},
	{"a version includes each lower number", "../../crdt/reserved.go", "len(bases) == 0", "true"},
}

// announcingSource needs an announcement before each release, like the gateway of a store with lanes.
type announcingSource struct{ *crdttest.Source }

func (s announcingSource) GetExposedThrough() (int64, bool) {
	return s.GetSummary().ReleasedThrough, true
}

// releaseSales raises the sales of some days. No day's sales ever fall, so a fall is a loss.
func (s cellSource) releaseSales() {
	const dayCount = 24
	random, salesByDay := s.world.random, sumSalesByDay(s.cells.GetState().ListCells())
	var cells []cell.Cell
	for _, offset := range random.Perm(dayCount)[:1+random.IntN(4)] {
		day := cell.GetDay(startTime) + cell.Day(offset)
		salesCents := salesByDay[day] + 1 + random.Int64N(1<<30)
		cells = append(cells, cell.Cell{
			Key: cell.Key{Day: day}, Values: cell.Values{cell.SalesCents: salesCents, cell.Baskets: 10, cell.Shoppers: 10},
		})
	}
	s.cells.Release(cells, startTime.Unix()+s.world.now.Milliseconds())
}

func sumSalesByDay(cells []cell.Cell) map[cell.Day]int64 {
	salesByDay := map[cell.Day]int64{}
	for _, c := range cells {
		salesByDay[c.Day] += c.Values[cell.SalesCents]
	}
	return salesByDay
}

// pushedCells holds what the gateways of one store with an announcingSource have pushed. Each day has one cell.
type pushedCells struct {
	cellsByHash   map[uint64]cell.Cell
	cellsByDigest map[uint64][]cell.Cell
	summaries     map[crdt.Head]*wire.Summary
	// releases holds the cells of each version that a gateway had when it pushed, by the epoch of that push.
	releases map[crdt.Head][]cell.Cell
}

// recordCells returns the cells of the version that delta makes. sourceCells are those of g's newest release.
func (p *pushedCells) recordCells(g *gateway, delta *wire.Delta, sourceCells []cell.Cell) []cell.Cell {
	if p.summaries == nil {
		*p = pushedCells{
			map[uint64]cell.Cell{}, map[uint64][]cell.Cell{0: nil}, map[crdt.Head]*wire.Summary{}, map[crdt.Head][]cell.Cell{},
		}
	}
	for _, c := range sourceCells {
		p.cellsByHash[cell.SumHashes([]cell.Cell{c})] = c
	}
	p.cellsByDigest[cell.SumHashes(sourceCells)], p.summaries[crdt.GetHead(delta.Summary)] = sourceCells, delta.Summary
	p.releases[crdt.Head{Epoch: delta.Summary.Epoch, Version: g.source.GetSummary().Version}] = sourceCells
	if cells, isKnown := p.cellsByDigest[delta.Summary.Digest]; isKnown {
		return cells
	}
	var held []cell.Cell
	for _, digest := range g.manifest.GetDigests() {
		held = append(held, p.cellsByHash[digest])
	}
	state, err := crdt.State{}.ApplyBlocks(slices.Concat(crdt.EncodeBlocks(held, 0), delta.Blocks))
	if err != nil {
		g.world.reportFailure("%s pushed invalid cells: %v", g.id, err)
	}
	p.cellsByDigest[delta.Summary.Digest] = state.ListCells()
	return state.ListCells()
}

// checkReservedVersion requires the state at head, which is acked or answered, to have the sales of each earlier ack,
// and of each release for which it satisfies min_versions.
func (w *world) checkReservedVersion(store chain.StoreCode, head crdt.Head) {
	h := &w.history[store]
	summary := h.pushed.summaries[head]
	if summary == nil || !h.newest.Less(head) {
		return
	}
	if crdt.GetWholeVersion(summary) != head.Version {
		w.recordEvent("reserved version decided", store, head)
	}
	salesByDay := sumSalesByDay(h.pushed.cellsByDigest[summary.Digest])
	requireSales := func(earlier crdt.Head, cells []cell.Cell) {
		for _, c := range cells {
			if salesByDay[c.Day] < c.Values[cell.SalesCents] {
				w.reportFailure("store %d: %+v lacks sales that %+v has on %s", store, head, earlier, c.Day)
			}
		}
	}
	for _, ack := range h.acks {
		if ack.Less(head) {
			requireSales(ack, h.pushed.cellsByDigest[h.sent[ack].digest])
		}
	}
	for _, release := range slices.SortedFunc(maps.Keys(h.pushed.releases), crdt.Head.Compare) {
		if release.Epoch == head.Epoch && crdt.IncludesVersion(summary, release.Version) {
			requireSales(release, h.pushed.releases[release])
		}
	}
}

func TestPromisesHoldWithReservedVersions(t *testing.T) {
	runSeeds(t, func(seed uint64) *scheduler {
		return runWorkload(seed, func(w *world) {
			w.reservesVersions = true
			for _, g := range w.gateways[tillStore+1:] {
				g.startProcess()
			}
			w.scheduleRepeatedly(time.Second, func() bool { // A new connection can reach a replica that lags.
				w.gateways[w.random.IntN(len(w.gateways))].closeConnection()
				return !w.isHealed
			})
		}).scheduler
	}, "reserved version decided", "diverged")
}
