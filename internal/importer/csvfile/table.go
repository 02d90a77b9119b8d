package csvfile

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/text/runes"
	"golang.org/x/text/transform"

	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
)

const (
	// maxTitleLineCount bounds the lines above the header.
	maxTitleLineCount = 100
	delimiters        = ",;\t|"
)

var clockTimePattern = regexp.MustCompile(`\d:\d|\d\.\d\d\.\d\d\b`)

var errNoHeader = fmt.Errorf("no header in the first %d lines", maxTitleLineCount)

// RowError reports a row that the reader cannot pass.
type RowError struct {
	Line int
	error
}

// table reads the rows of a CSV file below its header.
type table struct {
	limiter *receipt.RecordLimiter
	reader  *csv.Reader
	header  []string
	// indexes holds the index of each column in a row, or -1.
	indexes    [mapping.ColumnCount]int
	headerLine int
	zoneSource zoneSource
	// section counts the further headers so far.
	section int
	// headerError is set from a header that lacks mapped columns until the next whole one.
	headerError error

	// row, fields and line describe the current row. A field is trimmed, and empty if the row lacks it.
	row    []string
	fields [mapping.ColumnCount]string
	line   int
}

// openTable finds the first line that, with one of the delimiters, has every name in names.
func openTable(input io.Reader, names *mapping.ColumnNames) (*table, error) {
	t := &table{limiter: &receipt.RecordLimiter{Reader: input}}
	buffered := bufio.NewReader(t.limiter)
	prefix, _ := buffered.Peek(buffered.Size())
	prefix, _, _ = bytes.Cut(prefix, []byte("\n"))
	if bytes.Contains(bytes.TrimSpace(prefix), []byte("\r")) {
		// Excel's "CSV (Macintosh)" ends lines with a bare carriage return.
		buffered = bufio.NewReader(transform.NewReader(buffered, runes.Map(replaceCarriageReturn)))
	}
	var missingNames []string
	var skippedRowError error
	var titles []string
	for t.headerLine = 1; t.headerLine <= maxTitleLineCount; t.headerLine++ {
		line, err := buffered.ReadString('\n')
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		for _, delimiter := range delimiters {
			header, _ := newCSVReader(strings.NewReader(line), delimiter).Read() // A title need not be valid CSV.
			missing, err := t.setHeader(header, names)
			if len(missing) == 0 {
				t.reader = newCSVReader(buffered, delimiter)
				return t, cmp.Or(err, skippedRowError, t.checkTitles(titles))
			}
			skippedRowError = cmp.Or(skippedRowError, t.checkRowHasHeader(header))
			t.noteIncompleteHeader(t.headerLine, names, missing)
			if missingNames == nil || len(missing) < len(missingNames) {
				missingNames = missing
			}
		}
		titles = append(titles, line)
	}
	var keys []string
	for c, name := range names {
		if slices.Contains(missingNames, name) {
			keys = append(keys, "columns."+mapping.ColumnKeys[c])
		}
	}
	return nil, fmt.Errorf("%w has the mapping's columns %q; correct %s in the mapping, "+
		"or, if the export has no such column, remove that key and its entries in first_row_columns and rules",
		errNoHeader, missingNames, strings.Join(keys, ", "))
}

// checkTitles fails if one of the lines above the header has a time, a receipt and a number in their columns.
func (t *table) checkTitles(lines []string) error {
	for lineIndex, line := range lines {
		row, _ := newCSVReader(strings.NewReader(line), t.reader.Comma).Read() // A title need not be valid CSV.
		getField := func(c mapping.Column) string {
			if index := t.indexes[c]; index >= 0 && index < len(row) {
				return strings.TrimSpace(row[index])
			}
			return ""
		}
		hasNumber := slices.ContainsFunc(mapping.NumberColumns, func(c mapping.Column) bool {
			return strings.ContainsAny(getField(c), "0123456789")
		})
		if hasNumber && getField(mapping.ColumnReceipt) != "" && clockTimePattern.MatchString(getField(mapping.ColumnTime)) {
			return fmt.Errorf("line %d is a row of a receipt above the first header, in line %d; copy the header to the "+
				"start of the file", lineIndex+1, t.headerLine)
		}
	}
	return nil
}

