package storetest

import (
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/wire"
)

// PushObserver has each value of an hour's cell in any push, even one that was refused or lost.
type PushObserver map[cell.Key][]cell.Cell

// ObservePush checks the increments that an aggregator can compute from pushes, whether or not it saves them.
func (o PushObserver) ObservePush(push *wire.Delta) {
	for _, block := range push.GetBlocks() {
		for _, c := range RequireValue(cell.DecodeRows(nil, cell.Day(block.Day), block.Cells)) {
			if c.View != cell.ViewPartition || c.Slot == cell.NoSlot || slices.Contains(o[c.Key], c) {
				continue
			}
			for _, earlier := range o[c.Key] {
				if err := CheckPrivacy(&Version{Cells: []cell.Cell{earlier}}, &Version{Cells: []cell.Cell{c}}, nil, 0); err != nil {
					RequireNoError(NewViolation("second_fold", "%v", err))
				}
			}
			o[c.Key] = append(o[c.Key], c)
		}
	}
}
