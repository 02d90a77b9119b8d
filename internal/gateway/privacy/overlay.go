package privacy

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// Released gives a run read access to the store's released cells. The run modifies neither result.
type Released interface {
	// ListDays returns the Key.Day values that have cells, in any order. Days without cells may be included.
	ListDays() []cell.Day
	// GetDay returns the cells whose Key.Day is day, ascending by cell.Compare. Empty cells may be included.
	// The result must stay unchanged until the run returns.
	GetDay(day cell.Day) ([]cell.Cell, error)
}

// A run with minBulkSaleCount pending sales caches about 5 MB of released days. An hourly run caches one day, which
// keeps the gateway's peak memory low. See journal/decisions/gateway-ingest-speed.md.
const minBulkSaleCount, maxCachedCellCount = 8192, 1 << 16

// overlay is the released cells with one run's changes on top. It keeps the first read error.
type overlay struct {
	released Released
	changes  map[cell.Day]map[cell.Key]cell.Values
	// cachedDays has the last day read, and others up to cacheLimit cells. The steps of a run visit the same days.
	cachedDays      map[cell.Day][]cell.Cell
	cachedCellCount int
	cacheLimit      int
	err             error
}

func newOverlay(released Released) *overlay {
	return &overlay{
		released: released, changes: map[cell.Day]map[cell.Key]cell.Values{}, cachedDays: map[cell.Day][]cell.Cell{},
	}
}

func (o *overlay) readDay(day cell.Day) []cell.Cell {
	cells, isCached := o.cachedDays[day]
	if isCached {
		return cells
	}
	cells, err := o.released.GetDay(day)
	if err != nil && o.err == nil {
		o.err = fmt.Errorf("read the released cells of %s: %w", day, err)
	}
	// The steps read days in ascending cycles, in which evicting the least recently used day would never hit.
	for o.cachedCellCount+len(cells) > o.cacheLimit && len(o.cachedDays) > 0 {
		latestDay := slices.Max(slices.Collect(maps.Keys(o.cachedDays)))
		o.cachedCellCount -= len(o.cachedDays[latestDay])
		delete(o.cachedDays, latestDay)
	}
	o.cachedDays[day], o.cachedCellCount = cells, o.cachedCellCount+len(cells)
	return cells
}

func (o *overlay) getValues(key cell.Key) cell.Values {
	if values, found := o.changes[key.Day][key]; found {
		return values
	}
	cells := o.readDay(key.Day)
	if index, found := slices.BinarySearchFunc(cells, cell.Cell{Key: key}, cell.Compare); found {
		return cells[index].Values
	}
	return cell.Values{}
}

func (o *overlay) hasCell(key cell.Key) bool { return o.getValues(key) != cell.Values{} }

// canAddCells reports whether day stays within cell.MaxCellsPerDay with count more cells. It leaves room for those that
// are added without a check: the rest of store of each hour, and the day's totals.
func (o *overlay) canAddCells(day cell.Day, count int) bool {
	const uncheckedCount = 256
	return len(o.readDay(day))+len(o.changes[day])+count <= cell.MaxCellsPerDay-uncheckedCount
}

func (o *overlay) setValues(key cell.Key, values cell.Values) {
	if o.changes[key.Day] == nil {
		o.changes[key.Day] = map[cell.Key]cell.Values{}
	}
	o.changes[key.Day][key] = values
}

// addValues adds increment to a cell. Shoppers takes the maximum: the same people may be on both sides.
func (o *overlay) addValues(key cell.Key, increment cell.Values) {
	if increment.IsEmpty() {
		return
	}
	values := o.getValues(key)
	shopperCount := max(values[cell.Shoppers], increment[cell.Shoppers])
	values.Add(&increment)
	values[cell.Shoppers] = shopperCount
	o.setValues(key, values)
}

// listDays returns, ascending, the days that may have cells.
func (o *overlay) listDays() []cell.Day {
	days := slices.AppendSeq(slices.Clone(o.released.ListDays()), maps.Keys(o.changes))
	slices.Sort(days)
	return slices.Compact(days)
}

// iterateCells yields the non-empty cells of day, in no order.
func (o *overlay) iterateCells(day cell.Day) iter.Seq[cell.Cell] {
	return func(yield func(cell.Cell) bool) {
		changes := o.changes[day]
		for key, values := range changes {
			if !values.IsEmpty() && !yield(cell.Cell{Key: key, Values: values}) {
				return
			}
		}
		for _, c := range o.readDay(day) {
			if _, isChanged := changes[c.Key]; !isChanged && !c.Values.IsEmpty() && !yield(c) {
				return
			}
		}
	}
}

// listCells returns the non-empty cells of day, ascending.
func (o *overlay) listCells(day cell.Day) []cell.Cell {
	return slices.SortedFunc(o.iterateCells(day), cell.Compare)
}

func (o *overlay) listChanges() (cells []cell.Cell, err error) {
	if o.err != nil {
		return nil, o.err
	}
	for _, changes := range o.changes {
		for key, values := range changes {
			cells = append(cells, cell.Cell{Key: key, Values: values})
		}
	}
	slices.SortFunc(cells, cell.Compare)
	return cells, nil
}

func sortKeys[V any](values map[cell.Key]V) []cell.Key {
	return slices.SortedFunc(maps.Keys(values), func(a, b cell.Key) int { return cmp.Compare(a.Pack(), b.Pack()) })
}

// MemoryCells is a Released that is held in memory, for dry runs and benchmarks.
type MemoryCells map[cell.Day][]cell.Cell

// ListDays implements Released.
func (m MemoryCells) ListDays() []cell.Day { return slices.Collect(maps.Keys(m)) }

// GetDay implements Released.
func (m MemoryCells) GetDay(day cell.Day) ([]cell.Cell, error) { return m[day], nil }

// Apply stores the cells of a Release.
func (m MemoryCells) Apply(cells []cell.Cell) {
	merged := newOverlay(m)
	for _, c := range cells {
		merged.setValues(c.Key, c.Values)
	}
	for day := range merged.changes {
		m[day] = merged.listCells(day)
	}
}

// FoldedSums holds a store's released amounts by the detail that they have kept.
type FoldedSums struct{ All, WithHour, WithCategory, WithHourAndCategory int64 }

// SumMeasure returns the sums of one measure. WithCategory is at day grain, and so includes the daily breakdowns.
func (m MemoryCells) SumMeasure(catalog *chain.Catalog, measure cell.Measure) (sums FoldedSums) {
	for _, cells := range m {
		for _, c := range cells {
			hasHour, hasCategory := c.Slot != cell.NoSlot, catalog.Products[c.Product].IsCategory()
			addIf := func(isSelected bool, sum *int64) {
				if isSelected {
					*sum += c.Values[measure]
				}
			}
			addIf(c.View == cell.ViewPartition, &sums.All)
			addIf(hasHour, &sums.WithHour)
			addIf(hasCategory && !c.View.IsWeekly(), &sums.WithCategory)
			addIf(hasHour && hasCategory, &sums.WithHourAndCategory)
		}
	}
	return sums
}
