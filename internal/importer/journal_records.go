package importer

// A window is divided into records, so that a malformed one is rejected alone, and a receipt has a position.

import (
	"bytes"
	"encoding/json"
	"errors"
	"regexp"
	"slices"

	"github.com/storesum/storesum/internal/importer/csvfile"
	"github.com/storesum/storesum/internal/importer/poslog"
	"github.com/storesum/storesum/internal/importer/receipt"
)

// maxMalformedRowCount bounds how often a CSV window is parsed again without a row that the reader cannot pass.
const maxMalformedRowCount = 16

// malformedRow replaces a line of CSV. The reader rejects it, with each receipt to which it can belong.
var malformedRow = []byte(receipt.MalformedMark + "\n")

// paddingPattern matches NUL bytes that end a CSV field. If they stand for lost rows, the control totals differ.
var paddingPattern = regexp.MustCompile(`([^\x00])\x00+([,;\t|"\r\n])`)

// journalRecord is a CSV row, a JSON line or a POSLog transaction.
type journalRecord struct {
	// Row.Line is in the text that was parsed.
	receipt.Row
	// start and end are indexes of the window.
	start, end int
}

// parsedWindow is a window up to its last whole record.
type parsedWindow struct {
	*journalWindow
	source  *receipt.Source
	records []journalRecord
	// end follows the last whole record.
	end                       int
	hasPartialRecord, mayGrow bool
	header                    []byte
}

// findRecord returns the record that starts at line, or else the last one before it.
func (p *parsedWindow) findRecord(line int) journalRecord {
	next, _ := slices.BinarySearchFunc(p.records, line+1, func(r journalRecord, line int) int { return r.Line - line })
	return p.records[max(next-1, 0)]
}

// windowParser reads text in the format of a window.
type windowParser func(text []byte) (*receipt.Source, error)

// splitLines returns the lines of text with their ends. As in the CSV reader, the first line shows what ends one.
func splitLines(text []byte) (lines [][]byte) {
	firstLine, _, _ := bytes.Cut(text, []byte("\n"))
	ends := "\n"
	if bytes.Contains(bytes.TrimSpace(firstLine), []byte("\r")) {
		ends = "\r\n"
	}
	for len(text) > 0 {
		length := bytes.IndexAny(text, ends) + 1
		if length == 0 {
			length = len(text)
		}
		lines, text = append(lines, text[:length]), text[length:]
	}
	return lines
}

// listLineStarts returns the index at which each of lines starts, and then that of their end.
func listLineStarts(lines [][]byte) []int {
	starts := make([]int, len(lines)+1)
	for index, line := range lines {
		starts[index+1] = starts[index] + len(line)
	}
	return starts
}

func (p *parsedWindow) setEnd(end int) {
	p.end = max(end, p.newIndex)
	p.hasPartialRecord = len(bytes.Trim(p.text[p.end:], " \t\r\n"+receipt.DOSEndOfFile)) > 0
}

func parseJSONWindow(w *journalWindow, parse windowParser) (p *parsedWindow, err error) {
	p = &parsedWindow{journalWindow: w}
	end := bytes.LastIndexByte(w.text, '\n') + 1
	if last := bytes.TrimSpace(w.text[end:]); bytes.HasPrefix(last, []byte("{")) && json.Valid(last) {
		end = len(w.text)
	}
	p.setEnd(end)
	lines := slices.Collect(bytes.Lines(w.text[:p.end]))
	starts := listLineStarts(lines)
	for index, line := range lines {
		// The line break after a valid last line does not make that line new.
		length := len(bytes.TrimRight(line, " \t\r\n"))
		p.records = append(p.records, journalRecord{receipt.Row{Line: index + 1}, starts[index], starts[index] + length})
		line = bytes.TrimSpace(bytes.TrimPrefix(line, []byte("\ufeff")))
		// The reader refuses a JSON array and indented objects.
		isRefused := index == 0 && w.startsFile() && (bytes.HasPrefix(line, []byte("[")) || string(line) == "{")
		if len(line) >= receipt.MaxRecordBytes-len("\ufeff\r\n") {
			lines[index] = []byte(receipt.MalformedMark + "{\n")
		} else if len(line) > 0 && !isRefused && !json.Valid(line) {
			lines[index] = slices.Concat([]byte(receipt.MalformedMark), line, []byte("\n"))
		}
	}
	p.source, err = parse(bytes.Join(lines, nil))
	return p, err
}

func parseCSVWindow(w *journalWindow, state JournalState, parse windowParser) (p *parsedWindow, err error) {
	p = &parsedWindow{journalWindow: w, mayGrow: state == JournalGrowing}
	if !p.mayGrow {
		p.setEnd(len(bytes.TrimRight(w.text, receipt.DOSEndOfFile)))
	} else {
		p.setEnd(bytes.LastIndexAny(w.text, "\r\n") + 1)
	}
	lines := splitLines(w.text[:p.end])
	starts := listLineStarts(lines)
	for index, line := range lines {
		if csvfile.HasZeroedRows(line) && csvfile.HasZeroedRows(paddingPattern.ReplaceAll(line, []byte("$1$2"))) {
			lines[index] = malformedRow
		}
	}
	for malformedCount := 0; ; malformedCount++ {
		p.source, err = parse(bytes.Join(lines, nil))
		malformed, isMalformed := errors.AsType[*csvfile.RowError](err)
		if !isMalformed || malformedCount == maxMalformedRowCount || malformed.Line > len(lines) {
			break
		}
		isCut := malformed.Line == len(lines) && !bytes.ContainsAny(lines[malformed.Line-1], "\r\n")
		if isCut && state == JournalIdle {
			return parseCSVWindow(w, JournalGrowing, parse)
		}
		lines[malformed.Line-1], p.hasPartialRecord = malformedRow, p.hasPartialRecord || isCut
	}
	if err != nil {
		return p, err
	}
	for index, row := range p.source.Rows {
		record := journalRecord{row, starts[row.Line-1], p.end}
		if index+1 < len(p.source.Rows) {
			record.end = starts[p.source.Rows[index+1].Line-1]
		}
		if row.IsHeader {
			record.end = starts[row.Line]
			p.header = bytes.Clone(w.text[record.start:record.end])
		}
		p.records = append(p.records, record)
	}
	for index := range p.source.Rejections {
		r := &p.source.Rejections[index]
		if line := r.Lines[0]; bytes.Equal(lines[line-1], malformedRow) {
			var row receipt.Entry
			row.AddLink(csvfile.EstimateMalformedLink(p.source.Mapping, string(w.text[starts[line-1]:starts[line]]),
				string(p.header)))
			r.LacksOriginal = row.LacksOriginal
		}
	}
	return p, nil
}

