package scan

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire/querypb"
)

// leftOutIndex holds the stores of the whole chain that one comparison leaves out. A request first moves the shards
// that it selects to its own cuts, so it pairs only those that have changed since the last one.
type leftOutIndex struct {
	mutex sync.Mutex
	// stores has the members of shards, by code. Its sets may end in zeros.
	stores model.LeftOutStores
	// cuts and shards are indexed by shard. A zero cut has no members.
	cuts   []cut.ID
	shards []shardLeftOut
	// dueBefore is FindFirstDayNotDue for the whole chain.
	dueBefore cell.Day
}

// shardLeftOut holds the results of sums.Comparison.FindLeftOutStores.
type shardLeftOut struct{ missing, unpaired sums.Bitmap }

func (p *Plan) getLeftOutIndex(offset cell.Day) *leftOutIndex {
	key := make([]byte, 0, 5*binary.MaxVarintLen64)
	for _, field := range [...]int64{
		int64(p.First), int64(p.Last), int64(offset), p.Spec.ChainTime, p.Spec.OverdueThrough,
	} {
		key = binary.AppendVarint(key, field)
	}
	return p.planner.leftOutIndexes.GetValue(key, func() (*leftOutIndex, int) {
		const shardBytes = 96
		l, wordCount, whole := p.layout, (len(p.layout.StoreLayouts)+63)/64, &querypb.Spec{}
		return &leftOutIndex{
			stores: model.LeftOutStores{
				Uncompared: make(model.StoreSet, wordCount), NotLikeForLike: make(model.StoreSet, wordCount),
			},
			cuts: make([]cut.ID, len(l.Shards)), shards: make([]shardLeftOut, len(l.Shards)),
			dueBefore: p.findFirstDayNotDue(l.GetSelection(layout.NewSelectionKey(whole), whole)),
		}, 32*wordCount + shardBytes*len(l.Shards)
	})
}

// AddLeftOutStores implements ReaderSums.
func (m ImageSums) AddLeftOutStores(p *Plan, input *ReaderInput, leftOut *[2]model.LeftOutStores) bool {
	selected := p.Selection.StoreSet
	if len(input.Unavailable) > 0 {
		selected = slices.Clone(selected)
		for word := range min(len(selected), len(input.Unavailable)) {
			selected[word] &^= input.Unavailable[word]
		}
	}
	var found [2]model.LeftOutStores
	for position, offset := range p.offsets {
		stores, isFound := m.findLeftOutStores(p, offset, selected, input)
		if !isFound {
			return false
		}
		found[position] = stores
	}
	*leftOut = found
	return true
}

// findLeftOutStores returns those of selected that the comparison of p with offset leaves out.
func (m ImageSums) findLeftOutStores(
	p *Plan, offset cell.Day, selected model.StoreSet, input *ReaderInput,
) (_ model.LeftOutStores, isFound bool) {
	index := p.getLeftOutIndex(offset)
	index.mutex.Lock()
	defer index.mutex.Unlock()
	for shard, id := range input.Cuts { // A shard without a cut has no store in selected.
		code := chain.ShardCode(shard)
		if id != index.cuts[code] && id != (cut.ID{}) && p.Selection.FindShard(code) != nil &&
			!m.moveShard(index, p, offset, code, input) {
			return model.LeftOutStores{}, false
		}
	}
	return model.LeftOutStores{
		Uncompared:     index.stores.Uncompared.Intersect(selected),
		NotLikeForLike: index.stores.NotLikeForLike.Intersect(selected),
	}, true
}

// moveShard moves one shard of index to the request's cut, unless the image lacks that.
func (m ImageSums) moveShard(
	index *leftOutIndex, p *Plan, offset cell.Day, code chain.ShardCode, input *ReaderInput,
) (isMoved bool) {
	shard := &p.layout.Shards[code]
	opened, isOpen := m.OpenShard(code, input.Cuts[code], shard.Schema)
	if !isOpen {
		return false
	}
	var next shardLeftOut
	if days := p.clampDays(opened.Days, offset); days.First <= days.Last {
		c, err := compareImage(&opened, p, days, offset)
		if err != nil {
			return false
		}
		all := sums.AppendFirstIndexes(make(sums.Bitmap, 0, 16), len(shard.Stores))
		isDue := p.newDueTest(shard, input.ReleasedThrough[code])
		next.missing, next.unpaired = c.FindLeftOutStores(nil, days, all, index.dueBefore, isDue)
	}
	toggleStores := func(target model.StoreSet, before, after sums.Bitmap) {
		for _, changed := range [...]sums.Bitmap{before.Subtract(after), after.Subtract(before)} {
			for store := range changed.IterateStores {
				target[shard.Stores[store]/64] ^= 1 << (shard.Stores[store] % 64)
			}
		}
	}
	toggleStores(index.stores.Uncompared, index.shards[code].missing, next.missing)
	toggleStores(index.stores.NotLikeForLike, index.shards[code].unpaired, next.unpaired)
	index.cuts[code], index.shards[code] = input.Cuts[code], next
	return true
}
