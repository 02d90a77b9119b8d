package storage

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// ReadImageLastDays returns, for each store of catalog, the last dayCount days on which the image has cells,
// descending. It leaves out the days of a shard that have multi-day cells, and only reads the image.
func ReadImageLastDays(path string, catalog *chain.Catalog, dayCount int) (map[chain.StoreCode][]cell.Day, error) {
	c, err := readImageCheckpoint(path)
	if err != nil {
		return nil, err
	}
	shardStores := map[chain.ShardCode][]chain.StoreCode{}
	for _, store := range catalog.Stores {
		shardStores[store.Shard] = append(shardStores[store.Shard], store.Code)
	}
	slices.SortFunc(c.Days, func(a, b checkpointDay) int { return cmp.Compare(b.Day, a.Day) })
	lastDays := map[chain.StoreCode][]cell.Day{}
	needsDay := func(store chain.StoreCode) bool { return len(lastDays[store]) < dayCount }
	for _, saved := range c.Days {
		if len(saved.SpanTotals) > 0 || !slices.ContainsFunc(shardStores[saved.Shard], needsDay) {
			continue
		}
		day := saved.toShardDay()
		for _, s := range day.segments {
			if err := s.loadEntries(filepath.Join(path, segmentDirectoryName)); err != nil {
				return nil, err
			}
		}
		for index, store := range shardStores[saved.Shard] {
			parts, err := day.appendParts(nil, index, false)
			if err != nil {
				return nil, err
			}
			if needsDay(store) && describeParts(parts).digest != 0 {
				lastDays[store] = append(lastDays[store], saved.Day)
			}
		}
	}
	return lastDays, nil
}

// loadEntries makes the segment's entries readable, but not its blocks. A vfs.Directory would need write access.
func (s *segment) loadEntries(directoryPath string) error {
	file, err := os.Open(filepath.Join(directoryPath, s.getFileName()))
	if err != nil {
		return err
	}
	defer file.Close()
	prefix := make([]byte, getEntryOffset(firstStoreEntry+s.StoreCount))
	if _, err := io.ReadFull(file, prefix); err != nil {
		return fmt.Errorf("read segment %s: %w", s.getFileName(), err)
	}
	s.checkHeader(int64(s.Size), prefix)
	s.mapping.Store(&mapping{prefix})
	return nil
}
