package csvfile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
)

const (
	// Rows with one id belong to two receipts if they are over maxReceiptDuration apart, or over
	// MaxInterruptedDuration with another receipt of their lane between them.
	maxReceiptDuration     = 6 * time.Hour
	MaxInterruptedDuration = time.Hour
)

var errReusedNumber = errors.New("rows with this receipt number have different shoppers or distant times; check " +
	"columns.lane and receipt_scope, which is \"time\" for a till that reuses numbers within a day, or map " +
	"columns.business_date if the numbers restart after midnight")

// csvReceipt collects the rows that one section of a file has for one receipt. They need not be adjacent.
type csvReceipt struct {
	receipt.Receipt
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
	// showsEqualRows is set if it has equal rows that no overlap of exports explains.
	showsEqualRows bool
	// hasSumLine is set if one of its rows can be its total.
	hasSumLine bool
}

// extendTimes makes the receipt include a row at instant. plainInstant is instant without the mapping's time_zone.
func (c *csvReceipt) extendTimes(instant, plainInstant time.Time) {
	if c.RowTimes == nil && !instant.Equal(c.Time) {
		c.RowTimes = []int64{c.Time.Unix()}
	}
	if c.RowTimes != nil && c.RowTimes[len(c.RowTimes)-1] != instant.Unix() {
		c.RowTimes = append(c.RowTimes, instant.Unix())
	}
	if instant.Before(c.Time) {
		c.Time, c.PlainTime = instant, plainInstant
	}
	if instant.After(c.lastTime) {
		c.lastTime = instant
	}
	c.Duration = c.lastTime.Sub(c.Time)
}

// csvExport groups the rows of a file. Each header starts a section: a page, or one of several joined exports.
type csvExport struct {
	receipts       []*csvReceipt
	unassignedRows []unassignedRow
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
	if e.sectionReceipts == nil || e.current.ID != identity.id {
		e.startRun(identity)
	}
	current := e.current
	current.FileLines = append(current.FileLines, rows.line)
	current.rowHashes = append(current.rowHashes, hashFields(rows.row))
	current.mappedHashes = append(current.mappedHashes, hashFields(rows.fields[:]))
	current.extendTimes(identity.time, identity.plainTime)
	e.hasSeconds[current.section] = e.hasSeconds[current.section] || !mapping.IsWholeMinute(identity.time)
	for index := len(e.unassignedRows) - 1; index >= 0 && e.unassignedRows[index].next == nil; index-- {
		e.unassignedRows[index].next = current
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
			Receipt: receipt.Receipt{ID: identity.id, Time: identity.time, PlainTime: identity.plainTime},
			lane:    strings.Clone(identity.lane), number: identity.id[len(identity.id)-len(identity.number):],
			predecessor: e.current, section: len(e.hasSeconds) - 1, lastTime: identity.time,
		}
		e.sectionReceipts[identity.id] = next
		e.receipts = append(e.receipts, next)
	}
	e.current = next
}

func (e *csvExport) addType(current *csvReceipt, isTyped bool, kind mapping.LineKind) {
	if isTyped {
		current.typedRowCount++
	}
	e.hasTypedSale = e.hasTypedSale || isTyped && kind == mapping.KindSale
	e.hasUntypedFirstRow = e.hasUntypedFirstRow || !isTyped && len(current.FileLines) == 1
}

// rejectReusedNumbers rejects the receipts whose rows' times show that they are two.
func (e *csvExport) rejectReusedNumbers(isPerLane, hasExactNumber bool) {
	startTimes := map[string][]int64{}
	for _, c := range e.receipts {
		startTimes[c.lane] = append(startTimes[c.lane], c.Time.Unix())
	}
	for _, times := range startTimes {
		slices.Sort(times)
	}
	for _, c := range e.receipts {
		duration, times := c.Duration, startTimes[c.lane]
		next, _ := slices.BinarySearch(times, c.Time.Unix()+1)
		isInterrupted := isPerLane && next < len(times) && times[next] < c.lastTime.Unix()
		if duration > 0 && receipt.IsPossiblyRounded(c.number) && !hasExactNumber {
			c.SetError(errors.New("the rows have different times and a receipt number " +
				"that a spreadsheet has rounded; export it as text"))
		}
		if duration > maxReceiptDuration || duration > MaxInterruptedDuration && isInterrupted {
			c.SetError(errReusedNumber)
		}
	}
}

