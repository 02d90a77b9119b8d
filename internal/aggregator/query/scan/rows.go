package scan

import (
	"math"
	"slices"
	"unsafe"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/measures"
	"github.com/storesum/storesum/internal/refusal"
)

const (
	// MaxRows is the largest number of rows in a result.
	MaxRows = 2_000_000
	// maxListedRows is the same before the limit applies. It bounds the memory for sorting.
	maxListedRows = 4 * MaxRows
	// maxChunkValues is the number of a column's values that listRows reads at once, unless one record has more.
	maxChunkValues = 1 << 11
)

// The axes of a table.
const (
	axisTime = iota
	axisStore
	axisProduct
	axisCount
)

// row is one product group of a record. groups holds its time bucket, store group and product group.
type row struct {
	groups [axisCount]uint32
	record uint32
}

const rowBytes = int(unsafe.Sizeof(row{}))

// getTotalRow returns the row of the total. Its store group and its product group follow the last ones.
func (p *Plan) getTotalRow() row {
	return row{groups: [...]uint32{math.MaxUint32, uint32(len(p.Selection.GroupStores)), uint32(len(p.productGroups))}}
}

func (r *row) isTotal() bool { return r.groups[axisTime] == math.MaxUint32 }

// rowList holds the rows of a table that have a non-zero accumulator, in any order, and its total.
type rowList struct {
	*scratch
	table *Table
	rows  []row
	// reservedBytes counts in the table's memory until release.
	reservedBytes int
}

func (l *rowList) reserveBytes(byteCount int) error {
	err := l.table.memory.reserveBytes(byteCount)
	if err == nil {
		l.reservedBytes += byteCount
	}
	return err
}

func (l *rowList) release() {
	l.table.memory.addBytes(-l.reservedBytes)
	l.scratch.release()
}

func newTooManyRowsError(format string, arguments ...any) error {
	const advice = "; shorten the range, add a filter or remove a group_by dimension"
	return refusal.New(refusal.TooManyRows, format+advice, arguments...)
}

// BuildResult turns t into ordered columns in workspace. It sets neither versions nor coverage. It reserves each
// allocation that grows with the rows before it makes it.
func BuildResult(t *Table, output *Presentation, workspace *Workspace) (*model.Result, error) {
	list := rowList{scratch: getScratch(), table: t}
	defer list.release()
	if err := list.listRows(); err != nil {
		return nil, err
	}
	if len(list.rows) > maxListedRows {
		return nil, newTooManyRowsError("the result has more than %d rows before its limit", maxListedRows)
	}
	start, end := min(len(list.rows), output.offset), min(len(list.rows), output.offset+output.limit)
	if end-start > MaxRows {
		return nil, newTooManyRowsError("the result has %d rows, over the limit of %d", end-start, MaxRows)
	}
	err := list.reserveSort(output.orderBy != nil, end)
	if err == nil {
		err = t.memory.reserveBytes((end - start) * getRowBytes(len(output.dimensionNames), len(output.columns)))
	}
	if err != nil {
		return nil, err
	}
	coders := make([]dimensionCoder, 0, 4) // That stays on the stack for most queries.
	for _, name := range output.dimensionNames {
		coders = append(coders, t.buildCoder(name, list.scratch, workspace))
	}
	rows := list.sortRows(output, coders, end)[start:]
	result := &workspace.results.Allocate(1)[0]
	*result = model.Result{
		Directory: t.plan.layout.Directory, RowCount: len(rows), AwaitsReturns: output.awaitsReturns,
		HasUnboundedRows: t.mayOmitUnboundedRows(),
		UnverifiedRows:   t.listFlaggedRows(layout.FlagUnverified, rows, workspace),
		IncompleteRows:   t.listFlaggedRows(layout.FlagMissing, rows, workspace),
		Measures:         list.buildMeasures(output, rows, workspace),
	}
	if len(coders) > 0 {
		result.Dimensions = workspace.dimensions.Allocate(len(coders))
	}
	for index, coder := range coders {
		codes := workspace.codes.Allocate(len(rows))
		for position := range rows {
			codes[position] = coder.getCode(&rows[position])
		}
		name := output.dimensionNames[index]
		result.Dimensions[index] = model.DimensionColumn{Name: name, Labels: coder.labels, Codes: codes}
	}
	return result, nil
}

func (l *rowList) buildMeasures(output *Presentation, rows []row, workspace *Workspace) []model.MeasureColumn {
	values := workspace.values.Allocate(len(output.columns) * len(rows))
	columns := workspace.measures.Allocate(len(output.columns))
	l.computeColumns(values, output.columns, rows, false)
	for index, c := range output.columns {
		column := &columns[index]
		*column = l.total.describeColumn(c)
		column.Name, column.Values = output.columnNames[index], slices.Clip(values[index*len(rows):][:len(rows)])
		if output.withholdsReturns && c.comparesReturns() {
			column.Total = model.Null
			for position := range column.Values {
				column.Values[position] = model.Null
			}
		} else if c.isRounded() {
			for position, value := range column.Values {
				column.Values[position] = divideValues(value, ratioPrecision, 1)
			}
		}
	}
	return columns
}

