package importer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/client"
)

const (
	// Rows with one id belong to two receipts if they are over maxReceiptDuration apart, or over
	// maxInterruptedDuration with another receipt of their lane between them.
	maxReceiptDuration     = 6 * time.Hour
	maxInterruptedDuration = time.Hour
)

var (
	errReusedNumber = errors.New("rows with this receipt number have different shoppers or distant times; " +
		"check columns.lane and receipt_scope, which is \"time\" for a till that reuses numbers within a day")
	errRepeatedRows = errors.New("the receipt's rows are repeated, as repeated items or by overlapping exports; " +
		"map columns.line, or give each export as its own file")
)

// csvReceipt collects the rows that one section of a file has for one receipt. They need not be adjacent.
type csvReceipt struct {
	receipt
	lane, number string
	lastTime     time.Time
	totals       csvTotals
	isCancelled  bool
	numberedRows []numberedRow
	// typedRowCount counts the rows with a value in the type column.
	typedRowCount int
	// firstRunHash is the hash of the receipt's first adjacent rows, and predecessor the receipt before them.
	firstRunHash uint64
	predecessor  *csvReceipt
}

// extendTimes makes the receipt include rows from first to last. plainFirst is first without the mapping's time_zone.
func (c *csvReceipt) extendTimes(first, plainFirst, last time.Time) {
	if first.Before(c.time) {
		c.time, c.plainTime = first, plainFirst
	}
	if last.After(c.lastTime) {
		c.lastTime = last
	}
}

// numberedRow is a row with a value in the line column.
type numberedRow struct {
	numberHash, rowHash uint64
	lineIndex           int32
	isPossiblyRounded   bool
}

// csvExport groups the rows of a file. Each header starts a section: a page, or one of several joined exports.
type csvExport struct {
	receipts []*csvReceipt
	orphans  []orphanRow
	// sectionReceipts holds the receipts of the current section by id.
	sectionReceipts map[string]*csvReceipt

	// current and runHash describe the run of adjacent rows that ends at the last row.
	current *csvReceipt
	runHash uint64
	// repeated is the receipt of the previous run, if that run equaled the receipt's first.
	repeated *csvReceipt

	hasUntypedFirstRow, hasTypedSale bool
}

func (e *csvExport) startSection() {
	e.finishRun()
	e.sectionReceipts = nil
}

// addRow returns the receipt of the current row of rows.
func (e *csvExport) addRow(rows *table, identity *rowIdentity) *csvReceipt {
	if e.sectionReceipts == nil || e.current.id != identity.id {
		e.finishRun()
		e.startRun(identity)
	}
	current := e.current
	current.fileLines = append(current.fileLines, rows.line)
	e.runHash = e.runHash*31 + rows.hashRow()
	current.extendTimes(identity.time, identity.plainTime, identity.time)
	for index := len(e.orphans) - 1; index >= 0 && e.orphans[index].next == nil; index-- {
		e.orphans[index].next = current
	}
	return current
}

func (e *csvExport) startRun(identity *rowIdentity) {
	if e.sectionReceipts == nil {
		e.sectionReceipts = map[string]*csvReceipt{}
	}
	next := e.sectionReceipts[identity.id]
	if next == nil {
		next = &csvReceipt{
			receipt: receipt{id: identity.id, time: identity.time, plainTime: identity.plainTime},
			lane:    strings.Clone(identity.lane), number: identity.id[len(identity.id)-len(identity.number):],
			predecessor: e.current,
		}
		e.sectionReceipts[identity.id] = next
		e.receipts = append(e.receipts, next)
	}
	e.current = next
}

// finishRun rejects two successive receipts that both appear again, as in exports joined without a header.
func (e *csvExport) finishRun() {
	current, previous, hash := e.current, e.repeated, e.runHash
	e.repeated, e.runHash = nil, 0
	switch {
	case hash == 0 || current.numberedRows != nil:
	case current.firstRunHash == 0:
		current.firstRunHash = hash
	case current.firstRunHash == hash:
		e.repeated = current
		if previous != nil && previous == current.predecessor {
			previous.setError(errRepeatedRows)
			current.setError(errRepeatedRows)
		}
	}
}

