package csvfile

// Exports that are joined without a header can overlap, and a receipt can have changed between them. Only a line number
// proves that a row is a repeat. Any other doubt rejects the receipt.

import (
	"cmp"
	"errors"
	"slices"
	"sort"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
)

var (
	errRepeatedRows = errors.New("the receipt's rows are repeated, as repeated items or by overlapping exports; " +
		"map columns.line, or give each export as its own file, with each receipt's rows together under one header")
	errEqualRows = errors.New("the receipt has equal rows, as repeated items or discounts or by overlapping exports; " +
		"remove the copies, or set writes_equal_rows: true in the mapping if each row counts")
	errDiscountedRepeat = errors.New("the items exceed the subtotal by a repeated row or more, as after a discount or " +
		"overlapping exports; remove the copies, or set writes_equal_rows: true in the mapping if each row counts")
	errLoneDiscount = errors.New("the rows are repeated and the subtotal counts them once, and no other receipt has " +
		"such a discount; remove the copies of overlapping exports, or add a discount row, or map columns.line")
	errFreeRepeat = errors.New("the receipt has equal rows with an amount of 0, alone or together, as free items " +
		"or by overlapping exports; remove the copies, or set writes_equal_rows: true in the mapping if each row counts")
)

// numberedRow is a row of a file with a line column. In a valid receipt it has the index of its line and its hash.
type numberedRow struct {
	// numberHash is 0 if the row has no number, and number is 0 if that is no integer.
	numberHash uint64
	number     int64
	// seed is RowType.NumberingSeed, plus 1 for a reversal.
	seed                         uint64
	isPossiblyRounded, isCounted bool
}

func (r numberedRow) isItem() bool { return r.numberHash != 0 && r.seed == 0 }

func (c *csvReceipt) hasLineNumbers() bool {
	return slices.ContainsFunc(c.numberedRows, func(row numberedRow) bool { return row.numberHash != 0 })
}

// listRepeatedItemLines returns the sorted file lines of each copy of the items that a receipt has more than once.
func (e *csvExport) listRepeatedItemLines() (fileLines []int) {
	for _, c := range e.receipts {
		firstIndexes := map[uint64]int{}
		for index := 0; index < len(c.numberedRows) && c.Err == nil; index++ {
			if firstIndex, isRepeat := firstIndexes[c.rowHashes[index]]; isRepeat {
				fileLines = append(fileLines, c.FileLines[firstIndex], c.FileLines[index])
			} else if c.numberedRows[index].isItem() {
				firstIndexes[c.rowHashes[index]] = index
			}
		}
	}
	slices.Sort(fileLines)
	return fileLines
}

// resolveRepeatedRows removes the rows that line numbers show to be copies, and rejects receipts with ambiguous ones.
func (e *csvExport) resolveRepeatedRows(mapping *mapping.Mapping, isJournal bool) {
	repeatedItemLines := e.listRepeatedItemLines()
	for _, c := range e.receipts {
		if c.Err == nil && c.hasLineNumbers() {
			c.removeRepeatedRows(repeatedItemLines)
		}
	}
	if !mapping.WritesEqualRows {
		e.rejectDiscountedRepeats(mapping.VoidStyle)
		e.rejectEqualRows(isJournal)
		e.rejectFreeRepeats()
	} else if !isJournal { // A journal's later receipts are not written yet.
		e.rejectLoneDiscounts(mapping.VoidStyle)
	}
}

// getCopyLength returns the length of the shortest sequence of rows whose repetition is the whole receipt.
func (c *csvReceipt) getCopyLength() int {
	count, length := len(c.rowHashes), 1
	for count%length != 0 || !slices.Equal(c.rowHashes[length:], c.rowHashes[:count-length]) {
		length++
	}
	return length
}

