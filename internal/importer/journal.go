package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
	"github.com/storesum/storesum/internal/receiptid"
)

// JournalReceipt is one receipt of a Journal.
type JournalReceipt struct {
	ID   string
	Time time.Time
	// Lane and Number identify it under any receipt_scope. Number is empty for a JSON line, whose id no mapping derives.
	Lane, Number string
	// Lines has its transactions. Those of a rejected receipt are from EncodeGapLine, and a cancelled one has none.
	Lines [][]byte
	// Totals has the amounts of each transaction, and OriginalIDs the receipts that it voids or returns.
	Totals      []receipt.PartTotal
	OriginalIDs []string
	// HalvableIDs has the receipts that it voids, if a receipt whose rows cross midnight gets two ids in its file.
	HalvableIDs []string
	// IsPredecessor is receipt.Entry.IsPredecessor.
	IsPredecessor func(time.Time) bool
	// IsLinked is set if a transaction of this read voids or returns it in a POSLog file.
	IsLinked bool
	// RejectionCode is empty unless it is rejected. The rejection's message can quote a shopper id, and is left out.
	RejectionCode string
	// IsUndated is set if it has no readable time. It then has Lines only if it can be a refund.
	IsUndated bool
	// RefundTimes has the starts of the first and last possible days of a rejected one that can refund any receipt.
	RefundTimes []time.Time
	// MayGrow is set if the till can still append rows of this receipt.
	MayGrow bool
	// LacksSeconds is set if no time of the file so far has seconds.
	LacksSeconds bool
	// FileLine is that of its first row.
	FileLine int

	records []journalRecord
	// categoryHash is that of the catalog in which its categories were looked up.
	categoryHash string
	// isTentative is set if later rows can change its amounts. It waits while the file grows, and each read returns it.
	isTentative bool
}

// Journal is the next part of a file to which a till may still append.
type Journal struct {
	// Receipts has those that are new, have grown, or could still grow at the last read.
	Receipts []JournalReceipt
	// Next is the position once those of Receipts that cannot grow are saved.
	Next JournalPosition
	// HasMore is set if the file continues. Otherwise HasPartialRecord is set if it ends inside a row, line or element.
	HasMore, HasPartialRecord bool
	IsArchive                 bool
	// TaxDay advances that of the request, unless it is 0.
	TaxDay cell.Day
}

// JournalState says what a till can still add to a CSV file.
type JournalState int

const (
	// JournalGrowing lets the last receipt of each lane grow.
	JournalGrowing JournalState = iota
	// JournalIdle ends them, unless the file ends inside a row.
	JournalIdle
	// JournalClosed also rejects that row.
	JournalClosed
)

// JournalRequest holds the parameters of ReadJournal.
type JournalRequest struct {
	// Options.Format and Options.TotalsPath do not apply.
	Options
	Path     string
	Position JournalPosition
	State    JournalState
	// OpenSince, unless it is zero, exempts the receipts from that time on from JournalIdle.
	OpenSince time.Time
	Now       time.Time
	// TaxDay is the last business day of which a receipt of any file has stated a tax, or 0.
	TaxDay cell.Day
	// StepBytes bounds the new text of one read. The default is 16 MiB.
	StepBytes int64
	// IsLegacy makes MayGrow what it was in release 0.5.0, which read a file whole, and knew only the lanes in ids.
	IsLegacy bool
}

// ReadJournal reads the whole records that follow request.Position in input, which is at the start of the file.
func ReadJournal(ctx context.Context, input io.Reader, request JournalRequest) (journal Journal, err error) {
	request.StepBytes = cmp.Or(request.StepBytes, defaultStepBytes)
	if request.IsLegacy {
		request.StepBytes = MaxJournalBytes
	}
	shared, err := mapping.NewSettings(request.Catalog, request.Mapping)
	if err != nil {
		return journal, err
	}
	w, err := readWindow(input, shared.Mapping.Encoding, request.Position, request.StepBytes)
	if err != nil {
		return journal, err
	}
	journal = Journal{Next: request.Position, HasMore: w.hasMore, HasPartialRecord: w.isCut, IsArchive: w.isArchive}
	if len(bytes.TrimSpace(w.text)) == 0 && !w.hasMore {
		return journal, nil
	}
	if w.hasMore || w.isCut {
		request.State = JournalGrowing
	} else if w.isArchive {
		request.State = JournalClosed
	}
	p, err := parseWindow(ctx, shared, w, request.Path, &journal.Next, request.State)
	if err != nil {
		return journal, err
	}
	if w.hasMore && p.end == w.newIndex {
		return journal, fmt.Errorf("no record ends within %d bytes of offset %d", request.StepBytes, request.Position.End)
	}
	if p.source.DateOrder != "" && shared.Mapping.DateOrder == "" {
		return journal, errors.New("the mapping needs date_order, since the rows so far do not prove the order of a date")
	}
	i, err := combineSources(shared, []*receipt.Source{p.source}, receipt.NewSource(ctx, shared, ""))
	if err != nil {
		return journal, err
	}
	journal.TaxDay, err = i.checkJournalTaxes(request.TaxDay, i.GetBusinessDay(request.Now))
	if err := cmp.Or(err, i.checkChainCurrency()); err != nil {
		return journal, err
	}
	for _, value := range slices.Sorted(maps.Keys(p.source.UnlistedStores)) {
		journal.Next.UnlistedStore = cmp.Or(journal.Next.UnlistedStore, fmt.Sprintf("%.40s", value))
	}
	i.rejectImplausibleDates(request.Now, false) // A gateway keeps a future receipt, and flags its stated day.
	journal.Receipts, journal.HasPartialRecord = i.listJournalReceipts(p, request.Now), p.hasPartialRecord || w.isCut
	if p.mayGrow || p.source.Rows != nil && request.State == JournalIdle && !request.OpenSince.IsZero() {
		markGrowingReceipts(journal.Receipts, request.IsLegacy)
		for index, r := range journal.Receipts {
			journal.Receipts[index].MayGrow = (r.MayGrow || r.isTentative && !request.IsLegacy) &&
				(p.mayGrow || !r.Time.Before(request.OpenSince))
		}
	}
	return journal, journal.advancePosition(p, request.StepBytes)
}