func replaceCarriageReturn(character rune) rune {
	if character == '\r' {
		return '\n'
	}
	return character
}

func newCSVReader(input io.Reader, delimiter rune) *csv.Reader {
	reader := csv.NewReader(input)
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = delimiter, -1, true
	// LazyQuotes admits an inch mark in an item's name.
	reader.LazyQuotes, reader.TrimLeadingSpace = true, delimiter != '\t'
	return reader
}

// setHeader makes row the header, unless it lacks some of names.
func (t *table) setHeader(row []string, names *mapping.ColumnNames) (missingNames []string, err error) {
	header := make([]string, len(row))
	for index, heading := range row {
		// A header inside concatenated files keeps its byte order mark, which also hides its quotes from the parser.
		header[index] = mapping.NormalizeName(strings.Trim(heading, "\ufeff\""))
	}
	var indexes [mapping.ColumnCount]int
	for c, name := range names {
		indexes[c] = -1
		if name == "" {
			continue
		}
		indexes[c] = slices.Index(header, mapping.NormalizeName(name))
		if indexes[c] < 0 && name == mapping.DefaultRefundedName {
			continue
		}
		if indexes[c] < 0 {
			missingNames = append(missingNames, name)
		} else if slices.Contains(header[indexes[c]+1:], mapping.NormalizeName(name)) {
			err = fmt.Errorf("the header has column %q twice; rename one", name)
		}
	}
	if missingNames == nil {
		t.header, t.indexes, t.headerError = header, indexes, nil
		t.zoneSource = findZoneSource(header, indexes[mapping.ColumnTime])
	}
	return missingNames, err
}

// readRow advances to the next row that is not empty. A further header starts another export, whose columns may be
// in another order. It returns io.EOF at the end.
func (t *table) readRow(names *mapping.ColumnNames) (isHeader bool, err error) {
	for isEmpty := true; isEmpty; isEmpty = !slices.ContainsFunc(t.row, isFilled) {
		t.limiter.Reset()
		t.row, err = t.reader.Read()
		if err != nil {
			return false, fmt.Errorf("after line %d: %w", t.line, err)
		}
	}
	line, _ := t.reader.FieldPos(0)
	t.line = t.headerLine + line
	if slices.ContainsFunc(t.row, t.containsRows) {
		return false, &RowError{t.line, fmt.Errorf("line %d: a quoted field contains whole rows; close its quote", t.line)}
	}
	if len(t.row) > len(t.header) && strings.Contains(strings.TrimSpace(strings.Join(t.row, "")), "\r") {
		return false, &RowError{t.line, fmt.Errorf("line %d holds several rows that end with a carriage return; "+
			"give that export as its own file", t.line)}
	}
	if delimiter, isUnsplit := t.findUnsplitDelimiter(); isUnsplit {
		return false, &RowError{t.line, fmt.Errorf("line %d is a whole row with the delimiter %q that the header's "+
			"delimiter %q does not split; import the file as the till exported it, and join only files with one delimiter",
			t.line, delimiter, t.reader.Comma)}
	}
	for c, index := range &t.indexes {
		if index < 0 || index >= len(t.row) {
			t.fields[c] = ""
		} else {
			t.fields[c] = strings.TrimSpace(t.row[index])
		}
	}
	if err := t.checkRowHasHeader(t.row); err != nil {
		return false, err
	}
	if t.hasTime() || strings.ContainsAny(t.fields[mapping.ColumnQuantity], "0123456789") {
		return false, nil
	}
	missingNames, err := t.setHeader(t.row, names)
	if missingNames != nil {
		t.noteIncompleteHeader(t.line, names, missingNames)
		return false, nil
	}
	t.section++
	return true, err
}

