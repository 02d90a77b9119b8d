package storage

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"weak"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/vfs"
)

// The kernel limits a process's mappings (vm.max_map_count), and a node has a segment for each shard and day. So only
// the newest Limits.MaxMappedSegments are mapped, and each read of another opens its file.

// errTransientRead marks a failed read that says nothing about the file, such as one without a free descriptor.
var errTransientRead = errors.New("a segment cannot be read now")

// mapping is a segment's whole file. It is unmapped once it is unreachable, and its bytes can change at any time.
type mapping struct{ data []byte }

// readRange returns bytes of the file, which stay valid while the returned mapping is reachable. The caller verifies
// and uses a copy of them.
func (s *segment) readRange(start, end int) ([]byte, *mapping, error) {
	if m := s.mapping.Load(); m != nil {
		return m.data[start:end], m, nil
	}
	data := make([]byte, end-start, end-start+block.Padding)
	err := vfs.ReadRange(s.directory, s.getFileName(), data, int64(start))
	if err != nil && !vfs.IsDamage(err) {
		err = fmt.Errorf("%w: %w", errTransientRead, err)
	}
	return data, nil, err
}

// useMapping calls use with the mapped file, if there is one.
func (s *segment) useMapping(use func(data []byte)) {
	if m := s.mapping.Load(); m != nil {
		use(m.data)
		runtime.KeepAlive(m)
	}
}

// segmentMapper decides which segments are mapped. DB.maintenanceMutex guards unmapped.
type segmentMapper struct {
	limit int
	// liveCount includes the released mappings that the garbage collector has not found yet. It is a separate
	// allocation, because their cleanups must not keep the DB reachable.
	liveCount *atomic.Int64
	// unmapped holds, by file name, the segments whose files must outlive the snapshots that use them.
	unmapped map[string]weak.Pointer[segment]
}

func newSegmentMapper(limit int) segmentMapper {
	return segmentMapper{limit, new(atomic.Int64), map[string]weak.Pointer[segment]{}}
}

// openSegment checks the size and header of a segment that no snapshot holds yet. Damage is not an error: it leaves
// isIntact false.
func (m *segmentMapper) openSegment(s *segment, directory vfs.Directory, shouldMap bool) error {
	s.directory = directory
	file, err := directory.Open(s.getFileName())
	if vfs.IsDamage(err) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.GetSize()
	if err != nil {
		return err
	}
	// Reading the header through the mapping would make up to megabytes of each file resident.
	header := make([]byte, segmentHeaderSize)
	if _, err := file.ReadAt(header, 0); vfs.IsDamage(err) {
		return nil
	} else if err != nil {
		return err
	}
	s.checkHeader(size, header)
	if s.isIntact && shouldMap {
		m.mapFile(s, file)
	}
	return nil
}

// mapFile maps the file if the process has a mapping to spare. The segment is readable either way.
func (m *segmentMapper) mapFile(s *segment, file vfs.File) {
	liveCount := m.liveCount
	if liveCount.Add(1) > int64(m.limit+m.limit/2) {
		liveCount.Add(-1)
		return
	}
	data, unmap, err := file.Map(s.Size)
	if err != nil {
		liveCount.Add(-1)
		return
	}
	mapped := &mapping{data}
	runtime.AddCleanup(mapped, func(unmap func()) { unmap(); liveCount.Add(-1) }, unmap)
	s.mapping.Store(mapped)
}

// sortNewestFirst puts segments in the order in which they are given mappings.
func sortNewestFirst(segments []*segment) {
	slices.SortStableFunc(segments, func(a, b *segment) int { return cmp.Compare(b.day, a.day) })
}

// updateMappings gives the mappings to the newest segments of shards. It follows each change of their segments.
func (m *segmentMapper) updateMappings(shards []*shard) {
	var segments []*segment
	for _, s := range shards {
		for _, d := range s.snapshot.Load().days {
			segments = append(segments, d.segments...)
		}
	}
	sortNewestFirst(segments)
	for index, s := range segments {
		if index >= m.limit {
			s.mapping.Store(nil)
		} else if s.isIntact && s.mapping.Load() == nil {
			if file, err := s.directory.Open(s.getFileName()); err == nil { // Otherwise the next read reports it.
				m.mapFile(s, file)
				file.Close()
			}
		}
		if s.mapping.Load() == nil {
			m.unmapped[s.getFileName()] = weak.Make(s)
		}
	}
}

// addReachableNames adds the files that some snapshot may still read by name.
func (m *segmentMapper) addReachableNames(names map[string]bool) {
	for name, pointer := range m.unmapped {
		if s := pointer.Value(); s != nil && s.isIntact && s.mapping.Load() == nil {
			names[name] = true
		} else {
			delete(m.unmapped, name)
		}
	}
}
