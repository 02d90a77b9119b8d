package image

import (
	"math/bits"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
)

// The image's measures are indexes into measureSources.
const (
	salesMeasure = iota
	footfallMeasure
	// hourlyMeasureCount is the number of those that have hours. The others are refunds paid, which are in cell.NoSlot.
	hourlyMeasureCount = 6
	measureCount       = 8
)

var measureSources = [measureCount]struct {
	column  sums.Column
	measure cell.Measure
}{
	salesMeasure: {sums.AllProducts, cell.SalesCents}, footfallMeasure: {sums.AllProducts, sums.Transactions},
	{sums.AllProducts, cell.Units}, {sums.AllProducts, sums.FoldedSales},
	{sums.AllProducts, cell.RefundCents}, {sums.AllProducts, cell.RefundUnits},
	{sums.RefundsPaid, cell.RefundCents}, {sums.RefundsPaid, cell.RefundUnits},
}

// measureSet has a bit for each of some of the image's measures.
type measureSet uint8

const hourlyMeasures measureSet = 1<<hourlyMeasureCount - 1

func (s measureSet) iterateMeasures(yield func(int) bool) {
	for s != 0 && yield(bits.TrailingZeros8(uint8(s))) {
		s &= s - 1
	}
}

// Measures has those of a sums.Vector that the image can read.
const Measures = block.AllMeasures &^ (1<<sums.OwnDays | 1<<sums.OwnCells)