// noteIncompleteHeader sets headerError if the row at line has most of names, with that of the receipt or the time.
func (t *table) noteIncompleteHeader(line int, names *mapping.ColumnNames, missingNames []string) {
	foundCount := 0
	for _, name := range names {
		if name != "" && !slices.Contains(missingNames, name) {
			foundCount++
		}
	}
	if foundCount > len(missingNames) &&
		(!slices.Contains(missingNames, names[mapping.ColumnReceipt]) ||
			!slices.Contains(missingNames, names[mapping.ColumnTime])) {
		t.headerError = fmt.Errorf("line %d is a header without the columns %q; correct it, "+
			"or import that export as its own file with its own mapping", line, missingNames)
	}
}

// checkRowHasHeader returns headerError if row can be a line item, whose columns are then unknown. Titles and a header
// of two lines pass.
func (t *table) checkRowHasHeader(row []string) error {
	const requiredColumnCount = 5
	if t.headerError == nil || len(row) < requiredColumnCount || !slices.ContainsFunc(row, clockTimePattern.MatchString) {
		return nil
	}
	return t.headerError
}

func (t *table) hasTime() bool {
	text := t.fields[mapping.ColumnTime]
	if strings.Contains(text, ":") || text == "" {
		return text != ""
	}
	// Only beside a date column is 09.10.11 a time of day.
	if t.indexes[mapping.ColumnDate] >= 0 || t.indexes[mapping.ColumnBusinessDate] >= 0 {
		text = "1970-01-01 " + text
	}
	return mapping.NormalizeTimeOfDay(text) != text
}

// containsRows detects the effect of an unclosed quote, which LazyQuotes does not report.
func (t *table) containsRows(field string) bool {
	delimiterCount := len(t.header) - 1
	return len(field) > delimiterCount && strings.Contains(field, "\n") &&
		strings.Count(field, string(t.reader.Comma)) >= delimiterCount
}

// findUnsplitDelimiter detects a row of an export with another delimiter, and one that a spreadsheet has loaded into
// one cell and saved in quotes. Either would pass for a note or for another store's row. A note's own punctuation
// precedes a space, and counts only on a line with a time and the header's number of fields.
func (t *table) findUnsplitDelimiter() (rune, bool) {
	if len(t.row) >= len(t.header) && slices.ContainsFunc(t.row[1:], isFilled) {
		return 0, false
	}
	for _, delimiter := range delimiters {
		count, spacedCount := 0, 0
		for _, field := range t.row {
			count += strings.Count(field, string(delimiter))
			spacedCount += strings.Count(field, string(delimiter)+" ")
		}
		if count-spacedCount >= len(t.header)-1 ||
			count == len(t.header)-1 && clockTimePattern.MatchString(t.row[0]) {
			return delimiter, true
		}
	}
	return 0, false
}

func isFilled(field string) bool {
	return strings.TrimSpace(field) != "" && field != receipt.DOSEndOfFile
}

func hashFields(fields []string) (hash uint64) {
	for index, field := range fields {
		if field != "" {
			hash = xxh3.HashStringSeed(field, hash+uint64(index))
		}
	}
	return hash
}

// checkWidth detects a row whose fields may have shifted. Some programs end every row with further delimiters, so
// empty fields may exceed the header up to the width that getMinWidth returns for the row's section.
func (t *table) checkWidth(getMinWidth func(section int) int) error {
	if len(t.row) > len(t.header) &&
		(slices.ContainsFunc(t.row[len(t.header):], isFilled) || len(t.row) > getMinWidth(t.section)) {
		return fmt.Errorf("the row has %d fields and the header %d; quote a value that contains %q, "+
			"or remove the delimiters at its end if they are surplus",
			len(t.row), len(t.header), t.reader.Comma)
	}
	return nil
}

// hasFinalLineBreak is valid once readRow has returned io.EOF.
func (t *table) hasFinalLineBreak() bool {
	return t.limiter.LastByte == '\n' || t.limiter.LastByte == '\r'
}
