package importer

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// getRowMargin returns how far the time of an orphan row can be from that of its receipt.
func getRowMargin(hasReceiptNumber bool) time.Duration {
	if hasReceiptNumber {
		return maxInterruptedDuration
	}
	return 2 * time.Minute
}

// orphanRow is a row whose receipt cannot be determined. Its unreadable fields are zero.
type orphanRow struct {
	line           int
	lane, number   string
	time           time.Time
	amountCents    int64
	err            error
	previous, next *csvReceipt
}

// addOrphan keeps a row whose identity is unreadable. With widthError, its fields may have shifted and are not used.
func (e *csvExport) addOrphan(line int, identity *rowIdentity, amountCents int64, widthError error) {
	orphan := orphanRow{line: line, err: cmp.Or(widthError, identity.err), previous: e.current}
	if widthError == nil {
		orphan.lane, orphan.number = strings.Clone(identity.lane), strings.Clone(identity.number)
		orphan.time, orphan.amountCents = identity.time, amountCents
	}
	e.orphans = append(e.orphans, orphan)
}

// canBelongTo reports whether no readable field of the row rules out c.
func (o *orphanRow) canBelongTo(c *csvReceipt) bool {
	if c == nil || o.lane != "" && o.lane != c.lane || o.number != "" && o.number != c.number {
		return false
	}
	margin := getRowMargin(o.number != "")
	return o.time.IsZero() || c.time.Sub(o.time) <= margin && o.time.Sub(c.lastTime) <= margin
}

// rejectOrphans rejects each orphan row together with every receipt that it can belong to. A receipt that was
// recorded without the row would conflict with the corrected file.
func (r *csvReader) rejectOrphans() {
	e := &r.export
	if len(e.orphans) == 0 {
		return
	}
	receiptsByNumber, receiptsByTime := map[string][]*csvReceipt{}, map[int64][]*csvReceipt{}
	for _, c := range e.receipts {
		receiptsByNumber[c.number] = append(receiptsByNumber[c.number], c)
		receiptsByTime[c.time.Unix()] = append(receiptsByTime[c.time.Unix()], c)
	}
	for _, orphan := range e.orphans {
		neighbors := []*csvReceipt{orphan.previous, orphan.next}
		for _, c := range slices.Concat(neighbors, receiptsByNumber[orphan.number],
			receiptsByTime[orphan.time.Unix()]) {
			if orphan.canBelongTo(c) && c.err == nil {
				c.err = fmt.Errorf("line %d may belong to this receipt and was rejected", orphan.line)
			}
		}
		row := &entry{source: r.source, fileLines: []int{orphan.line}, time: orphan.time, netCents: orphan.amountCents}
		r.rejectRecord(row, receiptKey{lane: orphan.lane, number: orphan.number}, orphan.err)
	}
}

// truncationCheck finds a row that has lost its end. Some programs omit the empty fields at the end of a row, so
// only a row that is unlike all the others counts.
type truncationCheck struct {
	// lastRow and lastLine describe the last data row, and noteLine is the line of the last title or note.
	lastRow            []string
	lastLine, noteLine int
	// emptyEndCount counts the rows that lack a value in the header's last column.
	rowCount, shortRowCount, emptyEndCount int
	// shortRowError and shortReceipt describe the last row that lacks a mapped column.
	shortRowError error
	shortLine     int
	shortReceipt  *csvReceipt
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
	if t.shortRowCount == 1 && len(rows.row) <= slices.Max(rows.indexes[:]) {
		t.shortLine = rows.line
		t.shortRowError = fmt.Errorf("line %d has %d fields and the header %d, so it may have been cut",
			rows.line, len(rows.row), len(rows.header))
	}
}

// setReceipt names the receipt of the last row.
func (t *truncationCheck) setReceipt(c *csvReceipt) {
	if t.shortLine == t.lastLine {
		t.shortReceipt = c
	}
}

func (t *truncationCheck) rejectShortRow() {
	if t.shortRowCount == 1 && t.shortReceipt != nil {
		t.shortReceipt.err = t.shortRowError
	}
}

// checkLastRow refuses a file that ends inside a row, since it also lacks an unknown number of further rows.
func (r *csvReader) checkLastRow() error {
	t := &r.truncation
	switch {
	case t.rowCount == 0:
		return nil
	case t.shortRowCount == 1 && t.shortLine == r.line:
		return fmt.Errorf("%w; export or copy the file again", t.shortRowError)
	case r.hasFinalLineBreak() || t.lastLine != r.line && t.noteLine != r.line:
		return nil
	}
	lastIndex := len(t.lastRow) - 1
	field, c := t.lastRow[lastIndex], column(slices.Index(r.indexes[:], lastIndex))
	fractionStart := strings.LastIndexAny(field, ".,") + 1
	hasAllDecimals := fractionStart > 0 && len(field)-fractionStart >= max(r.getAmountDecimals(), 2)
	isOnlyShortRow := len(t.lastRow) < len(r.header) && t.shortRowCount == 1
	isOnlyEmptyEnd := c >= 0 && field == "" && t.emptyEndCount == 1 && t.rowCount > 1
	isOpenNumber := field != "" && !hasAllDecimals && slices.Contains(numberColumns, c)
	if t.noteLine == r.line || isOnlyShortRow || isOnlyEmptyEnd || isOpenNumber {
		return fmt.Errorf("line %d has no line break and may have been cut; if the file is whole, add one", r.line)
	}
	return nil
}