// parseWindow also updates what position knows of the file's format.
func parseWindow(
	ctx context.Context, shared *mapping.Settings, w *journalWindow, path string, position *JournalPosition,
	state JournalState,
) (p *parsedWindow, err error) {
	if w.startsFile() {
		s := receipt.NewSource(ctx, shared, path)
		s.File = bytes.NewReader(w.text)
		format, err := s.DetectFormat()
		if err != nil {
			return nil, err
		}
		// A truncation inside a transaction leaves text that starts with no tag.
		if position.Format == "poslog" && format == "csv" && bytes.Contains(w.text, []byte("Transaction>")) {
			format = "poslog"
		}
		if format != position.Format {
			position.Format, position.Header, position.InheritedHeader = format, nil, nil
		}
	}
	parse := func(text []byte) (*receipt.Source, error) {
		s := w.newSource(ctx, shared, path, text)
		if len(bytes.TrimSpace(text)) == 0 {
			return s, nil
		}
		s.IsJournal, s.HasOwnStore = true, position.HasOwnStore || w.hasMore
		return s, s.ReadContent(func(s *receipt.Source) error { return readExport(s, position.Format) })
	}
	inherits := false
	switch {
	case position.Format == "jsonl":
		p, err = parseJSONWindow(w, parse)
	case position.Format == "poslog":
		p, err = parsePOSLogWindow(w, position.Truncate().InheritedHeader, parse)
	case position.InheritedHeader != nil:
		p, inherits, err = parseCSVAfterTruncation(w, *position, state, parse)
	default:
		p, err = parseCSVWindow(w, state, parse)
	}
	if err != nil {
		return nil, err
	}
	if position.Format == "csv" && !inherits && w.startsFile() && len(p.records) > 0 {
		position.InheritedHeader, position.HeaderLine = nil, p.records[0].Line
	}
	position.Header = p.header
	for _, isOwn := range p.source.StoreMatches {
		position.HasOwnStore = position.HasOwnStore || isOwn
	}
	return p, nil
}

