package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/vfs"
	"github.com/storesum/storesum/internal/wire"
)

// DayGenerator appends one store-day's non-empty cells, ascending by cell.Compare, to buffer. It is called
// concurrently.
type DayGenerator func(buffer []cell.Cell, store chain.StoreCode, day cell.Day) []cell.Cell

type bulkLoader struct {
	directory dataDirectory
	rules     cell.Rules
	generate  DayGenerator
	shards    [][]chain.StoreCode

	mutex  sync.Mutex
	states [][]storeState // By shard code and store index.
}

// BulkLoad writes the days from first to last of every store in catalog into a new data directory.
// Each store gets the summary that getSummary returns, with Digest filled in, and a promise of its epoch.
func BulkLoad(
	path string, catalog *chain.Catalog, first, last cell.Day,
	generate DayGenerator, getSummary func(chain.StoreCode) *wire.Summary,
) ([]Record, error) {
	directory, lock, err := lockNewDirectory(path)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	loader := bulkLoader{
		directory: directory, rules: catalog.GetCellRules(), generate: generate, shards: groupStoresByShard(catalog),
	}
	records := make([]Record, 0, len(catalog.Stores))
	for _, storeCodes := range loader.shards {
		var states []storeState
		for _, code := range storeCodes {
			summary := proto.CloneOf(getSummary(code))
			summary.Digest = 0
			promise := crdt.Promise{Epoch: summary.Epoch}
			records = append(records, Record{code, summary, promise})
			states = append(states, storeState{summary: summary, promise: promise})
		}
		loader.states = append(loader.states, states)
	}
	slices.SortFunc(records, func(a, b Record) int { return cmp.Compare(a.Store, b.Store) })
	days, err := loader.writeSegments(first, last)
	if err != nil {
		return nil, err
	}
	c := newCheckpoint(catalog.ChainID)
	c.LastSegmentID = uint64(len(days))
	for _, d := range days {
		c.addDay(d.segments[0].shard, d)
	}
	for code, storeCodes := range loader.shards {
		if err := c.addStores(chain.ShardCode(code), storeCodes, loader.states[code]); err != nil {
			return nil, err
		}
	}
	return records, c.writeFile(directory)
}

func lockNewDirectory(path string) (dataDirectory, io.Closer, error) {
	if entries, _ := os.ReadDir(path); len(entries) > 0 {
		return dataDirectory{}, nil, fmt.Errorf("directory %s is not empty; choose a new directory", path)
	}
	root, err := vfs.Lock(path)
	if err != nil {
		return dataDirectory{}, nil, err
	}
	directory, err := openDataDirectory(root)
	if err != nil {
		return dataDirectory{}, nil, errors.Join(err, root.Close())
	}
	return directory, root, nil
}

func (l *bulkLoader) writeSegments(first, last cell.Day) (days []*shardDay, err error) {
	builders := sync.Pool{New: func() any { return new(segmentBuilder) }}
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(runtime.GOMAXPROCS(0) + 2)
	for code, storeCodes := range l.shards {
		for day := first; day <= last && len(storeCodes) > 0 && ctx.Err() == nil; day++ {
			info := segmentInfo{ID: uint64(len(days) + 1), StoreCount: len(storeCodes)}
			d := &shardDay{day: day, segments: []*segment{{segmentInfo: info, shard: chain.ShardCode(code), day: day}}}
			days = append(days, d)
			group.Go(func() error {
				builder := builders.Get().(*segmentBuilder)
				defer builders.Put(builder)
				return l.writeSegment(builder, d)
			})
		}
	}
	return days, group.Wait()
}

func (l *bulkLoader) writeSegment(b *segmentBuilder, d *shardDay) error {
	s := d.segments[0]
	b.startSegment(s)
	var spans []SpanCell
	for storeIndex, code := range l.shards[s.shard] {
		b.cells = l.generate(b.cells[:0], code, d.day)
		if len(b.cells) == 0 {
			continue
		}
		if err := l.rules.Validate(b.cells); err != nil {
			return fmt.Errorf("store code %d: %w", code, err)
		}
		b.rows = block.AppendRows(b.rows[:0], b.cells)
		for index := range b.cells {
			c := &b.cells[index]
			if c.Day != d.day || c.Values.IsEmpty() || index > 0 && b.rows[index-1].Key >= b.rows[index].Key {
				return fmt.Errorf("store code %d: cell %+v is empty, out of order or not of day %s", code, c.Key, d.day)
			}
			if c.Span > 0 {
				spans = append(spans, SpanCell{storeIndex, *c})
			}
		}
		state, digest := &l.states[s.shard][storeIndex], cell.SumHashes(b.cells)
		totals, _ := sumMagnitudes(b.rows)
		l.mutex.Lock()
		state.summary.Digest += digest
		state.magnitudes.Add(&totals)
		l.mutex.Unlock()
		if err := b.addRows(storeIndex, blockReference{version: state.summary.Version, digest: digest}, b.rows); err != nil {
			return err
		}
	}
	d.spanTotals = addSpanTotals(nil, spans)
	data, err := b.finishSegment(spans)
	if err != nil {
		return err
	}
	return vfs.WriteFile(l.directory.segments, s.getFileName(), data)
}
