package csvfile

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
)

const (
	// maxUnnumberedMargin is how far the time of a row without a receipt number can be from that of its receipt.
	maxUnnumberedMargin = 2 * time.Minute
	// A store value can be a damaged one if it has at most maxDamagedRowCount rows. It is rare if this store has
	// RareRowRatio receipts for each of them.
	maxDamagedRowCount, RareRowRatio = 3, 10
	// minDistinctiveLength is the length from which another store's value seldom contains this store's.
	minDistinctiveLength = 4
)

// unassignedRow is a row whose receipt cannot be determined. Its unreadable fields are zero.
type unassignedRow struct {
	line           int
	lane, number   string
	time           time.Time
	date           cell.Day
	amountCents    int64
	link           receipt.TillLine
	err            error
	previous, next *csvReceipt
	// shiftedNumber is the receipt column of a row whose fields may have shifted. It can hold a shopper id.
	shiftedNumber string
}

// buildUnassignedRow describes the current row. With widthError, its fields may have shifted, and only a valid time is
// used.
func (r *csvReader) buildUnassignedRow(identity *rowIdentity, err, widthError error) unassignedRow {
	unassigned := unassignedRow{
		line: r.line, time: identity.time, date: identity.date,
		err: cmp.Or(widthError, err), previous: r.export.current,
	}
	if widthError != nil {
		unassigned.shiftedNumber, unassigned.link = strings.Clone(identity.number), r.estimateShiftedLink()
		return unassigned
	}
	unassigned.lane, unassigned.number = strings.Clone(identity.lane), strings.Clone(identity.number)
	unassigned.amountCents, unassigned.link = r.estimateAmount(), r.estimateLink()
	return unassigned
}

// noteOtherStore keeps the first rows of a store value that the mapping does not list.
func (r *csvReader) noteOtherStore(value string) {
	rows := r.otherStoreRows[value]
	if len(rows) <= maxDamagedRowCount && r.StoreAliases[mapping.NormalizeCode(value)] == "" {
		err := fmt.Errorf("store %.40q can be a damaged name of this store; correct it, or add it to stores", value)
		r.otherStoreRows[strings.Clone(value)] = append(rows, r.buildUnassignedRow(r.getIdentity(), err, nil))
	}
}

// shortRow holds the fields of an invalid short row, which are reliable only if none has shifted.
type shortRow struct {
	store       string
	amountCents int64
}

// skipOtherStoresRows skips the invalid short rows whose store value is that of another store's intact row.
func (r *csvReader) skipOtherStoresRows() {
	r.export.unassignedRows = slices.DeleteFunc(r.export.unassignedRows, func(unassigned unassignedRow) bool {
		row, isShort := r.shortRows[unassigned.line]
		if !isShort || row.store == "" || !r.statedStores[row.store] {
			return false
		}
		unassigned.amountCents = row.amountCents
		r.otherStoreRows[row.store] = append(r.otherStoreRows[row.store], unassigned)
		r.Skipped.AddOmission(receipt.ReasonOtherStore, row.amountCents)
		return true
	})
}

// addDamagedStoreRows leaves unassigned the rows of a store value that contains this store's name, and of a rare one
// that starts or continues it, or whose rows all have the number and time of this store's receipts.
func (r *csvReader) addDamagedStoreRows() {
	e := &r.export
	maps.DeleteFunc(r.otherStoreRows, func(_ string, rows []unassignedRow) bool {
		return len(rows) > maxDamagedRowCount
	})
	if len(r.otherStoreRows) == 0 {
		return
	}
	receiptsByNumber := e.groupByNumber()
	for _, value := range slices.Sorted(maps.Keys(r.otherStoreRows)) {
		rows := r.otherStoreRows[value]
		isRare, code := len(rows)*RareRowRatio <= len(e.receipts), mapping.NormalizeCode(value)
		isDamaged := isRare && !slices.ContainsFunc(rows, func(row unassignedRow) bool {
			return !slices.ContainsFunc(receiptsByNumber[row.number], row.canBelongTo)
		})
		for alias, id := range r.StoreAliases {
			isDamaged = isDamaged || id == r.Store.ID && alias != "" &&
				(isRare && (strings.HasPrefix(alias, code) || strings.HasPrefix(code, alias)) ||
					len(alias) >= minDistinctiveLength && strings.Contains(code, alias))
		}
		for _, row := range rows {
			if isDamaged {
				delete(r.UnlistedStores, value)
				e.unassignedRows = append(e.unassignedRows, row)
				r.Skipped.Add(receipt.Omission{Reason: receipt.ReasonOtherStore, Count: -1, AmountCents: -row.amountCents})
			}
		}
	}
}