// listJournalReceipts returns the receipts of the whole window.
func (i *Import) listJournalReceipts(p *parsedWindow, now time.Time) (receipts []JournalReceipt) {
	isTentative := map[int]bool{}
	for _, line := range p.source.TentativeLines {
		isTentative[line] = true
	}
	addReceipt := func(added JournalReceipt, lines []int) {
		for _, line := range lines {
			added.records = append(added.records, p.findRecord(line))
			added.isTentative = added.isTentative || isTentative[line]
		}
		// A watcher keeps the fingerprint by which it recognizes the repeat for only a few days longer.
		added.isTentative = added.isTentative && added.Time.After(now.AddDate(0, 0, -3*i.Catalog.CorrectionWindowDays))
		slices.SortFunc(added.records, func(a, b journalRecord) int { return a.start - b.start })
		added.Lane = cmp.Or(added.records[0].Lane, receiptid.ParseID(added.ID).Lane)
		receipts = append(receipts, added)
	}
	for _, e := range slices.Concat(i.entries, i.conflictingLines, i.emptyEntries) {
		added := JournalReceipt{ID: e.ID, Time: e.Time, Totals: e.ListTotals(), OriginalIDs: e.OriginalIDs}
		for _, part := range e.Parts {
			added.Lines = append(added.Lines, part.Encoded)
			if part.Kind == mapping.KindVoid && e.Source.HasCalendarDates {
				added.HalvableIDs = append(added.HalvableIDs, part.OriginalID)
			}
		}
		if e.IsReceipt() {
			added.Number = receiptid.ParseID(e.ID).Number
			added.IsPredecessor, added.categoryHash = e.IsPredecessor, i.Index.GetCategoryHash()
		}
		addReceipt(added, e.FileLines)
	}
	listDays := i.newDayLister(i.GetBusinessDay(now))
	for _, r := range i.rejections {
		added := JournalReceipt{ID: r.ID, Time: cmp.Or(r.Time, now), RejectionCode: r.Code, IsUndated: r.Time.IsZero()}
		days, cause := listDays(&r), r.ReportID
		record := p.findRecord(r.Lines[0])
		if text := p.text[record.start:record.end]; added.IsUndated {
			// The totals of its own day show that it is missing, and those of its original's day do not.
			if !r.LacksOriginal && r.OriginalIDs == nil || len(days) == 0 || bytes.IndexByte(text, 0) >= 0 {
				addReceipt(added, r.Lines)
				continue
			}
			// A copy of the file has the same text and neighbors, under any name and on any day.
			added.Time, cause = getDayStart(i.Settings, slices.Min(days)), string(bytes.TrimSpace(text))
		} else if r.ID == "" { // Its report id depends on its line in the window.
			cause = r.Time.UTC().String()
		}
		if r.LacksOriginal && len(days) > 0 {
			added.RefundTimes = []time.Time{getDayStart(i.Settings, slices.Min(days)), getDayStart(i.Settings, slices.Max(days))}
		}
		for _, day := range slices.Compact(slices.Sorted(slices.Values(days))) {
			added.Lines = append(added.Lines, EncodeGapLine(cause, "", getDayStart(i.Settings, day)))
		}
		for _, originalID := range r.OriginalIDs {
			line := EncodeGapLine(cause, originalID, added.Time)
			if !p.source.HasSentIDs {
				line = MarkDerivedID(line)
			}
			added.Lines = append(added.Lines, line)
		}
		addReceipt(added, r.Lines)
	}
	return receipts
}

// advancePosition moves j.Next to the end of p, and removes the receipts that an earlier read has returned for saving.
func (j *Journal) advancePosition(p *parsedWindow, stepBytes int64) error {
	previous, next := j.Next, &j.Next
	_, _ = p.prefixHash.Write(p.text[p.newIndex:p.end]) // It never fails.
	next.End, next.Hash = previous.End+int64(p.end-p.newIndex), p.prefixHash.Sum64()
	contextStart := p.findContextStart(next.End, stepBytes/contextRatio)
	next.HasSeconds = next.HasSeconds || slices.ContainsFunc(j.Receipts, func(r JournalReceipt) bool {
		return r.RejectionCode == "" && !mapping.IsWholeMinute(r.Time)
	})
	next.Evidence = p.listEvidence(j.Receipts, previous)
	isLinked := map[string]bool{} // A void turns an earlier Voided transaction of POSLog into a finished one.
	for _, r := range j.Receipts {
		for index := 0; index < len(r.OriginalIDs) && next.Format == "poslog"; index++ {
			isLinked[r.OriginalIDs[index]] = isLinked[r.OriginalIDs[index]] || p.isNewOrKept(r, previous.Unsaved)
		}
	}
	j.Receipts = slices.DeleteFunc(j.Receipts,
		func(r JournalReceipt) bool { return !p.isNewOrKept(r, previous.Unsaved) && !isLinked[r.ID] })
	var unsaved []ByteRange
	findLine := p.newLineFinder()
	for _, r := range sortByPosition(j.Receipts) {
		first := r.records[0]
		r.IsLinked = isLinked[r.ID]
		r.FileLine, r.LacksSeconds = findLine(first.start), !next.HasSeconds
		// Later rows can prove what a rejected receipt has left ambiguous, such as the decimal separator.
		mayBecomeValid := r.RejectionCode != "" && r.ID != "" && p.getRange(first.start, first.end)[0] >= contextStart
		for index := 0; index < len(r.records) && (r.MayGrow || r.isTentative || mayBecomeValid); index++ {
			unsaved = append(unsaved, p.getRange(r.records[index].start, r.records[index].end))
		}
	}
	next.Unsaved = mergeRanges(unsaved)
	next.Context = p.addHeaders(mergeRanges(next.Unsaved, next.Evidence, []ByteRange{{contextStart, next.End}}))
	byteCount := int64(0)
	for _, kept := range next.Context {
		byteCount += kept[1] - kept[0]
	}
	if byteCount > 2*stepBytes {
		return fmt.Errorf("the rows of unfinished receipts exceed %d bytes, since a lane's receipts are interleaved; "+
			"map columns.lane, or import the file", 2*stepBytes)
	}
	return nil
}
