package sums

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"weak"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/cores"
	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/vfs"
)

// DirectoryName is the directory of the bases, within an aggregator's data directory.
const DirectoryName = "sums"

// maxUnsavedBytes bounds the bases that stay on the heap because their files could not be written.
const maxUnsavedBytes = 512 << 20

// Directory holds the sums of a node's shards. Any of its files may be deleted or damaged, at the cost of a rebuild.
type Directory struct {
	files  vfs.Directory
	logger *slog.Logger
	shards sync.Map // chain.ShardCode to *Shard.
	// buildMemory has maxBuildBytes. A builder takes its estimate, and at least one core's share. One that needs more
	// than all of it runs alone.
	buildMemory   *semaphore.Weighted
	maxBuildBytes int64
	// builders holds weak pointers, because a pool would keep the buffers through a collection, and those are rare.
	builders                           sync.Pool
	unsavedBytes                       atomic.Int64
	overlayBudgetBytes                 int
	buildCount, damageCount, dropCount prometheus.Counter
}

// NewDirectory returns the sums that are stored in files. registerer may be nil.
func NewDirectory(files vfs.Directory, logger *slog.Logger, registerer prometheus.Registerer) *Directory {
	factory := promauto.With(registerer)
	maxBuildBytes := debug.SetMemoryLimit(-1) / 4
	d := &Directory{
		files: files, logger: logger, buildMemory: semaphore.NewWeighted(maxBuildBytes), maxBuildBytes: maxBuildBytes,
		overlayBudgetBytes: int(min(debug.SetMemoryLimit(-1)/4, maxOverlayBudgetBytes)),
		builders:           sync.Pool{New: func() any { return new(weak.Pointer[builder]) }},
		buildCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "storesum_sums_builds_total", Help: "Files of sums that were built from storage.",
		}),
		damageCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "storesum_sums_damage_total", Help: "Files of sums that failed a checksum in a read, and were rebuilt.",
		}),
		dropCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "storesum_sums_overlay_drops_total", Help: "Overlays that exceeded their budget, so that reads had to wait.",
		}),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "storesum_sums_overlay_bytes", Help: "The heap of the changes that no file of sums includes yet.",
	}, func() float64 { return float64(d.CountOverlayBytes()) })
	return d
}

// GetShard returns the sums of a shard.
func (d *Directory) GetShard(code chain.ShardCode) *Shard {
	shard, found := d.shards.Load(code)
	if !found {
		shard, _ = d.shards.LoadOrStore(code, &Shard{directory: d, code: code})
	}
	return shard.(*Shard)
}

// KeepShards deletes the sums of the shards that isKept rejects. Their snapshots stay readable.
func (d *Directory) KeepShards(isKept func(chain.ShardCode) bool) error {
	for code := range d.shards.Range {
		if !isKept(code.(chain.ShardCode)) {
			d.shards.Delete(code)
		}
	}
	names, err := d.files.List()
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		var code chain.ShardCode
		if _, scanError := fmt.Sscanf(name, "%d-", &code); scanError == nil && strings.HasSuffix(name, fileSuffix) &&
			!isKept(code) {
			err = errors.Join(err, d.files.Remove(name))
		}
	}
	return err
}

const fileSuffix = ".sums"

func (s *Shard) getFileName(first cell.Day) string {
	return fmt.Sprintf("%d-%s%s", s.code, first, fileSuffix)
}

// openCurrentBase returns the file of a period, or nil unless it has the sums of the snapshot's cells.
func (s *Shard) openCurrentBase(snapshot *Snapshot, first cell.Day) *base {
	s.fileMutex.Lock()
	b, err := openBase(s.directory.files, s.getFileName(first))
	s.fileMutex.Unlock()
	if err != nil {
		logger := s.directory.logger.With("file", s.getFileName(first))
		if errors.Is(err, encoding.ErrOtherFormat) {
			logger.Info("a file of sums has another format version, and will be rebuilt")
		} else if !errors.Is(err, fs.ErrNotExist) {
			logger.Warn("a file of sums is unusable, and will be rebuilt", "error", err)
		}
		return nil
	}
	columns := snapshot.Schema.Columns
	digest, err := computeDigest(snapshot.Cells, snapshot.Schema, first)
	if err != nil || digest != b.Digest || b.StoreCount > len(snapshot.Schema.Stores) || !columns.canRead(b.Columns) ||
		b.HasUnknownProducts && len(columns.Products) > len(b.Columns.Products) {
		return nil
	}
	return b
}

// buildBase builds the base of a period and saves it. Reads go on while the disk is full, within maxUnsavedBytes.
func (s *Shard) buildBase(cells *storage.ShardSnapshot, schema *Schema, first cell.Day) (*base, error) {
	d := s.directory
	byteCount := min(max(estimateBuildBytes(schema), d.maxBuildBytes/int64(cores.GetCount())), d.maxBuildBytes)
	_ = d.buildMemory.Acquire(context.Background(), byteCount) // It fails only if its context ends.
	defer d.buildMemory.Release(byteCount)
	b := d.builders.Get().(*weak.Pointer[builder]).Value()
	if b == nil {
		b = new(builder)
	}
	unsaved, content, err := b.buildBase(cells, schema, first, s.listDetails(first))
	d.builders.Put(new(weak.Make(b)))
	if err != nil {
		return nil, err
	}
	d.buildCount.Inc()
	saved, err := s.saveBase(s.getFileName(first), content)
	if err == nil && saved.Seed != unsaved.Seed {
		err = fmt.Errorf("file %s was overwritten between its writing and its mapping", s.getFileName(first))
	}
	if err == nil {
		return saved, nil
	}
	d.logger.Error("cannot save a file of sums, so it stays in memory; check the disk and its free space", "error", err)
	size := int64(len(content))
	runtime.AddCleanup(unsaved, func(size int64) { d.unsavedBytes.Add(-size) }, size)
	if d.unsavedBytes.Add(size) > maxUnsavedBytes {
		return nil, fmt.Errorf("over %d bytes of sums could not be saved: %w", maxUnsavedBytes, err)
	}
	return unsaved, nil
}

// saveBase needs no atomic replacement: an incomplete file fails its checks, and is built again.
func (s *Shard) saveBase(name string, content []byte) (*base, error) {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	// This recreates the directory if it has been deleted.
	if _, err := s.directory.files.OpenSubdirectory("."); err != nil {
		return nil, err
	}
	if err := vfs.WriteFile(s.directory.files, name, content); err != nil {
		return nil, err
	}
	return openBase(s.directory.files, name)
}

// reportDamage has the base of p rebuilt.
func (s *Shard) reportDamage(p *period) error {
	s.editPeriod(p, func(next *Snapshot) {
		s.directory.damageCount.Inc()
		s.directory.logger.Warn("a file of sums is damaged, and will be rebuilt", "file", s.getFileName(p.first))
		next.resetPeriod(p.first)
	})
	return ErrRebuilding
}
