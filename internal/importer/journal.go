package importer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/poslog"
	"github.com/storesum/storesum/internal/importer/receipt"
)

// JournalReceipt is one receipt of a Journal.
type JournalReceipt struct {
	ID   string
	Time time.Time
	// Lines has its transactions. Those of a rejected receipt are from EncodeGapLine, and a cancelled one has none.
	Lines [][]byte
	// Problem is the reason of a rejection, or empty.
	Problem string
	// MayGrow is set if the till can still append rows of this receipt.
	MayGrow bool
}

// Journal is the content so far of a file to which a till may still append.
type Journal struct {
	Receipts []JournalReceipt
	// HasPartialRecord is set if the file ends inside a row, line or element, which Receipts leaves out.
	HasPartialRecord bool
}

// ReadJournal reads content, the file at path, up to its last whole record. Until isFinished is set, the last CSV
// receipt of each lane may grow. Options.Format and Options.TotalsPath do not apply.
func ReadJournal(
	ctx context.Context, path string, content []byte, isFinished bool, now time.Time, options Options,
) (journal Journal, err error) {
	shared, err := mapping.NewSettings(options.Catalog, options.Mapping)
	if err != nil {
		return journal, err
	}
	s := receipt.NewSource(ctx, shared, path)
	s.File, s.IsGrowing = bytes.NewReader(content), true
	text, err := io.ReadAll(s.OpenBytes())
	if err != nil || len(bytes.TrimSpace(text)) == 0 {
		return journal, err
	}
	format, err := s.DetectFormat()
	if err != nil {
		return journal, err
	}
	end := findLastRecordEnd(format, text, isFinished)
	journal.HasPartialRecord = len(bytes.TrimSpace(text[end:])) > 0
	if end == 0 {
		return journal, nil
	}
	s.File = bytes.NewReader(text[:end])
	if !bytes.Equal(text, content) { // A byte order mark has selected the encoding.
		s.File = bytes.NewReader(append([]byte("\ufeff"), text[:end]...))
	}
	if err := s.ReadContent(func(s *receipt.Source) error { return readExport(s, format) }); err != nil {
		return journal, err
	}
	if s.DateOrder != "" && s.Mapping.DateOrder == "" {
		return journal, errors.New("the mapping needs date_order, since the rows so far do not prove the order of a date")
	}
	i, err := combineSources(shared, []*receipt.Source{s}, receipt.NewSource(ctx, shared, ""))
	if err != nil {
		return journal, err
	}
	if err := i.checkChainCurrency(); err != nil {
		return journal, err
	}
	i.rejectImplausibleDates(now, true)
	journal.Receipts = i.listJournalReceipts(format == "csv" && !isFinished, now)
	return journal, nil
}

func findLastRecordEnd(format string, text []byte, isFinished bool) (end int) {
	if format == "poslog" {
		for size := -1; size != 0; end += size {
			size, _, _ = poslog.SplitMarkup(text[end:], false) // It never fails.
		}
		return end
	}
	end = bytes.LastIndexAny(text, "\r\n") + 1
	if format == "csv" && isFinished || format == "jsonl" && json.Valid(text[end:]) {
		return len(text)
	}
	return end
}

func (i *Import) listJournalReceipts(mayGrow bool, now time.Time) (receipts []JournalReceipt) {
	var fileLines [][]int
	for _, e := range slices.Concat(i.entries, i.conflictingLines, i.emptyEntries) {
		receipt := JournalReceipt{ID: e.ID, Time: e.Time}
		for _, p := range e.Parts {
			receipt.Lines = append(receipt.Lines, p.Encoded)
		}
		receipts, fileLines = append(receipts, receipt), append(fileLines, e.FileLines)
	}
	listDays := i.newDayLister(i.GetBusinessDay(now))
	for _, r := range i.rejections {
		receipt := JournalReceipt{ID: r.ID, Time: cmp.Or(r.Time, now)}
		// The message can quote a shopper id from a shifted column.
		receipt.Problem = fmt.Sprintf("line %d is rejected as %s; storesum import --dry-run gives the reason",
			r.Lines[0], r.Code)
		for _, day := range listDays(&r) {
			start, _ := i.Store.Calendar.GetDayBounds(day)
			receipt.Lines = append(receipt.Lines, EncodeGapLine(r.ReportID, "", start))
			for _, originalID := range r.OriginalIDs {
				receipt.Lines = append(receipt.Lines, EncodeGapLine(r.ReportID, originalID, receipt.Time))
			}
		}
		receipts, fileLines = append(receipts, receipt), append(fileLines, r.Lines)
	}
	if mayGrow {
		markGrowingReceipts(receipts, fileLines)
	}
	return receipts
}

// markGrowingReceipts assumes that a lane writes one receipt at a time, so a receipt has ended once its lane has begun
// another. If the file shows otherwise, any receipt may grow.
func markGrowingReceipts(receipts []JournalReceipt, fileLines [][]int) {
	var order []int
	for index, receipt := range receipts {
		if receipt.ID != "" {
			order = append(order, index)
		}
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(fileLines[a][0], fileLines[b][0]) })
	lastByLane, lastStart, isInterleaved := map[string]int{}, 0, false
	for _, index := range order {
		lane := receipt.ParseID(receipts[index].ID).Lane
		previous, hasPrevious := lastByLane[lane]
		lastByLane[lane], lastStart = index, fileLines[index][0]
		isInterleaved = isInterleaved || hasPrevious && slices.Max(fileLines[previous]) > lastStart
	}
	for index, receipt := range receipts {
		// A last row without an id can be the first half of one with a quoted line break.
		receipts[index].MayGrow = isInterleaved || receipt.ID == "" && fileLines[index][0] > lastStart
	}
	for _, index := range lastByLane {
		receipts[index].MayGrow = true
	}
}

// EncodeGapLine returns an invalid transaction, which makes a gateway list the day of instant as a gap, and that of
// OriginalID unless it is empty. Unlike a report, it stays in an outbox, so the gap survives a failover.
func EncodeGapLine(cause, originalID string, instant time.Time) []byte {
	transaction := client.Transaction{
		ID:   receipt.FormatReportID(xxh3.HashStringSeed(cause+originalID, uint64(instant.Unix()))),
		Type: client.TypeSale, Time: instant.UTC(), Lines: []client.Line{{AmountCents: 1 << 62}},
	}
	if originalID != "" {
		transaction.Type, transaction.OriginalID = client.TypeVoid, originalID
	}
	line, _ := json.Marshal(transaction) // Only a year past 9999 fails.
	return line
}
