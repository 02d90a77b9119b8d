package scan

import (
	"cmp"
	"slices"
	"unsafe"
)

type sortEntry struct {
	key      uint64
	position int
}

// reserveSort reserves the buffers for finding the first limit rows, by a column or else by their dimensions.
func (l *rowList) reserveSort(isByColumn bool, limit int) error {
	if !isByColumn {
		return l.reserveBytes(rowBytes * len(l.rows))
	}
	entryBytes := int(unsafe.Sizeof(sortEntry{})) * min(len(l.rows), 2*limit)
	return l.reserveBytes(8*len(l.rows) + entryBytes + rowBytes*min(len(l.rows), limit))
}

// sortRows returns the first limit rows in the order of output.
func (l *rowList) sortRows(output *Presentation, coders []dimensionCoder, limit int) []row {
	if output.orderBy == nil {
		return l.sortByDimensions(coders)[:limit]
	}
	compareTies := func(a, b int) int { return compareRows(&l.rows[a], &l.rows[b], coders) }
	rows, values := l.scratch.rows.Allocate(limit), l.computeOrderValues(*output.orderBy)
	for index, entry := range l.sortByValues(values, output.isDescending, limit, compareTies) {
		rows[index] = l.rows[entry.position]
	}
	return rows
}

// sortByDimensions orders the rows by their codes, first coder first and null last. It is a radix sort that stops as
// soon as the order holds.
func (l *rowList) sortByDimensions(coders []dimensionCoder) []row {
	rows, buffer := l.rows, []row(nil)
	for index := len(coders) - 1; index >= 0 && !isSortedByDimensions(rows, coders); index-- {
		coder, nullIndex := &coders[index], uint32(len(coders[index].labels))
		if len(coder.labels) > 64*len(rows) { // Counting would cost more than comparing.
			slices.SortFunc(rows, func(a, b row) int { return compareRows(&a, &b, coders) })
			break
		}
		starts := l.codes.AllocateZeros(int(nullIndex + 2))
		for position := range rows {
			starts[min(coder.getCode(&rows[position]), nullIndex)+1]++
		}
		for code := range nullIndex {
			starts[code+1] += starts[code]
		}
		if buffer == nil {
			buffer = l.scratch.rows.Allocate(len(rows))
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

// sortByValues returns the first limit positions of values in order. compareTies orders the positions of equal values.
func (s *scratch) sortByValues(
	values []int64, isDescending bool, limit int, compareTies func(a, b int) int,
) []sortEntry {
	compareEntries := func(a, b sortEntry) int {
		if a.key == b.key {
			return compareTies(a.position, b.position)
		}
		return cmp.Compare(a.key, b.key)
	}
	// entries holds the best so far. Each time it has twice the limit, the worse half is dropped and sets the cutoff.
	entries := s.entries.Allocate(min(len(values), 2*limit))[:0]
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
