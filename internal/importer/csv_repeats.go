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

// numberedRow is a row with a value in the line column.
type numberedRow struct {
	numberHash, rowHash uint64
	lineIndex           int32
	isPossiblyRounded   bool
}

// removeRepeatedRows keeps one of the identical rows that share a line number, and fails if such rows differ.
func (c *csvReceipt) removeRepeatedRows() {
	slices.SortFunc(c.numberedRows, func(a, b numberedRow) int { return cmp.Compare(a.numberHash, b.numberHash) })
	for index := 1; index < len(c.numberedRows); index++ {
		previous, row := c.numberedRows[index-1], c.numberedRows[index]
		switch line := &c.lines[row.lineIndex]; {
		case row.numberHash != previous.numberHash:
		case row.rowHash == previous.rowHash && !row.isPossiblyRounded:
			*line = tillLine{Line: client.Line{Category: "repeated rows", AmountCents: line.AmountCents}, kind: kindIgnored}
		case c.lastTime.Sub(c.time) > maxInterruptedDuration:
			c.setError(errReusedNumber)
		default:
			c.setError(errors.New("two rows have one line number, and they differ or a spreadsheet may have rounded " +
				"it; keep only the latest copy of the receipt, or check columns.line"))
		}
	}
}

// joinPages merges the parts of a receipt that a header interrupts, if they have distinct line numbers. Other parts are
// copies, which the import compares later.
func (e *csvExport) joinPages() {
	for _, current := range e.receipts {
		before := current.predecessor
		if before == nil || before.id != current.id {
			continue
		}
		lines := slices.Concat(before.lines, current.lines)
		isContinued := before.numberedRows != nil && current.numberedRows != nil &&
			!slices.ContainsFunc(current.numberedRows, func(row numberedRow) bool {
				return slices.ContainsFunc(before.numberedRows,
					func(other numberedRow) bool { return other.numberHash == row.numberHash })
			})
		if current.numberedRows == nil && !slices.ContainsFunc(lines, func(line tillLine) bool { return line != lines[0] }) {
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
	var sum, prefixSum uint64
	for _, hash := range c.rowHashes {
		sum += hash
	}
	for length := 1; 2*length <= len(c.rowHashes) && c.numberedRows == nil; length++ {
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
