package check

import (
	"sync"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
)

// Oracle computes the answers to the benchmark's queries from the workload model. Every store-day is a linear function
// of its templates, so the oracle counts the uses of each template instead of visiting each cell. It is safe for
// concurrent use.
type Oracle struct {
	model       *workload.Model
	index       *chain.Index
	projections sync.Map // projectionKey to []cell.Cell
	timelines   sync.Map // storeVersion to *timeline
	selections  sync.Map // The text of a filter to []chain.StoreCode
	// storesByKey maps the Row.Key of a result by store to that store.
	storesByKey map[uint64]chain.StoreCode
	// AcceptsOldWeekRule also accepts the rule of 0.6.0 for weekly breakdowns. It must be set before the first check.
	AcceptsOldWeekRule bool
}

// NewOracle returns the oracle of model.
func NewOracle(model *workload.Model) *Oracle {
	o := &Oracle{model: model, index: chain.NewIndex(model.Catalog), storesByKey: map[uint64]chain.StoreCode{}}
	for store := range chain.StoreCode(model.Stores) {
		o.storesByKey[o.hashStore([]string{client.DimensionStore}, store)] = store
	}
	return o
}

// grain lists the parts of a cell's key that a query depends on.
type grain struct{ hasSlot, hasProduct, hasRefundsPaid bool }

// includesView reports whether a query at this grain reads view.
func (g grain) includesView(view cell.View) bool {
	if view == cell.ViewRefundsPaid {
		return g.hasRefundsPaid
	}
	return view == cell.ViewPartition || g.hasProduct && !g.hasSlot
}

// slotCount is the number of values of cell.Slot.
const slotCount = int(cell.NoSlot) + 1

// packKey returns an integer below slotCount times the product count, which omits what the grain does not have.
func (g grain) packKey(product cell.Product, slot cell.Slot) int {
	if !g.hasSlot {
		slot = cell.NoSlot
	}
	if !g.hasProduct {
		product = cell.RestOfStore
	}
	return int(product)*slotCount + int(slot)
}

func unpackKey(packed int) cell.Key {
	return cell.Key{Product: cell.Product(packed / slotCount), Slot: cell.Slot(packed % slotCount)}
}

type projectionKey struct {
	template, hourCount int
	grain
}

// projectTemplate returns the released cells of a template, summed over the parts of the key that the grain omits.
func (o *Oracle) projectTemplate(key projectionKey) []cell.Cell {
	if cells, found := o.projections.Load(key); found {
		return cells.([]cell.Cell)
	}
	sums := newSparseArray[cell.Values](len(o.model.Catalog.Products) * slotCount)
	for _, c := range o.listTemplateCells(key) {
		if c.View == cell.ViewWeeklyOut {
			c.Values[cell.ExclusionChange] = 0
		}
		if key.hasRefundsPaid && c.View != cell.ViewRefundsPaid {
			c.Values[cell.RefundCents] = 0
		}
		if key.includesView(c.View) {
			sums.get(key.packKey(c.Product, c.Slot)).Add(&c.Values)
		}
	}
	var cells []cell.Cell
	sums.drainElements(func(packed int, values cell.Values) {
		cells = append(cells, cell.Cell{Key: unpackKey(packed), Values: values})
	})
	o.projections.Store(key, cells)
	return cells
}

// sparseArray is an array of accumulators that is read and cleared in time proportional to the elements used.
type sparseArray[T comparable] struct {
	elements    []T
	usedIndexes []int
}

func newSparseArray[T comparable](length int) *sparseArray[T] {
	return &sparseArray[T]{elements: make([]T, length)}
}

func (a *sparseArray[T]) get(index int) *T {
	var zero T
	if a.elements[index] == zero {
		a.usedIndexes = append(a.usedIndexes, index)
	}
	return &a.elements[index]
}

// drainElements visits and clears each element that is not zero.
func (a *sparseArray[T]) drainElements(visit func(index int, element T)) {
	var zero T
	for _, index := range a.usedIndexes {
		if a.elements[index] != zero {
			visit(index, a.elements[index])
			a.elements[index] = zero
		}
	}
	a.usedIndexes = a.usedIndexes[:0]
}
