package scan

import (
	"cmp"
	"slices"
	"sync"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/refusal"
)

const (
	// MaxRows is the largest number of rows in a result.
	MaxRows = 2_000_000
	// maxListedRows is the same before the limit applies. It bounds the memory for sorting.
	maxListedRows = 4 * MaxRows
)

// The axes of a table.
const (
	axisTime = iota
	axisStore
	axisProduct
	axisCount
)

// row locates one row's accumulators.
type row struct {
	groups  [axisCount]uint32
	address recordAddress
}

// maxPooledRows keeps the buffers of large results out of rowPool.
const maxPooledRows = 1 << 16

var rowPool = sync.Pool{New: func() any { return new([]row) }}

func newTooManyRowsError(format string, arguments ...any) error {
	const advice = "; shorten the range, add a filter or remove a group_by dimension"
	return refusal.New(refusal.TooManyRows, format+advice, arguments...)
}

// BuildResult turns t into ordered columns. It sets neither versions nor coverage.
func BuildResult(t *Table, output *Presentation) (*model.Result, error) {
	l, buckets := t.plan.layout, t.sortBuckets()
	rows, total, release := listRows(t, buckets)
	defer release()
	if len(rows) > maxListedRows {
		return nil, newTooManyRowsError("the result has more than %d rows before its limit", maxListedRows)
	}
	start, end := min(len(rows), output.offset), min(len(rows), output.offset+output.limit)
	if end-start > MaxRows {
		return nil, newTooManyRowsError("the result has %d rows, over the limit of %d", end-start, MaxRows)
	}
	coders := make([]dimensionCoder, len(output.dimensionNames))
	for index, name := range output.dimensionNames {
		coders[index] = t.plan.buildCoder(name, buckets)
	}
	rows = sortByDimensions(rows, coders)
	if output.orderBy != nil {
		values := total.computeColumns([]outputColumn{*output.orderBy}, rows)[0]
		rows = sortByValues(rows, values, output.isDescending, end)
	}
	rows = rows[start:end]
	result := &model.Result{ChainRevision: l.Catalog.Revision, Directory: l.Directory, RowCount: len(rows)}
	result.Measures = slices.Grow(result.Measures, len(output.columns))
	for index, values := range total.computeColumns(output.columns, rows) {
		result.Measures = append(result.Measures, total.describeColumn(output.columns[index]))
		result.Measures[index].Values = values
		for position := 0; position < len(values) && output.columns[index].measure > measureNet; position++ {
			values[position] = output.columns[index].roundValue(values[position])
		}
	}
	output.withholdReturnChanges(result)
	for index, coder := range coders {
		column := model.DimensionColumn{Name: output.dimensionNames[index], Labels: coder.labels}
		column.Codes = make([]uint32, len(rows))
		for position := range rows {
			column.Codes[position] = coder.getCode(&rows[position])
		}
		result.Dimensions = append(result.Dimensions, column)
	}
	return result, nil
}

// listRows returns the rows that have a non-zero accumulator, and the total of t. release recycles rows.
// It stops early, with an incomplete total, once it has more than maxListedRows.
func listRows(t *Table, buckets []*timeBucket) (rows []row, total *rowSums, release func()) {
	p := t.plan
	var accumulatorCount int
	for _, page := range t.pages {
		accumulatorCount += len(page)
	}
	buffer := rowPool.Get().(*[]row)
	rows = slices.Grow((*buffer)[:0], min(accumulatorCount/max(1, p.recordSize)*len(p.productGroups), MaxRows))
	sum := make([]int64, p.recordSize)
	addVector(sum, t.getPrunedRecord())
	for timeGroup, bucket := range buckets {
		for storeGroup, address := range bucket.records {
			if address != 0 && len(rows) <= maxListedRows {
				template := row{[axisCount]uint32{uint32(timeGroup), uint32(storeGroup)}, address}
				rows = appendRecordRows(rows, sum, t.resolveAddress(address), p, template)
			}
		}
	}
	*buffer = rows
	return rows, newTotalSums(t, sum), func() {
		if cap(*buffer) <= maxPooledRows {
			rowPool.Put(buffer)
		}
	}
}

