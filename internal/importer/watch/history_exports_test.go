package watch

// These are the exports of the random histories.

import (
	"fmt"
	"path/filepath"
	"strings"
	"time"
)

// exportUnderAnotherLane writes two exports, of which the second repeats the last receipts of the first. Lane 5 is
// renamed in it, or takes the name of lane 8, which has used the same numbers.
func (h *history) exportUnderAnotherLane() {
	if h.format != "csv" {
		return
	}
	sellReceipts := func(lane, count int) (rows string) {
		for range count {
			rows += h.sellReceipt(lane)
		}
		return rows
	}
	earlierRows, extraCount := "", 8*h.random.IntN(2)
	if extraCount > 0 {
		earlierRows = sellReceipts(5, extraCount)
		h.clockLead.Add(int64(2 * time.Minute))
	}
	rows, newName := sellReceipts(5, 3), "POS5"
	if h.sharesNumbers && h.random.IntN(2) == 0 {
		newName = "8"
		h.clockLead.Add(int64(2 * time.Minute))
		for _, sold := range h.receipts[len(h.receipts)-3:] {
			h.clockLead.Add(int64(time.Second))
			sold.lane, sold.time = 8, h.getTrueTime()
			h.receipts, rows = append(h.receipts, sold), rows+sold.formatRecords(h.format)[0]
		}
	}
	laterRows := "" // Without them, the last repeated receipts are pending.
	if h.random.IntN(2) == 0 {
		laterRows = h.sellReceipt(5) + h.sellReceipt(8)
	}
	h.writeText(h.createName(), header+earlierRows+rows+laterRows)
	h.sleep(2 * pollInterval)
	h.clockLead.Add(int64(2 * time.Minute))
	rows += sellReceipts(5, extraCount)
	h.writeText(h.createName(), strings.NewReplacer("\n5,", "\n"+newName+",", "\n8,", "\n9,").Replace(header+rows))
}

// formatOldExport returns the receipts from firstNumber on of an export that precedes the correction window.
func (h *history) formatOldExport(firstNumber int) string {
	text := h.prolog
	for number := firstNumber; number <= 3; number++ {
		text += historyReceipt{6, 1000 + number, saleTime.AddDate(0, 0, -number), 1, 100}.formatRecords(h.format)[0]
	}
	return h.encodeText(h.csvEncoding, text)
}

// exportUnderChangedStoreValue writes an export of several days, in which some receipts have an unlisted store value.
func (h *history) exportUnderChangedStoreValue() {
	if h.format != "poslog" {
		return
	}
	h.endReceipts()
	text := h.prolog
	for range 4 {
		h.clockLead.Add(int64(h.random.IntN(2)) * int64(oneDay))
		value := []string{h.catalog.Stores[0].ID, "Centre"}[h.random.IntN(2)]
		text += strings.Replace(h.sellReceipt(9), "<Work", "<RetailStoreID>"+value+"</RetailStoreID><Work", 1)
	}
	h.writeText(h.createName(), text)
}

// moveOpenFileAway moves a journal to another directory during a downtime, and loses the sale that it gets a day later.
// It may leave a copy, and another till may then start a journal.
func (h *history) moveOpenFileAway() {
	name := fmt.Sprintf("open%d-till101", len(h.receipts))
	h.appendText(name, h.encodeText(h.csvEncoding, h.prolog+h.sellReceipt(8)))
	h.sleep(2 * rotationDelay)
	if !h.isRunning || h.hasCrashed() {
		return
	}
	h.stopRelay(true)
	if h.random.IntN(2) == 0 {
		h.writeText(name+".bak", h.readText(name))
	}
	h.moveFile(name, filepath.Join(h.TempDir(), name))
	h.startRelay()
	if h.random.IntN(2) == 0 {
		h.writeText(strings.Replace(name, "till101", "till102", 1), h.prolog+h.sellReceipt(7))
	}
	h.sleep(3 * rotationDelay)
	h.endReceipts()
	h.clockLead.Add(int64(oneDay))
	h.sellReceipt(8)
	h.sleep(2 * pollInterval)
	// Without a successor, the gap of each later day would hide other losses.
	h.writeText(name, h.prolog+h.sellReceipt(8))
}

// exportUnderOtherNumbers writes two exports of the same receipts, whose numbers have a prefix in the second.
func (h *history) exportUnderOtherNumbers() {
	if h.format != "csv" {
		return
	}
	text := header
	for index := range 5 {
		h.sellReceipt(11)
		sold := &h.receipts[len(h.receipts)-1]
		sold.firstCents += index
		text += sold.formatRecords(h.format)[0]
	}
	h.writeText(h.createName(), text)
	h.sleep(2 * pollInterval)
	h.writeText(h.createName(), strings.ReplaceAll(text, "\n11,", "\n11,R-"))
}

// writeZeroedRows writes a journal whose first column is not mapped, and in which a power loss has zeroed a row.
func (h *history) writeZeroedRows() {
	if h.format == "csv" {
		first, lost, last := h.sellReceipt(12), h.sellReceipt(12), h.sellReceipt(12)
		h.writeText(h.createName(), "Item,"+header+"Milk,"+first+strings.Repeat("\x00", len(lost))+"Milk,"+last)
	}
}