// finishExport applies the rules that need the whole file, and adds its receipts to the import.
func (r *csvReader) finishExport() {
	e := &r.export
	r.HasExactNumber = slices.ContainsFunc(
		e.receipts,
		func(c *csvReceipt) bool { return !receipt.IsPossiblyRounded(c.number) },
	)
	r.truncation.rejectCutRows()
	r.skipOtherStoresRows()
	r.addDamagedStoreRows()
	r.rejectUnassignedRows()
	e.rejectOverlaps()
	e.joinPages()
	e.rejectReusedNumbers(r.Mapping.ReceiptScope == mapping.ScopeLaneDay, r.HasExactNumber)
	e.resolveRepeatedRows(r.Mapping, r.IsJournal)
	r.rejectReceiptTotalRows()
	isEmptyTypeAmbiguous := r.isEmptyTypeAmbiguous()
	hasTypes := r.names[mapping.ColumnType] != "" || r.Mapping.ReturnPrefix != ""
	receipts := make([]*receipt.Receipt, len(e.receipts))
	for index, c := range e.receipts {
		receipts[index], c.LacksSeconds = &c.Receipt, !e.hasSeconds[c.section]
		if c.Err != nil {
			continue
		}
		if isEmptyTypeAmbiguous && c.typedRowCount == 1 && len(c.Lines) > 1 && c.Lines[0].Kind != mapping.KindSale {
			c.SetError(fmt.Errorf(`only the receipt's first row has a type; if it applies to every row, set `+
				`first_row_columns: [%s], or else add "": sale to types`, r.names[mapping.ColumnType]))
		}
		c.ReverseCoupons()
		if r.Mapping.VoidStyle == mapping.VoidFlaggedRow { // A dropped row says nothing about returns.
			c.OmitFlaggedLines()
		}
		signError := c.MarkReturns(r.Mapping.Returns, hasTypes)
		c.SetError(cmp.Or(c.CheckReversals(), signError))
		if r.Mapping.Fractions == mapping.FractionsShare {
			c.JoinShares()
		}
	}
	if r.IsJournal {
		r.EvidenceLines, r.TentativeLines = r.listEvidenceLines(), r.listTentativeLines()
	}
	discountSign := cmp.Or(r.Mapping.DiscountSign, inferDiscountSign(receipts))
	signCoupons(receipts, r.Mapping.DiscountSign)
	rejectNegatedDiscounts(receipts, discountSign)
	for _, c := range e.receipts {
		if c.Err != nil {
			continue
		}
		if r.names[mapping.ColumnSubtotal] != "" {
			c.SetError(c.applyTotals(r.Mapping, discountSign))
		}
		if c.isCancelled {
			c.SetError(c.markRefunded())
		}
		c.SetError(c.refundCoupons())
		c.SetError(c.CheckDiscountSign(discountSign))
		c.SetError(c.checkRefundedAmount())
	}
	r.export = csvExport{}
	r.AddReceipts(receipts, discountSign)
}

// isEmptyTypeAmbiguous reports whether an empty type may continue its receipt's first row, since sales have a type
// of their own and no receipt starts without one.
func (r *csvReader) isEmptyTypeAmbiguous() bool {
	hasTypedSale := r.export.hasTypedSale
	for value, kind := range r.Mapping.Types {
		if value == "" {
			return false
		}
		hasTypedSale = hasTypedSale || mapping.LineKinds[mapping.NormalizeName(kind)] == mapping.KindSale
	}
	return hasTypedSale && !r.export.hasUntypedFirstRow
}

// markRefunded makes a cancelled receipt a sale with its return, which a later export can add to the recorded sale.
func (c *csvReceipt) markRefunded() error {
	for index, line := range c.Lines {
		if line.Kind == mapping.KindReturn || line.Kind == mapping.KindVoid {
			return errors.New("the receipt is cancelled and has a return or void, which may already reverse it")
		}
		if line.Kind == mapping.KindSale || line.Kind == mapping.KindCoupon {
			c.Lines[index].Kind = mapping.KindRefunded
		}
	}
	return nil
}

// refundCoupons makes the coupons of a sale_and_return part of its refund, since the shopper never paid them.
func (c *csvReceipt) refundCoupons() error {
	switch {
	case !c.HasKind(mapping.KindRefunded) || !c.HasKind(mapping.KindCoupon):
		return nil
	case c.HasKind(mapping.KindSale) || c.HasKind(mapping.KindReturn):
		return errors.New("a coupon can belong to the refunded items or the others; " +
			"give its row the type of its item, with a negative amount")
	}
	return c.markRefunded()
}
