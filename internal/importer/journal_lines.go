package importer

// These are the lines that a watcher saves for a gateway.

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
	"github.com/storesum/storesum/internal/receiptid"
)

// MarkDerivedID returns line, a JSON object of a JournalReceipt, with the statement that a mapping has derived its id.
func MarkDerivedID(line []byte) []byte { return slices.Concat([]byte(`{"derived_id":true,`), line[1:]) }

// MarkLines returns the lines of r, which is not rejected, with what a gateway must know about how a mapping has
// derived their ids and categories.
func (r *JournalReceipt) MarkLines() [][]byte {
	lines := slices.Clone(r.Lines)
	for index := 0; index < len(lines) && r.Number != ""; index++ {
		if index == 0 && receiptid.GetBaseID(r.ID) != "" { // It would pass for a later part of another receipt.
			lines[index] = slices.Concat([]byte(`{"starts_receipt":true,`), lines[index][1:])
		}
		lines[index] = slices.Concat([]byte(`{"category_hash":"`+r.categoryHash+`",`), lines[index][1:])
		lines[index] = MarkDerivedID(lines[index])
	}
	return lines
}

// EncodeGapLine returns an invalid transaction, which makes a gateway list the day of instant as a gap, and that of
// OriginalID unless it is empty. Unlike a report, it stays in an outbox, so the gap survives a failover.
func EncodeGapLine(cause, originalID string, instant time.Time) []byte {
	if originalID != "" {
		return encodeInvalidLine(client.TypeVoid, cause, "", originalID, instant)
	}
	return encodeInvalidLine(client.TypeSale, cause, "", "", instant)
}

// EncodeRefundGapLine is EncodeGapLine for a day that a refund of another day can change. The control totals of neither
// day show whether that refund is applied, so the line is a void, whose gap lasts until its entry is resolved.
func EncodeRefundGapLine(cause string, instant time.Time) []byte {
	return encodeInvalidLine(client.TypeVoid, cause, ":refund", "", instant)
}

// RefundableSuffix ends the id of a line of EncodeRefundableLines.
const RefundableSuffix = ":refundable"

// EncodeRefundableLines returns a line like that of EncodeRefundGapLine for each day that refunds of unknown originals,
// from first to last, can change.
func EncodeRefundableLines(settings *mapping.Settings, cause string, first, last time.Time) (lines [][]byte) {
	for _, day := range listRefundableDays(settings, settings.GetBusinessDay(first), settings.GetBusinessDay(last)) {
		lines = append(lines, encodeInvalidLine(client.TypeVoid, cause, RefundableSuffix, "", getDayStart(settings, day)))
	}
	return lines
}

func encodeInvalidLine(kind, cause, idSuffix, originalID string, instant time.Time) []byte {
	transaction := client.Transaction{
		ID:   receipt.FormatReportID(xxh3.HashStringSeed(cause+originalID, uint64(instant.Unix()))) + idSuffix,
		Type: kind, OriginalID: originalID, Time: instant.UTC(), Lines: []client.Line{{AmountCents: 1 << 62}},
	}
	line, _ := json.Marshal(transaction) // Only a year past 9999 fails.
	return line
}

func getDayStart(settings *mapping.Settings, day cell.Day) time.Time {
	start, _ := settings.Store.Calendar.GetDayBounds(day)
	return start
}
