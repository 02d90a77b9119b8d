package sums

import (
	"cmp"
	"math/bits"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/cell"
)

// A weekly breakdown moves sales from rests of department to their categories. It is true only of a sum over all days
// of its week, so no other table includes it, and Reader.AddWeeks adds it on request.

// weekTable holds the weekly breakdowns of the weeks that start on one day.
type weekTable struct {
	Table table
	// Stores has those with weekly cells.
	Stores Bitmap
}

// weekReader reads weekly cells from storage, and keeps its buffers between calls.
type weekReader struct {
	reader block.CellReader
	rows   []block.Row
	// otherStores has those that a read subtracts from weekTotals.
	otherStores Bitmap
}

// visitWeek calls visit with each weekly cell of a store's firstDay, in the measures of a sum. Those of a later
// catalog's products count as AnyCategory.
func (w *weekReader) visitWeek(
	cells *storage.ShardSnapshot, columns *Columns, store int, firstDay cell.Day,
	visit func(product int, values *block.Values),
) error {
	w.rows = w.rows[:0]
	err := cells.VisitBlocks(store, firstDay, func(input *block.Block) (err error) {
		w.rows, err = w.reader.AppendWeeklyRows(w.rows, input)
		return err
	})
	w.reader = block.CellReader{}
	for index := range w.rows {
		key, values := w.rows[index].Key, &w.rows[index].Values
		third := values[cell.Baskets]
		*values = block.Values{cell.SalesCents: values[cell.SalesCents], cell.Units: values[cell.Units]}
		switch {
		case columns.getProduct(key.GetProduct()).IsFolded:
			values[FoldedSales] = values[cell.SalesCents]
		case key.ToCellKey(firstDay).View == cell.ViewWeeklyIn:
			values[Transactions] = third
		default:
			values[ExcludedSales] = third
		}
		visit(key.GetProduct(), values)
	}
	return err
}

// addWeek encodes the weekTable of the weeks that start on day, if any store has one.
func (b *builder) addWeek(day cell.Day, index int) error {
	h, columns := b.header, b.schema.Columns
	var stores Bitmap
	b.current = resetRows(b.current, h.StoreCount)
	for store := range h.StoreCount {
		err := b.weekReader.visitWeek(b.cells, columns, store, day, func(product int, values *block.Values) {
			b.denseRow[columns.getProduct(product).Own].Add(values)
			h.HasUnknownProducts = h.HasUnknownProducts || product >= len(columns.Products)
		})
		if err != nil {
			return err
		}
		if len(b.weekReader.rows) > 0 {
			stores.Add(store)
			b.current[store].moveFrom(b.denseRow)
		}
	}
	if stores != nil {
		h.Weeks[index] = weekTable{b.addTable(b.current, rowsSection), stores}
	}
	return nil
}

// CountWeeks returns the number of weeks, which start on weeks.First and every seventh day after it, for which AddWeeks
// may add anything. It reads nothing.
func (s *Snapshot) CountWeeks(weeks cell.DayRange) (count int) {
	for firstDay := weeks.First; firstDay <= weeks.Last; firstDay += cell.DaysPerWeek {
		if s.mayHaveWeek(firstDay) {
			count++
		}
	}
	return count
}

func (s *Snapshot) mayHaveWeek(firstDay cell.Day) bool {
	if firstDay < s.preparedEnd {
		periods := s.prepared.origin.periods
		return len(periods) > 0 && firstDay >= periods[0].first &&
			s.prepared.weekDays.Contains(int(firstDay-periods[0].first))
	}
	index, found := s.findPeriod(firstDay)
	return found && s.periods[index].mayHaveWeek(firstDay-s.periods[index].first)
}

func (p *period) mayHaveWeek(dayIndex cell.Day) bool {
	b := p.base.getIfBuilt()
	return b == nil || b.Weeks[dayIndex].Table.IsStored || p.days[dayIndex].live != nil
}

// weekRead holds the arguments of AddWeeks.
type weekRead struct {
	Source
	output  *Vector
	stores  Bitmap
	columns *ColumnList
	axis    Axis
	lane    int
}

