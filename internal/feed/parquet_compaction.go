package feed

import (
	"cmp"
	"context"
	"math/bits"

	"github.com/parquet-go/parquet-go"
)

// Batches whose sizes are within one power of mergeWidth are merged once there are that many.
const mergeWidthBits, mergeWidth = 3, 1 << 3

// compactBatches keeps the replaced rows under half of each batch, and the number of small batches logarithmic.
func (d *parquetDestination) compactBatches(ctx context.Context) error {
	for sources := d.selectSources(); len(sources) > 0 && ctx.Err() == nil; sources = d.selectSources() {
		if err := d.startBatch(); err != nil {
			return err
		}
		for index := 0; index < len(sources) && d.openBatch.rowCount < maxBatchRows; index++ {
			if err := d.moveBatch(sources[index]); err != nil {
				return err
			}
		}
		if err := d.commitBatch(); err != nil {
			return err
		}
	}
	return nil
}

func (d *parquetDestination) selectSources() (sources []*batch) {
	tiers := map[int][]*batch{}
	for _, number := range d.manifest.Files[daysTable.name] {
		switch b := d.batches[number]; {
		case 2*b.replacedRowCount > b.rowCount:
			sources = append(sources, b)
		case b.rowCount < maxBatchRows/mergeWidth:
			tier := bits.Len64(uint64(b.rowCount)/valueBatchSize) / mergeWidthBits
			tiers[tier] = append(tiers[tier], b)
			if len(tiers[tier]) == mergeWidth {
				sources = append(sources, tiers[tier]...)
			}
		}
	}
	return sources
}

// moveBatch copies the store-days of source that have no later version to the open batch, and retires its files.
func (d *parquetDestination) moveBatch(source *batch) (err error) {
	isKept := map[int64]bool{}
	for tableIndex, t := range factTables {
		copyRow := func(row parquet.Row) {
			if t == daysTable {
				store, location := parseLocation(row, d.openBatch)
				if index, _ := d.findLocation(store, location.day); d.locations[store][index].id == location.id {
					isKept[location.id] = true
					d.addLocation(store, location)
				}
			}
			if isKept[row[0].Int64()] {
				for _, value := range row {
					d.files[tableIndex].addValue(value.Clone())
				}
			}
		}
		if t == daysTable || len(isKept) > 0 {
			err = cmp.Or(err, visitParquetRows(d.getPath(t, source.number), copyRow))
		}
		err = cmp.Or(err, d.retireFile(t, source.number))
	}
	delete(d.batches, source.number)
	return err
}