// removeRepeatedRows keeps one copy of each numbered item, and fails if the copies differ. Other rows can share a
// number. Within an overlap, which one of repeatedItemLines shows, they are copies only if the whole receipt repeats.
func (c *csvReceipt) removeRepeatedRows(repeatedItemLines []int) {
	itemHashes, copyLength := map[uint64]uint64{}, len(c.Lines)
	if slices.ContainsFunc(c.numberedRows, numberedRow.isItem) {
		copyLength = c.getCopyLength()
	}
	next, _ := slices.BinarySearch(repeatedItemLines, c.FileLines[0])
	isPartlyRepeated := copyLength == len(c.Lines) && next < len(repeatedItemLines) &&
		repeatedItemLines[next] <= c.FileLines[len(c.FileLines)-1]
	for index, row := range c.numberedRows {
		line := &c.Lines[index]
		earlierHash, isSeen := itemHashes[row.numberHash]
		switch {
		case row.isItem() && !isSeen:
			itemHashes[row.numberHash] = c.rowHashes[index]
		case row.isItem() && earlierHash == c.rowHashes[index] && !row.isPossiblyRounded,
			!row.isItem() && index >= copyLength:
			*line = receipt.TillLine{
				Line: client.Line{Category: "repeated rows", AmountCents: line.AmountCents},
				Kind: mapping.KindIgnored,
			}
		case row.isItem() && c.Duration > MaxInterruptedDuration:
			c.SetError(errReusedNumber)
		case row.isItem():
			c.SetError(errors.New("two rows have one line number, and the copies differ or a spreadsheet may have " +
				"rounded it; keep only the latest copy of the receipt, or remove columns.line if items can share a number"))
		case isPartlyRepeated && line.IsCounted():
			c.SetError(errors.New("overlapping exports start or end inside the receipt, and a row is no numbered item; " +
				"keep only the latest copy of the receipt, or give each export as its own file"))
		}
	}
}

func (c *csvReceipt) getComparedHashes() []uint64 {
	if c.firstRowType != "" { // A first row recurs only in a copy, whatever column the joining program has added.
		return c.mappedHashes
	}
	return c.rowHashes
}

// hasEqualRows reports whether two rows that count are equal. isSmallOverlap is set if an overlap of exports that
// nothing else shows can explain that: all of an unnumbered receipt repeats, or no numbered item is between the rows.
func (c *csvReceipt) hasEqualRows(lastIndexes map[uint64]int) (hasEqualRows, isSmallOverlap bool) {
	clear(lastIndexes)
	lastItemIndex, hashes := -1, c.getComparedHashes()
	for index, line := range c.Lines {
		if index < len(c.numberedRows) && c.numberedRows[index].isItem() {
			lastItemIndex = index
		} else if line.IsCounted() && line.Kind != mapping.KindVoid {
			lastIndex, isSeen := lastIndexes[hashes[index]]
			hasEqualRows, isSmallOverlap = hasEqualRows || isSeen, isSmallOverlap || isSeen && lastIndex > lastItemIndex
			lastIndexes[hashes[index]] = index
		}
	}
	return hasEqualRows, isSmallOverlap && (c.hasLineNumbers() || c.listJoins(hashes) != nil)
}

// rejectEqualRows rejects the receipts whose equal rows can be a small overlap, unless a subtotal rules out a second
// copy, or the file shows that the till writes equal rows: a receipt has some that are no such overlap, or many do.
// A journal's day is exact without totals, so there nothing but a subtotal excuses a repeat of several different rows.
func (e *csvExport) rejectEqualRows(isJournal bool) {
	var ambiguousReceipts []*csvReceipt
	isUsual, numberedCount, lastIndexes := false, 0, map[uint64]int{}
	for _, c := range e.receipts {
		if c.Err != nil || len(c.Lines) < 2 {
			continue
		}
		hasEqualRows, isSmallOverlap := c.hasEqualRows(lastIndexes)
		if !isSmallOverlap {
			isUsual, c.showsEqualRows = isUsual || hasEqualRows, hasEqualRows
			continue
		}
		subtotalCents, hasSubtotal := c.totals[mapping.ColumnSubtotal]
		switch _, itemCents, _ := c.summarizeRepeats(""); {
		case c.hasLineNumbers():
			ambiguousReceipts, numberedCount = append(ambiguousReceipts, c), numberedCount+1
		case !hasSubtotal:
			ambiguousReceipts = append(ambiguousReceipts, c)
		case 2*mapping.GetMagnitude(subtotalCents) > itemCents:
			isUsual, c.showsEqualRows = true, true
		case c.firstRowType != "": // Its first row is repeated.
			c.SetError(errEqualRows)
		default:
			ambiguousReceipts = append(ambiguousReceipts, c)
		}
	}
	for _, c := range ambiguousReceipts {
		if length := c.getCopyLength(); isJournal && !c.hasLineNumbers() && 1 < length && length < len(c.rowHashes) {
			c.SetError(errEqualRows)
		}
	}
	// Each join of exports can repeat a whole receipt, but it seldom falls beside a discount.
	if isUsual || numberedCount >= MinOverlapLength ||
		len(ambiguousReceipts) > 1 && len(ambiguousReceipts)*RareRowRatio > len(e.receipts) {
		return
	}
	hasRowPerUnit := ambiguousReceipts != nil && e.hasRowPerUnit()
	for _, c := range ambiguousReceipts {
		if !hasRowPerUnit || c.hasLineNumbers() || c.getCopyLength() > 1 {
			c.SetError(errEqualRows)
		}
	}
}

