package csvfile

// A further header starts a page or another export, so the parts of a receipt around it are halves or copies. Equal
// content does not show which.

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
)

const (
	// MinOverlapLength is the number of successive equal receipts that can show an overlap of exports.
	MinOverlapLength = 3
	// MaxConcurrentSpan bounds the start times of successive receipts that are all open at the end of a page.
	MaxConcurrentSpan = 10 * time.Minute
)

var (
	errEqualParts = errors.New("the receipt has equal rows on both sides of a header, as two pages or as two copies; " +
		"remove the page headers, or give each export as its own file, or map columns.line to consecutive numbers")
	errDifferingParts = errors.New("the receipt is on both sides of a header with other content; remove a page header " +
		"inside it, or map columns.line to consecutive numbers; keep only the latest copy; or narrow receipt_scope")
)

// hasNumberPair reports whether isMatch holds for a numbered row of c and one of other.
func (c *csvReceipt) hasNumberPair(other *csvReceipt, isMatch func(a, b numberedRow) bool) bool {
	return slices.ContainsFunc(c.numberedRows, func(a numberedRow) bool {
		return a.numberHash != 0 && slices.ContainsFunc(other.numberedRows, func(b numberedRow) bool {
			return b.numberHash != 0 && isMatch(a, b)
		})
	})
}

// isCopyOf reports whether c has an item under a line number of before, an earlier part with its id.
func (c *csvReceipt) isCopyOf(before *csvReceipt) bool {
	return c.hasNumberPair(before, func(a, b numberedRow) bool {
		return a.isItem() && b.isItem() && a.numberHash == b.numberHash
	})
}

// canContinue reports whether c has other rows than before, under line numbers that continue its own. An export can
// give new line ids to a copy, so distinct ones do not suffice.
func (c *csvReceipt) canContinue(before *csvReceipt) bool {
	hasItem := func(part *csvReceipt) bool {
		return slices.ContainsFunc(part.numberedRows, numberedRow.isItem) ||
			slices.ContainsFunc(
				[]mapping.LineKind{mapping.KindSale, mapping.KindReturn, mapping.KindRefunded, mapping.KindVoid},
				part.HasKind,
			)
	}
	isSameLine := func(a, b numberedRow) bool {
		return a.numberHash == b.numberHash && a.seed == b.seed && (a.isCounted || a.isItem())
	}
	isNextLine := func(a, b numberedRow) bool {
		return a.number > 0 && b.number > 0 && mapping.GetMagnitude(a.number-b.number) == 1
	}
	return (c.hasLineNumbers() || before.hasLineNumbers()) && !c.hasNumberPair(before, isSameLine) &&
		!slices.ContainsFunc(c.rowHashes, func(hash uint64) bool { return slices.Contains(before.rowHashes, hash) }) &&
		(hasItem(c) != hasItem(before) || c.hasNumberPair(before, isNextLine))
}

// findOverlaps returns the pairs of sections that are overlapping exports. Both have successive equal receipts that
// cannot all have been open at the end of a page, since two share a lane or they start far apart.
func (e *csvExport) findOverlaps(earlierIndexes map[int]int) map[[2]int]bool {
	overlaps, runStart, isSequential := map[[2]int]bool{}, 0, false
	for index, current := range e.receipts {
		earlierIndex, isRepeated := earlierIndexes[index]
		before := e.receipts[earlierIndex]
		if !isRepeated || !slices.Equal(before.Lines, current.Lines) {
			runStart, isSequential = index+1, false
			continue
		}
		first, firstBefore := e.receipts[runStart], e.receipts[earlierIndexes[runStart]]
		if earlierIndex-earlierIndexes[runStart] != index-runStart || first.section != current.section ||
			firstBefore.section != before.section {
			runStart, isSequential, first = index, false, current
		}
		isSequential = isSequential || current.Time.Sub(first.Time).Abs() > MaxConcurrentSpan || current.lane != "" &&
			slices.ContainsFunc(e.receipts[runStart:index], func(other *csvReceipt) bool { return other.lane == current.lane })
		if isSequential && index-runStart+1 >= MinOverlapLength {
			overlaps[[2]int{before.section, current.section}] = true
		}
	}
	return overlaps
}

// joinPages merges the parts of a receipt whose line numbers continue across a header. It leaves copies for the import
// to compare, and rejects the parts that can be either.
func (e *csvExport) joinPages() {
	if len(e.hasSeconds) < 2 {
		return
	}
	lastIndexes, earlierIndexes := map[string]int{}, map[int]int{}
	hasCopy := map[int]bool{} // By section.
	for index, current := range e.receipts {
		if earlierIndex, isRepeated := lastIndexes[current.ID]; isRepeated {
			earlierIndexes[index] = earlierIndex
			hasCopy[current.section] = hasCopy[current.section] || current.isCopyOf(e.receipts[earlierIndex])
		}
		lastIndexes[current.ID] = index
	}
	overlaps := e.findOverlaps(earlierIndexes)
	for index, current := range e.receipts {
		earlierIndex, isRepeated := earlierIndexes[index]
		switch before := e.receipts[earlierIndex]; {
		case !isRepeated, current.isCopyOf(before), overlaps[[2]int{before.section, current.section}]:
		case len(before.FileLines)+len(current.FileLines) > receipt.MaxReceiptLineCount:
			current.SetError(receipt.ErrTooManyLines)
		case (before == current.predecessor || !hasCopy[current.section]) && current.canContinue(before):
			current.prependPart(before)
		case slices.Equal(before.Lines, current.Lines):
			before.SetError(errEqualParts)
			current.SetError(errEqualParts)
		default: // If they are pages, one rejection has the times of the whole receipt, as its correction does.
			current.prependPart(before)
			current.SetError(errDifferingParts)
		}
	}
	e.receipts = slices.DeleteFunc(e.receipts, func(c *csvReceipt) bool { return c.FileLines == nil })
}

// prependPart moves the rows of before, the receipt's part on an earlier page, to c.
func (c *csvReceipt) prependPart(before *csvReceipt) {
	c.SetError(before.Err)
	c.Lines, c.FileLines = slices.Concat(before.Lines, c.Lines), slices.Concat(before.FileLines, c.FileLines)
	c.numberedRows = slices.Concat(before.numberedRows, c.numberedRows)
	c.rowHashes = slices.Concat(before.rowHashes, c.rowHashes)
	c.mappedHashes = slices.Concat(before.mappedHashes, c.mappedHashes)
	if before.Shopper != "" && c.Shopper != "" && !isSameShopper(before.Shopper, c.Shopper) {
		c.SetError(errReusedNumber)
	}
	c.Shopper = cmp.Or(before.Shopper, c.Shopper)
	if before.totals != nil {
		c.totals = before.totals
	}
	c.isCancelled = c.isCancelled || before.isCancelled
	c.typedRowCount += before.typedRowCount
	c.RowTimes = append(c.RowTimes, before.RowTimes...)
	c.extendTimes(before.Time, before.PlainTime)
	c.extendTimes(before.lastTime, before.PlainTime)
	before.Lines, before.FileLines = nil, nil
}