// parseCSVAfterTruncation uses the inherited header, unless the new content has its own no later than the old one had.
// Rows above a later header would pass for titles.
func parseCSVAfterTruncation(
	w *journalWindow, position JournalPosition, state JournalState, parse windowParser,
) (p *parsedWindow, inherits bool, err error) {
	if w.startsFile() {
		p, err = parseCSVWindow(w, state, parse)
		if err == nil && (len(p.records) == 0 || p.records[0].Line <= position.HeaderLine) {
			return p, false, nil
		}
	}
	extended, extendedError := parseCSVWindow(w.prependHeader(position.InheritedHeader), state, parse)
	if extendedError != nil && p != nil {
		return p, false, err
	}
	return extended, true, extendedError
}

func parsePOSLogWindow(w *journalWindow, declaration []byte, parse windowParser) (p *parsedWindow, err error) {
	p = &parsedWindow{journalWindow: w, header: declaration}
	if start := bytes.TrimSpace(w.text); w.startsFile() && bytes.HasPrefix(start, []byte("<?xml")) {
		p.header = bytes.ReplaceAll(start[:bytes.IndexByte(start, '>')+1], []byte("\n"), []byte(" "))
	}
	elements, hasPartialRecord, err := poslog.SplitJournal(w.text, w.startsFile())
	if err != nil {
		return p, err
	}
	text, line := slices.Concat(p.header, []byte("<POSLog>")), 2
	for _, element := range elements {
		p.records = append(p.records, journalRecord{receipt.Row{Line: line}, element.Start, element.End})
		text = append(append(text, '\n'), element.Text...)
		line, p.end = line+bytes.Count(element.Text, []byte("\n"))+1, element.End
	}
	// The end tags after the last transaction are not read, since a till can overwrite them with its next one.
	p.end, p.hasPartialRecord = max(p.end, w.newIndex), hasPartialRecord
	p.source, err = parse(append(text, "</POSLog>"...))
	return p, err
}

// findContextStart returns the offset of the first record in the last contextBytes before end that needs no earlier
// one. The last record is always context, since the next can continue it.
func (p *parsedWindow) findContextStart(end, contextBytes int64) int64 {
	segment := p.segments[len(p.segments)-1]
	if segment.offset == 0 && end <= contextBytes {
		return 0
	}
	start, isIndependent := end, false
	for _, record := range slices.Backward(p.records) {
		offset := p.getRange(record.start, record.end)[0]
		isTooEarly := offset < end-contextBytes && (isIndependent || offset < end-2*contextBytes)
		if record.start < segment.index || isTooEarly && start < end {
			break
		}
		if !record.MayContinue || !isIndependent {
			start, isIndependent = offset, !record.MayContinue
		}
	}
	return start
}

// listEvidence returns the rows of those of receipts that prove a convention. One that is only in the last bytes of
// the context can lack its first rows, and proves nothing.
func (p *parsedWindow) listEvidence(receipts []JournalReceipt, previous JournalPosition) (ranges []ByteRange) {
	for _, r := range receipts {
		isProof := r.RejectionCode == "" && slices.ContainsFunc(r.records, func(record journalRecord) bool {
			return slices.Contains(p.source.EvidenceLines, record.Line)
		})
		if isProof && (p.isNewOrKept(r, previous.Unsaved) || p.isNewOrKept(r, previous.Evidence)) {
			for _, record := range r.records {
				ranges = append(ranges, p.getRange(record.start, record.end))
			}
		}
	}
	return mergeRanges(ranges)
}

// isNewOrKept reports whether a record of r follows the position of the window, or is in kept.
func (p *parsedWindow) isNewOrKept(r JournalReceipt, kept []ByteRange) bool {
	return slices.ContainsFunc(r.records, func(record journalRecord) bool {
		return record.end > p.newIndex || containsOffset(kept, p.getRange(record.start, record.end)[0])
	})
}

// addHeaders returns ranges with the CSV header of each of their rows, and the last header.
func (p *parsedWindow) addHeaders(ranges []ByteRange) []ByteRange {
	var headers []ByteRange
	var header ByteRange
	for index, record := range p.records {
		if record.IsHeader {
			header = p.getRange(record.start, record.end)
		}
		isNeeded := index == len(p.records)-1 || containsOffset(ranges, p.getRange(record.start, record.end)[0])
		if isNeeded && header != (ByteRange{}) {
			headers, header = append(headers, header), ByteRange{}
		}
	}
	return mergeRanges(ranges, headers)
}
