package storage

import (
	"os"
	"path/filepath"
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// ReadImageFootfall returns, by store code, the footfall of each day in ranges for which the image has cells. It leaves
// out the days of a shard that have multi-day cells, and only reads the image.
func ReadImageFootfall(
	path string, catalog *chain.Catalog, ranges map[chain.StoreCode][]cell.DayRange,
) (map[chain.StoreCode]map[cell.Day]int64, error) {
	c, err := readImageCheckpoint(path)
	if err != nil {
		return nil, err
	}
	shardStores, footfall := map[chain.ShardCode][]chain.StoreCode{}, map[chain.StoreCode]map[cell.Day]int64{}
	for _, store := range catalog.Stores {
		shardStores[store.Shard], footfall[store.Code] = append(shardStores[store.Shard], store.Code), map[cell.Day]int64{}
	}
	for _, saved := range c.Days {
		isSelected := func(store chain.StoreCode) bool {
			return slices.ContainsFunc(ranges[store], func(days cell.DayRange) bool { return days.Contains(saved.Day) })
		}
		if len(saved.SpanTotals) > 0 || !slices.ContainsFunc(shardStores[saved.Shard], isSelected) {
			continue
		}
		day := saved.toShardDay()
		for _, s := range day.segments {
			data, err := os.ReadFile(filepath.Join(path, segmentDirectoryName, s.getFileName()))
			if err != nil {
				return nil, err
			}
			s.setData(data)
		}
		for index, store := range shardStores[saved.Shard] {
			if !isSelected(store) {
				continue
			}
			footfall[store][saved.Day], err = day.sumFootfall(index)
			if err != nil {
				return nil, err
			}
		}
	}
	return footfall, nil
}

func (d *shardDay) sumFootfall(storeIndex int) (int64, error) {
	var total block.Values
	var scratch block.Sums
	parts, err := d.appendPartsFor(nil, storeIndex, cellAccess, new(readBuffer))
	for index := 0; index < len(parts) && err == nil; index++ {
		err = parts[index].block.AddTotal(&total, &scratch)
	}
	return total[cell.Footfall], err
}