func (e *csvExport) groupByNumber() map[string][]*csvReceipt {
	receipts := map[string][]*csvReceipt{}
	for _, c := range e.receipts {
		receipts[c.number] = append(receipts[c.number], c)
	}
	return receipts
}

// canBelongTo reports whether no readable field of the row rules out c.
func (o *unassignedRow) canBelongTo(c *csvReceipt) bool {
	if c == nil || o.lane != "" && o.lane != c.lane || o.number != "" && o.number != c.number {
		return false
	}
	margin := maxUnnumberedMargin
	if c.number == cmp.Or(o.number, o.shiftedNumber) {
		margin = MaxInterruptedDuration
	}
	return o.time.IsZero() || c.Time.Sub(o.time) <= margin && o.time.Sub(c.lastTime) <= margin
}

// rejectUnassignedRows rejects each unassigned row together with every receipt that it can belong to. A receipt that
// was recorded without the row would conflict with the corrected file.
func (r *csvReader) rejectUnassignedRows() {
	e := &r.export
	if len(e.unassignedRows) == 0 {
		return
	}
	// Where a receipt's rows have one time, an unassigned row has its second. Otherwise it can lie between other rows.
	step, startTimes := int64(1), map[string]time.Time{}
	for _, c := range e.receipts {
		startTimes[c.ID] = cmp.Or(startTimes[c.ID], c.Time) // Pages are not joined yet.
		if !c.lastTime.Equal(startTimes[c.ID]) {
			step = int64(maxUnnumberedMargin / time.Second)
		}
	}
	receiptsByNumber, receiptsByTime := e.groupByNumber(), map[int64][]*csvReceipt{}
	successors := map[*csvReceipt][]*csvReceipt{}
	for _, c := range e.receipts {
		successors[c.predecessor] = append(successors[c.predecessor], c)
		start, end := c.Time.Unix()-step+1, c.Time.Add(min(c.Duration, maxReceiptDuration)).Unix()+step-1
		for key := start / step; key <= end/step; key++ {
			receiptsByTime[key] = append(receiptsByTime[key], c)
		}
	}
	for _, unassigned := range e.unassignedRows {
		candidates := slices.Concat([]*csvReceipt{unassigned.previous, unassigned.next},
			receiptsByNumber[cmp.Or(unassigned.number, unassigned.shiftedNumber)], receiptsByTime[unassigned.time.Unix()/step])
		if unassigned.time.IsZero() && step > 1 && unassigned.previous != nil {
			candidates = append(candidates, receiptsByTime[unassigned.previous.lastTime.Unix()/step]...)
			candidates = append(candidates, unassigned.previous.predecessor) // The neighbors' clock can be wrong.
		}
		if unassigned.time.IsZero() && step > 1 && unassigned.next != nil {
			candidates = append(candidates, receiptsByTime[unassigned.next.Time.Unix()/step]...)
			candidates = append(candidates, successors[unassigned.next]...)
		}
		for _, c := range candidates {
			if unassigned.canBelongTo(c) && c.Err == nil {
				c.Err = fmt.Errorf("line %d may belong to this receipt and was rejected; correct that line", unassigned.line)
			}
		}
		row := &receipt.Entry{
			Source:    r.Source,
			FileLines: []int{unassigned.line},
			Time:      unassigned.time,
			NetCents:  unassigned.amountCents,
		}
		row.AddLink(unassigned.link)
		rejection := row.BuildRecord(receipt.CodeInvalid, unassigned.err.Error())
		rejection.Date = unassigned.date
		r.Rejections = append(r.Rejections, rejection)
	}
}

// truncationCheck finds the rows that have lost their ends. Some programs omit the empty fields at the end of a row, so
// only rows that are unlike the others count.
type truncationCheck struct {
	// lastRow and lastLine describe the last data row, and noteLine is the line of the last title or note.
	lastRow            []string
	lastLine, noteLine int
	// emptyEndCount counts the rows that lack a value in the header's last column.
	rowCount, shortRowCount, emptyEndCount int
	// cutRows holds the rows that lack a mapped column.
	cutRows []cutRow
}

