package cohort

import (
	"cmp"
	"context"
	"errors"
	"reflect"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/aggregator/reader"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// A node that starts, or has missed a frame, copies the view of a peer. That costs the peer a fraction of a build, and
// the other nodes nothing. The reply has the peer's cuts, an empty section for each shard, and the packed sums.

// copyDelay lets a peer apply the frames that the requester had. The requester cannot follow an older copy.
const copyDelay = 50 * time.Millisecond

var errNoCopy = errors.New("the peer has no complete sums of that shape")

// listShards returns the shards that have stores.
func (c *catalog) listShards() []chain.ShardCode {
	return slices.Sorted(slices.Values(slices.Concat(c.listGroups()...)))
}

// copyView sets the incoming view from that of a replica of the first shard.
func (p *Part) copyView(
	ctx context.Context, owners reader.Owners, c *catalog, s *shape, isUrgent bool,
) (err error) {
	cuts, reply := p.startRecording(), &groupReply{shards: c.listShards()}
	if len(reply.shards) == 0 || int(slices.Max(reply.shards)) >= len(cuts) {
		return errors.New("this node lacks the cut of a shard")
	}
	first, request := reply.shards[0], appendShape([]byte{copyRequest}, s)
	reply.data, err = owners.Load(ctx, []chain.ShardCode{first}, []cut.ID{cuts[first]}, request)
	if err != nil {
		return err
	}
	for _, shard := range reply.shards {
		cuts[shard] = cut.ID{Incarnation: reply.readUint(), Sequence: reply.readUint()}
	}
	return p.setIncomingView(ctx, s, isUrgent, cuts, []*groupReply{reply}, []*groupReply{reply})
}

// canBeCopied reports whether v, which may be nil, has all sums of s under c.
func (v *View) canBeCopied(c *catalog, s *shape) bool {
	return v != nil && v.sourceDigest == s.sourceDigest && v.columnSet.getFit(c).hasDepartments &&
		v.hasCompleteShards(c) && !v.hasDroppedShards() && len(v.dividedCohorts) == 0 &&
		reflect.DeepEqual(v.members.addStores(c).cohorts, s.membership.cohorts)
}

// serveCopy answers a copyRequest.
func (p *Part) serveCopy(ctx context.Context, d *decoder) (reply []byte, _ error) {
	c := p.getCatalog()
	s, err := d.readShape(c)
	if err := cmp.Or(err, d.finish()); err != nil {
		return nil, err
	}
	if p.views[servingSlot].Load().canBeCopied(c, s) {
		time.Sleep(copyDelay)
	}
	v := p.views[servingSlot].Load()
	if !v.canBeCopied(c, s) {
		return nil, errNoCopy
	}
	columns := columnDigest{productCount: len(c.Columns.Products), hashes: c.getColumnHashes(len(c.Columns.Products))}
	for _, digest := range v.columnSet.digests {
		columns.hasUnknownProducts = columns.hasUnknownProducts || digest.hasUnknownProducts
	}
	for _, shard := range c.listShards() {
		reply = appendUints(reply, v.cuts[shard].Incarnation, v.cuts[shard].Sequence)
	}
	for _, shard := range c.listShards() {
		empty := section{stamp: *v.stamps[shard], scope: v.scope, columns: [...]columnDigest{columns, columns}}
		reply = appendBytes(reply, appendRows(empty.appendHeader(nil), nil, 0, 1))
	}
	v.applyAllMoves()
	cohortCount := len(v.members.cohorts)
	packed, tasks := make([][]byte, len(v.sources)*cohortCount), make([]func(*builder) error, len(v.sources)*cohortCount)
	for index := range tasks {
		tasks[index] = func(b *builder) error {
			r := &viewReader{v, &v.sources[index/cohortCount], index % cohortCount, sums.NewReader(ctx.Err)}
			defer r.reader.Close()
			packed[index] = b.packSums(r, r.source, &v.members.cohorts[r.cohort])
			return nil
		}
	}
	if err := runTasks(ctx, tasks, func() bool { return true }); err != nil {
		return nil, err
	}
	return appendAllSums(reply, packed), nil
}

// viewReader is the sumsInput of a view whose moves have been applied.
type viewReader struct {
	view   *View
	source *sourceShape
	cohort int
	reader *sums.Reader
}

// findPacked returns the loaded sums wherever no frame has changed them.
func (r *viewReader) findPacked(_ cell.DayRange, g grain, table int) (_ sums.Packed, isFound bool) {
	f, packed := &r.view.followed[r.source.index], &r.view.packed[r.source.index][r.cohort]
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	var changed []laneTable
	if f.cohorts != nil {
		changed = f.cohorts[r.cohort][g]
	}
	if g == segmentGrain {
		return sums.Packed{}, len(changed) == 0 && packed.totals == nil
	}
	var loaded sums.Packed
	if tables := packed.getTables(g); table < len(tables) {
		loaded = tables[table]
	}
	return loaded, table >= len(changed) || changed[table] == nil
}

func (r *viewReader) addSums(output *sums.Vector, days cell.DayRange, columns *sums.ColumnList, axis sums.Axis) {
	read := Read{Source: r.source.SourceID, Days: days, Sign: 1, Columns: columns, Axis: axis}
	(&Sums{view: r.view}).addColumns(r.reader, output, Set{cohorts: []int{r.cohort}}, read)
}