// AddWeeks adds to output the weekly breakdowns of each week of source.Days, which has whole weeks, for those of stores
// whose week is of source.Kind. They go only to the columns of single products, so columns must not stand for a product
// by its department. axis is ByStore, or NoAxis for the given lane. It fails as Add does.
func (r *Reader) AddWeeks(
	output *Vector, source Source, stores Bitmap, columns *ColumnList, axis Axis, lane int,
) error {
	read := weekRead{source, output, stores, columns, axis, lane}
	added, err := r.addWeekTotals(read)
	if err == nil {
		err = r.addSingleWeeks(read, cell.DayRange{First: source.Days.First, Last: added.First - 1})
	}
	if err == nil {
		err = r.addSingleWeeks(read, cell.DayRange{First: added.Last + 1, Last: source.Days.Last})
	}
	return err
}

func (r *Reader) addSingleWeeks(read weekRead, weeks cell.DayRange) (err error) {
	for first := weeks.First; first <= weeks.Last && err == nil; first += cell.DaysPerWeek {
		if r.mayHaveWeek(first - read.getShift()) {
			read.Days = cell.GetWeek(first)
			err = cmp.Or(r.addSingleWeek(&read), r.checkLimits())
		}
	}
	return err
}

// addSingleWeek adds read, whose Days are one week.
func (r *Reader) addSingleWeek(read *weekRead) error {
	source, output, columns, lane := &read.Source, read.output, read.columns, read.lane
	r.startRead(output, read.stores, columns, read.axis)
	if source.Kind != Everything {
		source.Comparison.keepLeftOutWeeks(r.stores, source.Days, source.Kind)
	}
	firstDay := source.Days.First - source.getShift()
	index, found := r.findPeriod(firstDay)
	if !found || r.stores.isEmpty() {
		return nil
	}
	r.period = r.periods[index]
	r.base, r.err = r.period.base.get()
	if r.err != nil {
		return r.err
	}
	// The overlay has no weekly sums. The stores that it lists are read from storage, until the next base.
	changed, week := r.bitmaps.allocate(), &r.base.Weeks[firstDay-r.period.first]
	if live := r.period.days[firstDay-r.period.first].live; live != nil {
		changed.setIntersection(r.stores, live.stores)
	}
	if week.Table.IsStored {
		r.finishRead(func() { r.queueWeek(week, r.stores.setDifference(r.stores, changed), lane, source.Sign) })
	}
	for store := range changed.IterateStores {
		if r.err != nil {
			break
		}
		r.err = r.weekReader.visitWeek(r.Cells, r.Schema.Columns, store, firstDay, func(product int, values *block.Values) {
			if index := columns.GetIndex(r.Schema.Columns.getProduct(product).Own); index >= 0 {
				output.AddValues(r.getFirstIndex(lane, store)+index, values, source.Sign)
			}
		})
	}
	return r.err
}

func (r *Reader) queueWeek(week *weekTable, stores Bitmap, lane int, sign int64) {
	b, c := r.base, r.newCover()
	r.coverStores(&c, r.period.classes, stores, week.Stores)
	for sets := c.sets; sets != 0; sets &= sets - 1 {
		firstPage := b.getSetPage(week.Table, bits.TrailingZeros8(sets))
		r.queueRow(b.getMainPages(), firstPage, r.getPlan(b.Columns), lane*r.columns.Width, sign)
	}
	r.queueStoreRows([]signedTable{{week.Table, sign, r.period, b}}, &c, lane)
}

// keepLeftOutWeeks removes the stores whose week, which is in c.Days, is not of kind. It is Missing if any of its cells
// with sales is, and otherwise Unpaired if any is.
func (c *Comparison) keepLeftOutWeeks(stores Bitmap, week cell.DayRange, kind Kind) {
	var days [cell.DaysPerWeek]struct{ whole, unpaired, known, omitted Bitmap }
	for index := range days {
		day, bitmaps := week.First+cell.Day(index), &days[index]
		bitmaps.whole, bitmaps.unpaired = c.getStores(day, wholeStores), c.getStores(day, unpairedStores)
		bitmaps.known, bitmaps.omitted = c.getStores(day, KnownHours), c.getStores(day, omittedStores)
	}
	for word := range stores {
		var missing, unpaired uint64
		for index := range days {
			hasSales := days[index].known[word] | days[index].omitted[word]
			missing, unpaired = missing|hasSales&^days[index].whole[word], unpaired|hasSales&days[index].unpaired[word]
		}
		if kind == Missing {
			stores[word] &= missing
		} else {
			stores[word] &= unpaired &^ missing
		}
	}
}