type cutRow struct {
	line, fieldCount, headerCount int
	receipt                       *csvReceipt
	link                          receipt.TillLine
}

func (c cutRow) buildError() error {
	return fmt.Errorf("line %d has %d fields and the header %d, so it may have been cut; export or copy the file "+
		"again, or add the delimiters of the row's empty fields", c.line, c.fieldCount, c.headerCount)
}

func (t *truncationCheck) addRow(rows *table) {
	t.lastRow, t.lastLine = append(t.lastRow[:0], rows.row...), rows.line
	t.rowCount++
	if len(rows.row) < len(rows.header) {
		t.shortRowCount++
	}
	if len(rows.row) < len(rows.header) || rows.row[len(rows.header)-1] == "" {
		t.emptyEndCount++
	}
	if len(rows.row) <= slices.Max(rows.indexes[:]) {
		t.cutRows = append(t.cutRows, cutRow{line: rows.line, fieldCount: len(rows.row), headerCount: len(rows.header)})
	}
}

// getCutRow returns the row at line if it is the last of cutRows, or else nil.
func (t *truncationCheck) getCutRow(line int) *cutRow {
	if last := len(t.cutRows) - 1; last >= 0 && t.cutRows[last].line == line {
		return &t.cutRows[last]
	}
	return nil
}

// setReceipt names the receipt of the last row.
func (t *truncationCheck) setReceipt(c *csvReceipt, estimateLink func() receipt.TillLine) {
	if row := t.getCutRow(t.lastLine); row != nil {
		row.receipt, row.link = c, estimateLink()
	}
}

// areShortRowsUnusual reports whether there is one short row, or they are rare and either few or beside rows that keep
// their empty fields.
func (t *truncationCheck) areShortRowsUnusual() bool {
	return t.shortRowCount == 1 || t.shortRowCount*RareRowRatio <= t.rowCount &&
		(t.shortRowCount <= maxDamagedRowCount || t.emptyEndCount > 2*t.shortRowCount)
}

func (t *truncationCheck) rejectCutRows() {
	for _, row := range t.cutRows {
		if row.receipt != nil && t.areShortRowsUnusual() {
			row.receipt.Err, row.receipt.Lines = row.buildError(), append(row.receipt.Lines, row.link)
		}
	}
}

// checkLastRow refuses a file that ends inside a row, since it also lacks an unknown number of further rows.
func (r *csvReader) checkLastRow() error {
	t := &r.truncation
	switch {
	case t.rowCount == 0:
		return nil
	case t.areShortRowsUnusual() && t.getCutRow(r.line) != nil && !r.IsJournal:
		return t.getCutRow(r.line).buildError()
	case r.hasFinalLineBreak() || t.lastLine != r.line && t.noteLine != r.line:
		return nil
	}
	lastIndex := len(t.lastRow) - 1
	field, c := t.lastRow[lastIndex], mapping.Column(slices.Index(r.indexes[:], lastIndex))
	fractionStart := strings.LastIndex(field, cmp.Or(r.separators.getFirst(), ".")) + 1
	hasAllDecimals := fractionStart > 0 && len(field)-fractionStart >= max(r.getAmountDecimals(), 2)
	isOnlyShortRow := len(t.lastRow) < len(r.header) && t.areShortRowsUnusual()
	isOnlyEmptyEnd := c >= 0 && field == "" && t.emptyEndCount == 1 && t.rowCount > 1
	isOpenNumber := field != "" && !hasAllDecimals && slices.Contains(mapping.NumberColumns, c)
	if t.noteLine == r.line || isOnlyShortRow || isOnlyEmptyEnd || isOpenNumber ||
		!hasAllDecimals && r.isOnlyAPrefix(field, lastIndex) {
		return &RowError{
			r.line, fmt.Errorf("line %d has no line break and may have been cut; if the file is whole, add one", r.line),
		}
	}
	return nil
}

// isOnlyAPrefix reports whether field, of the last row, begins the field at index of another row and equals none.
func (r *csvReader) isOnlyAPrefix(field string, index int) (isPrefix bool) {
	rows, err := openTable(r.OpenText(), &r.names)
	for err == nil && field != "" && rows.line < r.truncation.lastLine {
		if index < len(rows.row) && strings.HasPrefix(rows.row[index], field) {
			if rows.row[index] == field {
				return false
			}
			isPrefix = true
		}
		_, err = rows.readRow(&r.names)
	}
	return isPrefix
}
