package importer

// Exports that are joined into one file can overlap, and a receipt can have changed between them. Only a line number
// proves that a row is a repeat. Any other doubt rejects the receipt.

import (
	"cmp"
	"errors"
	"slices"

	"github.com/storesum/storesum/client"
)

var errRepeatedRows = errors.New("the receipt's rows are repeated, as repeated items or by overlapping exports; " +
	"map columns.line, or give each export as its own file, with each receipt's rows together under one header")

// numberedRow is a row of a file with a line column.
type numberedRow struct {
	// numberHash is 0 if the row has no number.
	numberHash, rowHash uint64
	// seed is rowType.numberingSeed, plus 1 for a reversal.
	seed              uint64
	fileLine          int
	lineIndex         int32
	isPossiblyRounded bool
}

func (r numberedRow) isItem() bool { return r.numberHash != 0 && r.seed == 0 }

func (c *csvReceipt) hasLineNumbers() bool {
	return slices.ContainsFunc(c.numberedRows, func(row numberedRow) bool { return row.numberHash != 0 })
}

// listRepeatedItemLines returns the sorted file lines of each copy of the items that a receipt has more than once.
func (e *csvExport) listRepeatedItemLines() (fileLines []int) {
	for _, c := range e.receipts {
		firstLines := map[uint64]int{}
		for _, row := range c.numberedRows {
			if firstLine, isRepeat := firstLines[row.rowHash]; isRepeat {
				fileLines = append(fileLines, firstLine, row.fileLine)
			} else if row.isItem() {
				firstLines[row.rowHash] = row.fileLine
			}
		}
	}
	slices.Sort(fileLines)
	return fileLines
}

// removeRepeatedRows keeps one copy of the receipt's rows, and fails if the copies differ. A number identifies one row
// of each seed. A row that has an item's number, or none, is instead in as many copies as that item or the receipt.
// An overlap can start or end beside such rows, so one of repeatedItemLines must lie between their copies, and none
// within a copy.
func (c *csvReceipt) removeRepeatedRows(repeatedItemLines []int) {
	// itemCounts[0] is the receipt's count.
	itemCounts, rowCounts, rowHashes := map[uint64]int{0: 1}, map[uint64]int{}, map[[2]uint64]uint64{}
	for _, row := range c.numberedRows {
		rowCounts[row.rowHash]++
		rowHashes[[2]uint64{row.numberHash, row.seed}] = row.rowHash
		if row.isItem() {
			itemCounts[row.numberHash]++
			itemCounts[0] = max(itemCounts[0], itemCounts[row.numberHash])
		}
	}
	// If only some items repeat, a row without a number can be outside the overlap.
	isPartlyRepeated := slices.ContainsFunc(c.numberedRows, func(row numberedRow) bool {
		return row.isItem() && itemCounts[row.numberHash] != itemCounts[0]
	})
	seenCounts, repeatsBefore := map[uint64]int{}, map[uint64]int{}
	for _, row := range c.numberedRows {
		line, rowCount, copyCount := &c.lines[row.lineIndex], rowCounts[row.rowHash], itemCounts[row.numberHash]
		repeatCount, _ := slices.BinarySearch(repeatedItemLines, row.fileLine)
		seenCount, isSeparated := seenCounts[row.rowHash], repeatCount != repeatsBefore[row.rowHash]
		seenCounts[row.rowHash], repeatsBefore[row.rowHash] = seenCount+1, repeatCount
		isConsistent := copyCount > 0 && rowCount%copyCount == 0 && (row.numberHash != 0 || !isPartlyRepeated) &&
			(seenCount == 0 || isSeparated == (seenCount%(rowCount/copyCount) == 0))
		if copyCount == 0 || row.numberHash != 0 && row.seed <= 1 {
			copyCount = rowCount
			isConsistent = rowHashes[[2]uint64{row.numberHash, row.seed}] == row.rowHash &&
				(rowCount == 1 || !row.isPossiblyRounded)
		}
		switch {
		case isConsistent && seenCount >= rowCount/copyCount:
			*line = tillLine{Line: client.Line{Category: "repeated rows", AmountCents: line.AmountCents}, kind: kindIgnored}
		case isConsistent, line.kind == kindIgnored && !line.isCharged && !row.isItem():
		case c.lastTime.Sub(c.time) > maxInterruptedDuration:
			c.setError(errReusedNumber)
		default:
			c.setError(errors.New("two rows have one line number, and the copies differ or a spreadsheet may have " +
				"rounded it; keep only the latest copy of the receipt, or check columns.line"))
		}
	}
}

