package importer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	// Rows with one id belong to two receipts if they are over maxReceiptDuration apart, or over
	// maxInterruptedDuration with another receipt of their lane between them.
	maxReceiptDuration     = 6 * time.Hour
	maxInterruptedDuration = time.Hour
)

var errReusedNumber = errors.New("rows with this receipt number have different shoppers or distant times; check " +
	"columns.lane and receipt_scope, which is \"time\" for a till that reuses numbers within a day, or map " +
	"columns.business_date if the numbers restart after midnight")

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
	// rowHashes has the hash of each row, and mappedHashes that of its mapped fields, in the receipt's last section.
	rowHashes, mappedHashes []uint64
	// predecessor is the receipt of the row before the first.
	predecessor *csvReceipt
	// section is an index of csvExport.hasSeconds.
	section int
	// firstRowType is the value of a type column that only the first row fills.
	firstRowType string
}

// extendTimes makes the receipt include a row at instant. plainInstant is instant without the mapping's time_zone.
func (c *csvReceipt) extendTimes(instant, plainInstant time.Time) {
	if c.rowTimes == nil && !instant.Equal(c.time) {
		c.rowTimes = []int64{c.time.Unix()}
	}
	if c.rowTimes != nil && c.rowTimes[len(c.rowTimes)-1] != instant.Unix() {
		c.rowTimes = append(c.rowTimes, instant.Unix())
	}
	if instant.Before(c.time) {
		c.time, c.plainTime = instant, plainInstant
	}
	if instant.After(c.lastTime) {
		c.lastTime = instant
	}
	c.duration = c.lastTime.Sub(c.time)
}

// csvExport groups the rows of a file. Each header starts a section: a page, or one of several joined exports.
type csvExport struct {
	receipts []*csvReceipt
	orphans  []unassignedRow
	// sectionReceipts holds the receipts of the current section by id.
	sectionReceipts map[string]*csvReceipt

	// current is the receipt of the last row.
	current *csvReceipt
	// hasSeconds has an element for each section that has a receipt.
	hasSeconds []bool

	hasUntypedFirstRow, hasTypedSale bool
}

func (e *csvExport) startSection() { e.sectionReceipts = nil }

// addRow returns the receipt of the current row of rows.
func (e *csvExport) addRow(rows *table, identity *rowIdentity) *csvReceipt {
	if e.sectionReceipts == nil || e.current.id != identity.id {
		e.startRun(identity)
	}
	current := e.current
	current.fileLines = append(current.fileLines, rows.line)
	current.rowHashes = append(current.rowHashes, hashFields(rows.row))
	current.mappedHashes = append(current.mappedHashes, hashFields(rows.fields[:]))
	current.extendTimes(identity.time, identity.plainTime)
	e.hasSeconds[current.section] = e.hasSeconds[current.section] || !isWholeMinute(identity.time)
	for index := len(e.orphans) - 1; index >= 0 && e.orphans[index].next == nil; index-- {
		e.orphans[index].next = current
	}
	return current
}

func (e *csvExport) startRun(identity *rowIdentity) {
	if e.sectionReceipts == nil {
		e.sectionReceipts, e.hasSeconds = map[string]*csvReceipt{}, append(e.hasSeconds, false)
	}
	next := e.sectionReceipts[identity.id]
	if next == nil {
		next = &csvReceipt{
			receipt: receipt{id: identity.id, time: identity.time, plainTime: identity.plainTime},
			lane:    strings.Clone(identity.lane), number: identity.id[len(identity.id)-len(identity.number):],
			predecessor: e.current, section: len(e.hasSeconds) - 1, lastTime: identity.time,
		}
		e.sectionReceipts[identity.id] = next
		e.receipts = append(e.receipts, next)
	}
	e.current = next
}

func (e *csvExport) addType(current *csvReceipt, isTyped bool, kind lineKind) {
	if isTyped {
		current.typedRowCount++
	}
	e.hasTypedSale = e.hasTypedSale || isTyped && kind == kindSale
	e.hasUntypedFirstRow = e.hasUntypedFirstRow || !isTyped && len(current.fileLines) == 1
}

// rejectReusedNumbers rejects the receipts whose rows' times show that they are two.
func (e *csvExport) rejectReusedNumbers(isPerLane, hasExactNumber bool) {
	startTimes := map[string][]int64{}
	for _, c := range e.receipts {
		startTimes[c.lane] = append(startTimes[c.lane], c.time.Unix())
	}
	for _, times := range startTimes {
		slices.Sort(times)
	}
	for _, c := range e.receipts {
		duration, times := c.duration, startTimes[c.lane]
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
	r.hasExactNumber = slices.ContainsFunc(e.receipts, func(c *csvReceipt) bool { return !isPossiblyRounded(c.number) })
	r.truncation.rejectCutRows()
	r.skipOtherStoresOrphans()
	r.addDamagedStoreRows()
	r.rejectOrphans()
	e.rejectOverlaps()
	e.joinPages()
	e.rejectReusedNumbers(r.mapping.ReceiptScope == scopeLaneDay, r.hasExactNumber)
	e.resolveRepeatedRows(r.mapping)
	isEmptyTypeAmbiguous := r.isEmptyTypeAmbiguous()
	receipts := make([]*receipt, len(e.receipts))
	for index, c := range e.receipts {
		receipts[index], c.lacksSeconds = &c.receipt, !e.hasSeconds[c.section]
		if c.err != nil {
			continue
		}
		if isEmptyTypeAmbiguous && c.typedRowCount == 1 && len(c.lines) > 1 && c.lines[0].kind != kindSale {
			c.setError(fmt.Errorf(`only the receipt's first row has a type; if it applies to every row, set `+
				`first_row_columns: [%s], or else add "": sale to types`, r.names[columnType]))
		}
		c.reverseCoupons()
		if r.mapping.VoidStyle == voidFlaggedRow { // A dropped row says nothing about returns.
			c.omitFlaggedLines()
		}
		c.setError(c.markReturns(r.mapping.Returns))
		c.setError(c.checkReversals())
		if r.mapping.Fractions == fractionsShare {
			c.joinShares()
		}
	}
	discountSign := cmp.Or(r.mapping.DiscountSign, inferDiscountSign(receipts))
	signCoupons(receipts, r.mapping.DiscountSign)
	rejectNegatedDiscounts(receipts, discountSign)
	for _, c := range e.receipts {
		if c.err != nil {
			continue
		}
		if r.names[columnSubtotal] != "" {
			c.setError(c.applyTotals(r.mapping, discountSign))
		}
		if c.isCancelled {
			c.setError(c.markRefunded())
		}
		c.setError(c.refundCoupons())
		c.setError(c.checkDiscountSign(discountSign))
		c.setError(c.checkRefundedAmount())
		if r.mapping.Returns == "" && c.sumKinds(kindSale) < 0 {
			r.addWarning("receipts with a negative total reduce sales and count as baskets; " +
				"if they are refunds, set returns: negative_receipt in the mapping")
		}
	}
	r.export = csvExport{}
	r.addReceipts(receipts, discountSign)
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

// refundCoupons makes the coupons of a sale_and_return part of its refund, since the shopper never paid them.
func (c *csvReceipt) refundCoupons() error {
	switch {
	case !c.hasKind(kindRefunded) || !c.hasKind(kindCoupon):
		return nil
	case c.hasKind(kindSale) || c.hasKind(kindReturn):
		return errors.New("a coupon can belong to the refunded items or the others; " +
			"give its row the type of its item, with a negative amount")
	}
	return c.markRefunded()
}