// hasRowPerUnit reports whether the till writes a row for each unit: it has receipts of several items, and no quantity
// over 1. An item that is bought twice is then far more likely than an overlap of one row.
func (e *csvExport) hasRowPerUnit() (hasSeveralItems bool) {
	for _, c := range e.receipts {
		var item receipt.TillLine
		for _, line := range c.Lines {
			if mapping.GetMagnitude(line.Units) > 1 {
				return false
			}
			if line.Units == 1 && line.Kind == mapping.KindSale {
				hasSeveralItems, item = hasSeveralItems || item.Units != 0 && item != line, line
			}
		}
	}
	return hasSeveralItems
}

// listJoins returns the pairs of file lines between which the receipt's rows can start again, if all hashes repeat.
func (c *csvReceipt) listJoins(hashes []uint64) (joins [][2]int) {
	if c.hasLineNumbers() {
		return nil
	}
	var sum, prefixSum uint64
	for _, hash := range hashes {
		sum += hash
	}
	for length := 1; 2*length <= len(hashes); length++ {
		prefixSum += hashes[length-1]
		if len(hashes)%length == 0 && prefixSum*uint64(len(hashes)/length) == sum {
			joins = append(joins, [2]int{c.FileLines[length-1], c.FileLines[length]})
		}
	}
	return joins
}

// goesBackInTime reports whether two different successive rows recur in a receipt whose rows return to an earlier time,
// as when the first export ends inside it.
func (c *csvReceipt) goesBackInTime() bool {
	if c.hasLineNumbers() || slices.IsSorted(c.RowTimes) ||
		slices.IsSortedFunc(c.RowTimes, func(a, b int64) int { return cmp.Compare(b, a) }) {
		return false
	}
	isSeen := map[[2]uint64]bool{}
	for index := 1; index < len(c.rowHashes); index++ {
		pair := [2]uint64(c.rowHashes[index-1:])
		if isSeen[pair] && pair[0] != pair[1] {
			return true
		}
		isSeen[pair] = true
	}
	return false
}

// rejectOverlaps finds where exports were joined without a header: two receipts start again there, or one whose rows
// have different times. It rejects every receipt with rows on both sides, since its second copy can differ.
// The program that joined them can have added a column, so successive receipts need only equal mapped fields.
func (e *csvExport) rejectOverlaps() {
	var joins [][2]int
	var evidentLines []int // An export ends at or after each, and before the next row of the repeated receipt.
	var previousJoins [][2]int
	repeatCounts := make([]int, len(e.receipts)+1) // The number of repeated receipts before each index.
	for index, c := range e.receipts {
		repeatCounts[index+1] = repeatCounts[index] + min(len(c.listJoins(c.mappedHashes)), 1)
	}
	for index, c := range e.receipts {
		if c.goesBackInTime() {
			c.SetError(errRepeatedRows)
		}
		joins = append(joins, c.listJoins(c.rowHashes)...)
		mappedJoins := c.listJoins(c.mappedHashes)
		for _, join := range mappedJoins {
			if c.lastTime.After(c.Time) {
				evidentLines = append(evidentLines, join[0], join[1]-1)
			}
			// In an overlap, most receipts that start before the second copy repeat too.
			next := sort.Search(len(e.receipts), func(other int) bool { return e.receipts[other].FileLines[0] > join[1] })
			isMostlyRepeated := 4*(repeatCounts[next]-repeatCounts[index]) > 3*(next-index)
			for _, previous := range previousJoins {
				if start, end := max(join[0], previous[0]), min(join[1], previous[1]); start < end && isMostlyRepeated {
					evidentLines = append(evidentLines, start, end-1)
				}
			}
		}
		previousJoins = mappedJoins
	}
	slices.SortFunc(joins, func(a, b [2]int) int { return a[0] - b[0] })
	end := 0
	for _, join := range joins {
		if join[0] < end {
			evidentLines = append(evidentLines, join[0], min(join[1], end)-1)
		}
		end = max(end, join[1])
	}
	slices.Sort(evidentLines)
	for _, c := range e.receipts {
		next, _ := slices.BinarySearch(evidentLines, c.FileLines[0])
		if next < len(evidentLines) && evidentLines[next] < c.FileLines[len(c.FileLines)-1] {
			c.SetError(errRepeatedRows)
		}
	}
}