// canContinue reports whether line numbers show that c has other rows than before, an earlier part with its id.
func (c *csvReceipt) canContinue(before *csvReceipt) bool {
	return (c.hasLineNumbers() || before.hasLineNumbers()) &&
		!slices.ContainsFunc(c.numberedRows, func(row numberedRow) bool {
			return slices.ContainsFunc(before.numberedRows, func(other numberedRow) bool {
				return other.rowHash == row.rowHash || other.numberHash == row.numberHash && other.seed == row.seed &&
					row.numberHash != 0 && (row.isItem() || c.lines[row.lineIndex].kind != kindIgnored)
			})
		})
}

// joinPages merges the parts of a receipt that a header interrupts, if they have distinct line numbers. Other parts are
// copies, which the import compares later. So are parts that are not adjacent, if other receipts show an overlap.
func (e *csvExport) joinPages() {
	if len(e.hasSeconds) < 2 {
		return
	}
	lastParts, earlierParts := map[string]*csvReceipt{}, map[*csvReceipt]*csvReceipt{}
	copies := map[int][]*csvReceipt{} // By section.
	for _, current := range e.receipts {
		if before := lastParts[current.id]; before != nil {
			earlierParts[current] = before
			if !current.canContinue(before) {
				copies[current.section] = append(copies[current.section], current)
			}
		}
		lastParts[current.id] = current
	}
	for _, current := range e.receipts {
		before := earlierParts[current]
		if before == nil || before != current.predecessor && (before.section != current.section-1 ||
			slices.ContainsFunc(copies[current.section], func(other *csvReceipt) bool { return other != current })) {
			continue
		}
		lines := slices.Concat(before.lines, current.lines)
		isContinued := current.canContinue(before)
		if !current.hasLineNumbers() && !slices.ContainsFunc(lines, func(line tillLine) bool { return line != lines[0] }) {
			current.setError(errRepeatedRows) // Equal copies of one item can also be that item twice.
		} else if !isContinued {
			continue
		}
		current.setError(before.err)
		for index := range current.numberedRows {
			current.numberedRows[index].lineIndex += int32(len(before.lines))
		}
		current.numberedRows = append(current.numberedRows, before.numberedRows...)
		current.lines, current.fileLines = lines, slices.Concat(before.fileLines, current.fileLines)
		if before.shopper != "" && current.shopper != "" && !isSameShopper(before.shopper, current.shopper) {
			current.setError(errReusedNumber)
		}
		current.shopper = cmp.Or(before.shopper, current.shopper)
		if before.totals != nil {
			current.totals = before.totals
		}
		current.isCancelled = current.isCancelled || before.isCancelled
		current.typedRowCount += before.typedRowCount
		current.rowTimes = append(current.rowTimes, before.rowTimes...)
		current.extendTimes(before.time, before.plainTime)
		current.extendTimes(before.lastTime, before.plainTime)
		before.lines, before.fileLines = nil, nil
	}
	e.receipts = slices.DeleteFunc(e.receipts, func(c *csvReceipt) bool { return c.fileLines == nil })
}

// listJoins returns the pairs of file lines between which the receipt's rows can start again, if they all repeat.
func (c *csvReceipt) listJoins() (joins [][2]int) {
	if c.hasLineNumbers() {
		return nil
	}
	var sum, prefixSum uint64
	for _, hash := range c.rowHashes {
		sum += hash
	}
	for length := 1; 2*length <= len(c.rowHashes); length++ {
		prefixSum += c.rowHashes[length-1]
		if len(c.rowHashes)%length == 0 && prefixSum*uint64(len(c.rowHashes)/length) == sum {
			joins = append(joins, [2]int{c.fileLines[length-1], c.fileLines[length]})
		}
	}
	return joins
}

// rejectOverlaps finds where exports were joined without a header: two receipts start again there, or one whose rows
// have different times. It rejects every receipt with rows on both sides, since its second copy can differ.
func (e *csvExport) rejectOverlaps() {
	var joins [][2]int
	var evidentLines []int // An export ends at or after each, and before the next row of the repeated receipt.
	for _, c := range e.receipts {
		for _, join := range c.listJoins() {
			joins = append(joins, join)
			if c.lastTime.After(c.time) {
				evidentLines = append(evidentLines, join[0], join[1]-1)
			}
		}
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
		next, _ := slices.BinarySearch(evidentLines, c.fileLines[0])
		if next < len(evidentLines) && evidentLines[next] < c.fileLines[len(c.fileLines)-1] {
			c.setError(errRepeatedRows)
		}
	}
}