// appendRecordRows adds record to sum, and appends a copy of template for each of its product groups that is not zero.
func appendRecordRows(rows []row, sum, record []int64, p *Plan, template row) []row {
	width, position := p.groupWidth, 0
	sum = sum[:len(record)]
	listsFoldedRows := p.Spec.HasFoldedRows && p.Spec.HasBounds
	for productGroup := range p.productGroups {
		var nonZeroBits int64
		for end := position + width; position < end; position++ {
			sum[position] += record[position]
			nonZeroBits |= record[position]
		}
		if nonZeroBits != 0 || listsFoldedRows && p.hasHiddenCells(record, &p.productGroups[productGroup]) {
			rows = append(rows, template)
			rows[len(rows)-1].groups[axisProduct] = uint32(productGroup)
		}
	}
	addVector(sum[position:], record[position:])
	return rows
}

// hasHiddenCells reports whether a record has folded cells of the range that may belong to group.
func (p *Plan) hasHiddenCells(record []int64, group *productGroup) bool {
	hasCells := func(hiddenGroup int32) bool { return !isZero(record[p.getHiddenOffset(hiddenGroup):][:p.sideWidth]) }
	return !group.isFolded && (hasCells(0) || slices.ContainsFunc(group.hiddenGroups, hasCells))
}

// sortByDimensions orders rows by their codes, first coder first and null last. It is a radix sort that stops as
// soon as the order holds.
func sortByDimensions(rows []row, coders []dimensionCoder) []row {
	var buffer []row
	for index := len(coders) - 1; index >= 0 && !isSortedByDimensions(rows, coders); index-- {
		coder, nullIndex := &coders[index], uint32(len(coders[index].labels))
		starts := make([]uint32, nullIndex+2)
		for position := range rows {
			starts[min(coder.getCode(&rows[position]), nullIndex)+1]++
		}
		for code := range nullIndex {
			starts[code+1] += starts[code]
		}
		if buffer == nil {
			buffer = make([]row, len(rows))
		}
		for position := range rows {
			start := &starts[min(coder.getCode(&rows[position]), nullIndex)]
			buffer[*start] = rows[position]
			*start++
		}
		rows, buffer = buffer, rows
	}
	return rows
}

func isSortedByDimensions(rows []row, coders []dimensionCoder) bool {
	for position := 1; position < len(rows); position++ {
		for index := range coders {
			previous, current := coders[index].getCode(&rows[position-1]), coders[index].getCode(&rows[position])
			if previous > current {
				return false
			}
			if previous < current {
				break
			}
		}
	}
	return true
}

// sortByValues returns the first limit rows in the order of their values. Null comes last, and ties keep their order.
func sortByValues(rows []row, values []int64, isDescending bool, limit int) []row {
	type sortKey struct {
		value    uint64
		position int
	}
	compareKeys := func(a, b sortKey) int { return cmp.Or(cmp.Compare(a.value, b.value), a.position-b.position) }
	// keys holds the best rows so far. Each time it has twice the limit, the worse half is dropped and sets the cutoff.
	keys, cutoff, hasCutoff := make([]sortKey, 0, min(len(rows), 2*limit)), uint64(0), false
	for position, value := range values {
		if isDescending {
			value = -value
		}
		// Flipping the sign bit keeps the order. Subtracting 1 then wraps model.Null, and no other value, to the end.
		key := sortKey{(uint64(value) ^ 1<<63) - 1, position}
		if hasCutoff && key.value >= cutoff {
			continue
		}
		keys = append(keys, key)
		if len(keys) == 2*limit {
			slices.SortFunc(keys, compareKeys)
			keys, cutoff, hasCutoff = keys[:limit], keys[limit-1].value, true
		}
	}
	slices.SortFunc(keys, compareKeys)
	sorted := make([]row, limit)
	for index := range sorted {
		sorted[index] = rows[keys[index].position]
	}
	return sorted
}