func (e *csvExport) addType(current *csvReceipt, isTyped bool, kind lineKind) {
	if isTyped {
		current.typedRowCount++
	}
	e.hasTypedSale = e.hasTypedSale || isTyped && kind == kindSale
	e.hasUntypedFirstRow = e.hasUntypedFirstRow || !isTyped && len(current.fileLines) == 1
}

func (c *csvReceipt) addNumberedRow(number string, rowHash uint64) {
	c.numberedRows = append(c.numberedRows,
		numberedRow{xxh3.HashString(number), rowHash, int32(len(c.lines)), isPossiblyRounded(number)})
}

// removeRepeatedRows keeps one of the identical rows that share a line number.
func (c *csvReceipt) removeRepeatedRows() {
	compareContent := func(a, b numberedRow) int {
		return cmp.Or(cmp.Compare(a.numberHash, b.numberHash), compareLines(c.lines[a.lineIndex], c.lines[b.lineIndex]))
	}
	slices.SortFunc(c.numberedRows, compareContent)
	var repeatedIndexes []int32
	for index := 1; index < len(c.numberedRows); index++ {
		previous, row := c.numberedRows[index-1], c.numberedRows[index]
		switch {
		case row.numberHash != previous.numberHash:
		case row.rowHash == previous.rowHash && !row.isPossiblyRounded:
			repeatedIndexes = append(repeatedIndexes, row.lineIndex)
		case c.lastTime.Sub(c.time) > maxInterruptedDuration:
			c.setError(errReusedNumber)
		case c.lines[row.lineIndex] == c.lines[previous.lineIndex]:
			c.setError(errors.New("two rows have one line number and amount, but differ in another column or have " +
				"a line number that a spreadsheet may have rounded; check columns.line"))
		}
	}
	for _, index := range repeatedIndexes {
		c.lines[index] = tillLine{
			Line: client.Line{Category: "repeated rows", AmountCents: c.lines[index].AmountCents}, kind: kindIgnored,
		}
	}
}

// joinPages merges the parts of each receipt that a header interrupts. Parts with a common line are copies instead,
// which the import compares later.
func (e *csvExport) joinPages() {
	for _, current := range e.receipts {
		before := current.predecessor
		if before == nil || before.id != current.id {
			continue
		}
		hasCommonLine := slices.ContainsFunc(current.lines, func(line tillLine) bool {
			return line.kind != kindIgnored && slices.Contains(before.lines, line)
		})
		lines := slices.Concat(before.lines, current.lines)
		current.setError(before.err)
		if hasCommonLine && current.numberedRows == nil && current.err == nil {
			if slices.ContainsFunc(lines, func(line tillLine) bool { return line != lines[0] }) {
				continue
			}
			current.setError(errRepeatedRows)
		}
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
		current.extendTimes(before.time, before.plainTime, before.lastTime)
		before.lines, before.fileLines = nil, nil
	}
	e.receipts = slices.DeleteFunc(e.receipts, func(c *csvReceipt) bool { return c.fileLines == nil })
}

// rejectReusedNumbers rejects the receipts whose rows' times show that they are two.
func (e *csvExport) rejectReusedNumbers(isPerLane bool) {
	hasExactNumber := slices.ContainsFunc(e.receipts, func(c *csvReceipt) bool { return !isPossiblyRounded(c.number) })
	startTimes := map[string][]int64{}
	for _, c := range e.receipts {
		startTimes[c.lane] = append(startTimes[c.lane], c.time.Unix())
	}
	for _, times := range startTimes {
		slices.Sort(times)
	}
	for _, c := range e.receipts {
		duration, times := c.lastTime.Sub(c.time), startTimes[c.lane]
		next, _ := slices.BinarySearch(times, c.time.Unix()+1)
		isInterrupted := isPerLane && next < len(times) && times[next] < c.lastTime.Unix()
		if duration > 0 && isPossiblyRounded(c.number) && !hasExactNumber {
			c.setError(errors.New("the rows have different times and a receipt number " +
				"that a spreadsheet has rounded; export it as text"))
		}
		if duration > maxReceiptDuration || duration > maxInterruptedDuration && isInterrupted {
			c.setError(errReusedNumber)
		}
	}
}