// listRows sets the rows and the total. It stops early, with an incomplete total, once it has over maxListedRows.
func (l *rowList) listRows() error {
	t, p := l.table, l.table.plan
	totals, chunkLength := l.values.AllocateZeros(p.columnCount), max(1, maxChunkValues/max(1, p.groupCount))
	occupancy := l.values.Allocate(min(chunkLength, len(t.records)) * p.groupCount)
	for first := 0; first < len(t.records) && len(l.rows) <= maxListedRows; first += chunkLength {
		end := min(first+chunkLength, len(t.records))
		if err := l.reserveRows((end - first) * len(p.productGroups)); err != nil {
			return err
		}
		chunk := occupancy[:(end-first)*p.groupCount]
		clear(chunk)
		for accumulator := range p.accumulatorCount {
			totals[accumulator] += p.sumProductGroups(t.getAccumulator(accumulator)[first*p.groupCount:], chunk)
		}
		for record := max(first, t.getFirstRecord()); record < end; record++ {
			l.addRecord(record, chunk[(record-first)*p.groupCount:])
		}
	}
	for column := p.accumulatorCount; column < p.columnCount; column++ {
		counts, _ := t.getColumn(column)
		for _, count := range counts {
			totals[column] += count
		}
	}
	l.total.loadTotal(t, append(l.scratch.rows.Allocate(1)[:0], p.getTotalRow()), totals)
	return nil
}

// reserveRows makes room for addedCount more rows.
func (l *rowList) reserveRows(addedCount int) error {
	neededCount := len(l.rows) + addedCount
	if neededCount <= cap(l.rows) {
		return nil
	}
	maxCount := len(l.table.records) * len(l.table.plan.productGroups)
	capacity := max(neededCount, min(maxCount, max(MaxRows, min(2*cap(l.rows), maxListedRows))))
	err := l.reserveBytes(rowBytes * capacity)
	if err == nil {
		l.rows = append(l.scratch.rows.Allocate(capacity)[:0], l.rows...)
	}
	return err
}

// sumProductGroups returns the sum of the product groups in the first len(occupancy) values of a column. It adds the
// bits of every value to occupancy.
func (p *Plan) sumProductGroups(values, occupancy []int64) (sum int64) {
	values = values[:len(occupancy)]
	for index, value := range values {
		sum += value
		occupancy[index] |= value
	}
	for hiddenGroup := len(p.productGroups); hiddenGroup < p.groupCount; hiddenGroup++ {
		for index := hiddenGroup; index < len(values); index += p.groupCount {
			sum -= values[index]
		}
	}
	return sum
}

// addRecord appends the rows of a record. occupancy is 0 for each of its groups whose accumulators all are.
func (l *rowList) addRecord(record int, occupancy []int64) {
	t, p, key := l.table, l.table.plan, l.table.records[record]
	listsFoldedRows, hidden := p.Spec.HasFoldedRows && p.Spec.HasBounds, occupancy[p.getHiddenGroup(0):]
	for group := range p.productGroups {
		r := row{[...]uint32{key.bucket, key.storeGroup, uint32(group)}, uint32(record)}
		if occupancy[group] != 0 || listsFoldedRows && (p.productGroups[group].hasHiddenCells(hidden) ||
			t.hasUnboundedSums(&r)) {
			l.rows = append(l.rows, r)
		}
	}
}

// hasHiddenCells reports whether a record has folded cells, on any side, that may belong to g. occupancy is by hidden
// group.
func (g *productGroup) hasHiddenCells(occupancy []int64) bool {
	hasCells := func(hiddenGroup int32) bool { return occupancy[hiddenGroup] != 0 }
	return !g.isFolded && (hasCells(0) || slices.ContainsFunc(g.hiddenGroups, hasCells))
}

// computeOrderValues returns each row's unrounded value of a column. It is valid until release.
func (l *rowList) computeOrderValues(c outputColumn) []int64 {
	values := l.values.Allocate(len(l.rows))
	l.computeColumns(values, []outputColumn{c}, l.rows, true)
	return values
}

// computeColumns sets values to the unrounded value of each of rows, column after column. With isOrder, an interval
// without either bound gives its value. Otherwise no open or unverified row would reach the top of a ranking by a
// bound.
func (l *rowList) computeColumns(values []int64, columns []outputColumn, rows []row, isOrder bool) {
	needsBounds := slices.ContainsFunc(columns, func(c outputColumn) bool { return c.bound != boundNone })
	for start := 0; start < len(rows); start += maxBlockRows {
		blockRows := rows[start:min(start+maxBlockRows, len(rows))]
		l.block.loadRows(&l.total, blockRows, needsBounds)
		for index, c := range columns {
			target := values[index*len(rows)+start:][:len(blockRows)]
			if l.table.plan.isAccumulator(c) {
				l.block.copyAccumulator(target, c.measure)
				continue
			}
			results := l.block.evaluateColumn(c)
			copy(target, results.getBound(c.bound))
			for position := 0; position < len(target) && isOrder && c.bound != boundNone; position++ {
				if results.lows[position] == model.Null && results.highs[position] == model.Null {
					target[position] = results.values[position]
				}
			}
		}
	}
}

// isAccumulator reports whether each row's value of c is a sum of the table. Unless a comparison or a folded cell can
// list a row, every row has cells.
func (p *Plan) isAccumulator(c outputColumn) bool {
	return len(p.offsets) == 0 && !p.Spec.HasFoldedRows && c == outputColumn{measure: c.measure} &&
		c.measure.Source != measures.SourceNone && p.positions[c.measure.id] >= 0 && c.measure.firstDay <= p.First
}

func (e *evaluator) copyAccumulator(values []int64, m *measure) {
	e.table.gatherAccumulator(values, e.positions[m.id], e.rows)
	for index := 0; index < len(values) && m.Grain == measures.GrainBasket; index++ {
		if !e.hasBaskets(index) {
			values[index] = model.Null
		}
	}
}
