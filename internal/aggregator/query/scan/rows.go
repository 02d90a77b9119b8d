package scan

import (
	"cmp"
	"slices"
	"sync"
	"unsafe"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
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

const rowBytes, sortEntryBytes = int(unsafe.Sizeof(row{})), int(unsafe.Sizeof(sortEntry{}))

// maxPooledRows keeps the buffers of large results out of rowListPool.
const maxPooledRows = 1 << 16

// rowList holds the rows of a table that have a non-zero accumulator, and its total.
type rowList struct {
	rows, spareRows []row
	total           *rowBlock
	// own sums the product groups, and pairCounts the pair counts, of all records.
	own, pairCounts []int64
	orderValues     []int64
	// memory counts reservedBytes until release.
	memory        *MemoryReservation
	reservedBytes int
}

var rowListPool = sync.Pool{New: func() any { return new(rowList) }}

func (l *rowList) reserveBytes(byteCount int) error {
	err := l.memory.reserveBytes(byteCount)
	if err == nil {
		l.reservedBytes += byteCount
	}
	return err
}

// reserveSort reserves the buffers for finding the first limit rows by a column.
func (l *rowList) reserveSort(limit int) error {
	return l.reserveBytes(8*len(l.rows) + sortEntryBytes*min(len(l.rows), 2*limit) + rowBytes*min(len(l.rows), limit))
}

func (l *rowList) release() {
	l.total.release()
	l.memory.addBytes(-l.reservedBytes)
	l.total, l.memory, l.reservedBytes = nil, nil, 0
	if max(cap(l.rows), cap(l.spareRows)) <= maxPooledRows {
		rowListPool.Put(l)
	}
}

func newTooManyRowsError(format string, arguments ...any) error {
	const advice = "; shorten the range, add a filter or remove a group_by dimension"
	return refusal.New(refusal.TooManyRows, format+advice, arguments...)
}

// BuildResult turns t into ordered columns. It sets neither versions nor coverage. It reserves each allocation
// that grows with the rows before it makes it.
func BuildResult(t *Table, output *Presentation) (*model.Result, error) {
	l, buckets := t.plan.layout, t.sortBuckets()
	list, err := listRows(t, buckets)
	if err != nil {
		return nil, err
	}
	defer list.release()
	rows := list.rows
	if len(rows) > maxListedRows {
		return nil, newTooManyRowsError("the result has more than %d rows before its limit", maxListedRows)
	}
	start, end := min(len(rows), output.offset), min(len(rows), output.offset+output.limit)
	if end-start > MaxRows {
		return nil, newTooManyRowsError("the result has %d rows, over the limit of %d", end-start, MaxRows)
	}
	if output.orderBy == nil {
		err = list.reserveBytes(rowBytes * len(rows))
	} else {
		err = list.reserveSort(end)
	}
	if err == nil {
		err = t.memory.reserveBytes((end - start) * getRowBytes(len(output.dimensionNames), len(output.columns)))
	}
	if err != nil {
		return nil, err
	}
	coders := make([]dimensionCoder, len(output.dimensionNames))
	for index, name := range output.dimensionNames {
		coders[index] = t.plan.buildCoder(name, buckets)
	}
	if output.orderBy == nil {
		list.sortByDimensions(coders)
		rows = list.rows[start:end]
	} else {
		compareTies := func(a, b int) int { return compareRows(&list.rows[a], &list.rows[b], coders) }
		entries := sortByValues(list.computeOrderValues(*output.orderBy), output.isDescending, end, compareTies)
		rows = make([]row, 0, end-start)
		for _, entry := range entries[start:] {
			rows = append(rows, list.rows[entry.position])
		}
	}
	result := &model.Result{Directory: l.Directory, RowCount: len(rows), HasUnboundedRows: t.mayOmitUnboundedRows()}
	result.UnverifiedRows = t.listFlaggedRows(layout.FlagUnverified, rows, buckets)
	result.IncompleteRows = t.listFlaggedRows(layout.FlagMissing, rows, buckets)
	result.AwaitsReturns = output.awaitsReturns
	values := make([]int64, len(output.columns)*len(rows))
	list.total.computeColumns(values, output.columns, rows, false)
	result.Measures = slices.Grow(result.Measures, len(output.columns))
	for index, c := range output.columns {
		column := list.total.describeColumn(c)
		column.Values = slices.Clip(values[index*len(rows):][:len(rows)])
		for position := 0; position < len(rows) && c.isRounded(); position++ {
			column.Values[position] = divideValues(column.Values[position], ratioPrecision, 1)
		}
		result.Measures = append(result.Measures, column)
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

// listRows stops early, with an incomplete total, once it has more than maxListedRows.
func listRows(t *Table, buckets []*timeBucket) (*rowList, error) {
	p, l := t.plan, rowListPool.Get().(*rowList)
	l.own = append(l.own[:0], make([]int64, p.groupWidth)...)
	l.pairCounts = append(l.pairCounts[:0], make([]int64, p.recordSize-p.pairCountsOffset)...)
	if pruned := t.getPrunedRecord(); len(pruned) > 0 {
		l.addRecord(pruned, t, nil, row{}) // The next statement drops its rows.
	}
	expectedCount, reservedCount := min(t.countAccumulators()/max(1, p.recordSize)*len(p.productGroups), MaxRows), 0
	l.rows, l.memory = l.rows[:0], t.memory
	for timeGroup, bucket := range buckets {
		for storeGroup, address := range bucket.records {
			if address == 0 || len(l.rows) > maxListedRows {
				continue
			}
			if neededCount := len(l.rows) + len(p.productGroups); neededCount > reservedCount {
				reservedCount = max(neededCount, expectedCount, min(2*reservedCount, maxListedRows))
				if err := l.reserveBytes(rowBytes * reservedCount); err != nil {
					t.memory.addBytes(-l.reservedBytes)
					return nil, err
				}
				l.rows = slices.Grow(l.rows, reservedCount-len(l.rows))
			}
			template := row{[axisCount]uint32{uint32(timeGroup), uint32(storeGroup)}, address}
			l.addRecord(t.resolveAddress(address), t, bucket, template)
		}
	}
	l.total = newTotalBlock(t, buckets, l.own, l.pairCounts)
	return l, nil
}

// addRecord adds record to the total, and appends a copy of template for each of its product groups that is not zero.
// bucket is nil for the pruned record.
func (l *rowList) addRecord(record []int64, t *Table, bucket *timeBucket, template row) {
	p, own := t.plan, l.own
	listsFoldedRows := p.Spec.HasFoldedRows && p.Spec.HasBounds && bucket != nil
	for productGroup := range p.productGroups {
		var nonZeroBits int64
		for index, value := range record[productGroup*len(own):][:len(own)] {
			own[index] += value
			nonZeroBits |= value
		}
		if nonZeroBits != 0 || listsFoldedRows && (p.hasHiddenCells(record, &p.productGroups[productGroup]) ||
			t.hasUnboundedSums(&rowKey{bucket, int(template.groups[axisStore]), productGroup})) {
			l.rows = append(l.rows, template)
			l.rows[len(l.rows)-1].groups[axisProduct] = uint32(productGroup)
		}
	}
	addVector(l.pairCounts, record[p.pairCountsOffset:])
}

// computeOrderValues returns each row's unrounded value of a column. It is valid until release.
func (l *rowList) computeOrderValues(c outputColumn) []int64 {
	l.orderValues = slices.Grow(l.orderValues[:0], len(l.rows))[:len(l.rows)]
	l.total.computeColumns(l.orderValues, []outputColumn{c}, l.rows, true)
	return l.orderValues
}

// hasHiddenCells reports whether a record has folded cells, on any side, that may belong to group.
func (p *Plan) hasHiddenCells(record []int64, group *productGroup) bool {
	hasCells := func(hiddenGroup int32) bool { return !isZero(record[p.getHiddenOffset(hiddenGroup):][:p.groupWidth]) }
	return !group.isFolded && (hasCells(0) || slices.ContainsFunc(group.hiddenGroups, hasCells))
}

// sortByDimensions orders the rows by their codes, first coder first and null last. It is a radix sort that stops as
// soon as the order holds.
func (l *rowList) sortByDimensions(coders []dimensionCoder) {
	rows, buffer := l.rows, l.spareRows
	for index := len(coders) - 1; index >= 0 && !isSortedByDimensions(rows, coders); index-- {
		coder, nullIndex := &coders[index], uint32(len(coders[index].labels))
		if len(coder.labels) > 16*len(rows) { // Counting would cost more than comparing.
			slices.SortFunc(rows, func(a, b row) int { return compareRows(&a, &b, coders) })
			break
		}
		starts := make([]uint32, nullIndex+2)
		for position := range rows {
			starts[min(coder.getCode(&rows[position]), nullIndex)+1]++
		}
		for code := range nullIndex {
			starts[code+1] += starts[code]
		}
		buffer = slices.Grow(buffer[:0], len(rows))[:len(rows)]
		for position := range rows {
			start := &starts[min(coder.getCode(&rows[position]), nullIndex)]
			buffer[*start] = rows[position]
			*start++
		}
		rows, buffer = buffer, rows
	}
	l.rows, l.spareRows = rows, buffer
}

func compareRows(a, b *row, coders []dimensionCoder) int {
	for index := range coders {
		if order := cmp.Compare(coders[index].getCode(a), coders[index].getCode(b)); order != 0 {
			return order
		}
	}
	return 0
}

func isSortedByDimensions(rows []row, coders []dimensionCoder) bool {
	for position := 1; position < len(rows); position++ {
		if compareRows(&rows[position-1], &rows[position], coders) > 0 {
			return false
		}
	}
	return true
}

// getSortKey returns a key that ascends in the order of values, with null last.
func getSortKey(value int64, isDescending bool) uint64 {
	if isDescending {
		value = -value
	}
	// Flipping the sign bit keeps the order. Subtracting 1 then wraps model.Null, and no other value, to the end.
	return (uint64(value) ^ 1<<63) - 1
}

type sortEntry struct {
	key      uint64
	position int
}

// sortByValues returns the first limit positions of values in order. compareTies orders the positions of equal values.
func sortByValues(values []int64, isDescending bool, limit int, compareTies func(a, b int) int) []sortEntry {
	compareEntries := func(a, b sortEntry) int {
		if a.key == b.key {
			return compareTies(a.position, b.position)
		}
		return cmp.Compare(a.key, b.key)
	}
	// entries holds the best so far. Each time it has twice the limit, the worse half is dropped and sets the cutoff.
	entries := make([]sortEntry, 0, min(len(values), 2*limit))
	var cutoff *sortEntry
	for position, value := range values {
		entry := sortEntry{getSortKey(value, isDescending), position}
		if cutoff != nil && (entry.key > cutoff.key || compareEntries(entry, *cutoff) > 0) {
			continue
		}
		entries = append(entries, entry)
		if len(entries) == 2*limit {
			slices.SortFunc(entries, compareEntries)
			entries, cutoff = entries[:limit], &entries[limit-1]
		}
	}
	slices.SortFunc(entries, compareEntries)
	return entries[:limit]
}