// finishExport applies the rules that need the whole file, and adds its receipts to the import.
func (r *csvReader) finishExport() {
	e := &r.export
	e.finishRun()
	r.truncation.rejectShortRow()
	r.rejectOrphans()
	e.joinPages()
	e.rejectReusedNumbers(r.mapping.ReceiptScope == scopeLaneDay)
	isEmptyTypeAmbiguous := r.isEmptyTypeAmbiguous()
	receipts := make([]*receipt, len(e.receipts))
	for index, c := range e.receipts {
		receipts[index] = &c.receipt
		if c.err != nil {
			continue
		}
		if isEmptyTypeAmbiguous && c.typedRowCount == 1 && len(c.lines) > 1 && c.lines[0].kind != kindSale {
			c.setError(fmt.Errorf(`only the receipt's first row has a type; if it applies to every row, set `+
				`first_row_columns: [%s], or else add "": sale to types`, r.names[columnType]))
		}
		c.removeRepeatedRows()
		c.setError(c.markReturns(r.mapping.Returns))
		c.setError(c.applyVoidFlags(r.mapping.VoidStyle))
		if r.mapping.Fractions == fractionsShare {
			c.joinShares()
		}
		if r.names[columnSubtotal] != "" {
			c.setError(c.applyTotals(r.mapping))
		}
		if c.isCancelled {
			c.setError(c.markRefunded())
		}
		if r.mapping.Returns == "" && c.sumKinds(kindSale) < 0 {
			r.addWarning("receipts with a negative total reduce sales and count as baskets; " +
				"if they are refunds, set returns: negative_receipt in the mapping")
		}
	}
	r.export = csvExport{}
	r.addReceipts(receipts, cmp.Or(r.mapping.DiscountSign, inferDiscountSign(receipts)))
}

// isEmptyTypeAmbiguous reports whether an empty type may continue its receipt's first row, since sales have a type
// of their own and no receipt starts without one.
func (r *csvReader) isEmptyTypeAmbiguous() bool {
	hasTypedSale := r.export.hasTypedSale
	for value, kind := range r.mapping.Types {
		if value == "" {
			return false
		}
		hasTypedSale = hasTypedSale || lineKinds[normalizeName(kind)] == kindSale
	}
	return hasTypedSale && !r.export.hasUntypedFirstRow
}

// markRefunded makes a cancelled receipt a sale with its return, which a later export can add to the recorded sale.
func (c *csvReceipt) markRefunded() error {
	for index, line := range c.lines {
		if line.kind == kindReturn || line.kind == kindVoid {
			return errors.New("the receipt is cancelled and has a return or void, which may already reverse it")
		}
		if line.kind == kindSale || line.kind == kindCoupon {
			c.lines[index].kind = kindRefunded
		}
	}
	return nil
}

// inferDiscountSign returns the sign of a discount on a sale, or "" if the receipts do not show it. Without a plain
// sale that has a discount, a till that writes returns as negative amounts is taken to sign every amount.
func inferDiscountSign(receipts []*receipt) string {
	var hasNegative, hasPositive, hasNegativeReturn bool
	for _, r := range receipts {
		hasNegativeReturn = hasNegativeReturn || r.getReturnSign() < 0
		if discountCents := r.sumKinds(kindDiscount); r.err == nil && !r.hasKind(kindReturn) {
			hasNegative, hasPositive = hasNegative || discountCents < 0, hasPositive || discountCents > 0
		}
	}
	switch {
	case hasPositive && !hasNegative:
		return signPositive
	case !hasPositive && (hasNegative || hasNegativeReturn):
		return signNegative
	}
	return ""
}
