package export

import (
	"encoding/json"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/xuri/excelize/v2"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/textstream"
)

// byteOrderMark makes Excel read a CSV file as UTF-8.
const byteOrderMark = "\uFEFF"

// formulaPrefixes has the characters with which a formula can start. The hyphen is last, for use in a character class.
const formulaPrefixes = "=+@＝＋－＠-"

// writeRawCSV writes one rectangular table: the status, the rows, then the other metadata. Metadata records
// leave the dimension and measure columns empty, so the sum of a column is the sum of the rows.
func writeRawCSV(writer io.Writer, query *model.Query, result *model.Result) error {
	s := buildRawSheet(query, result, nil)
	fields, err := formatLabels(s)
	if err != nil {
		return err
	}
	stream, buffer := textstream.Open(writer)
	buffer = append(buffer, formatRecord(append(s.listNames(), metadataColumns...))...)
	hasRows := false
	visitMetadata(query, result, func(whole metadataEntry) {
		whole.visitParts(func(entry metadataEntry) {
			if !entry.isNumber {
				entry.value = escapeFormula(entry.value)
			}
			buffer = stream.FlushIfFull(buffer)
			for range s.columns {
				buffer = append(buffer, ',')
			}
			for _, field := range [...]string{entry.record, escapeFormula(entry.key), entry.value} {
				buffer = append(append(buffer, formatField(field)...), ',')
			}
			buffer[len(buffer)-1] = '\n'
		})
		if !hasRows {
			buffer, hasRows = appendCSVRows(buffer, stream, s, fields, ",row,,\n"), true
		}
	})
	return stream.Close(buffer)
}

// writeReadableCSV adds the store versions as the last columns, so that the file stays one table with the query's rows.
// One column is enough unless the versions fill more fields than there are rows.
func writeReadableCSV(writer io.Writer, s *sheet) error {
	name, columnNumber := "Store versions", 1
	for parts := range slices.Chunk(formatVersions(s), s.rowCount) {
		versions := column{name: name, labels: parts, codes: slices.Repeat([]uint32{model.NullCode}, s.rowCount)}
		for rowIndex := range parts {
			versions.codes[rowIndex] = uint32(rowIndex)
		}
		columnNumber++
		s.columns, name = append(s.columns, versions), fmt.Sprint("Store versions ", columnNumber)
	}
	fields, err := formatLabels(s)
	if err != nil {
		return err
	}
	stream, buffer := textstream.Open(writer)
	buffer = append(buffer, byteOrderMark+formatRecord(s.listNames())...)
	return stream.Close(appendCSVRows(buffer, stream, s, fields, "\n"))
}

// formatVersions returns the versions of s and its control as JSON objects. Each fits in a spreadsheet's cell, which
// is the smallest field limit of the usual CSV readers.
func formatVersions(s *sheet) (parts []string) {
	var part []byte
	for ; s != nil; s = s.control {
		for code, version := range s.result.IterateVersions() {
			id, _ := json.Marshal(s.result.Directory.GetStoreIDs()[code]) // A string always encodes.
			entry := fmt.Appendf(id, ":%d,", version)
			if len(part)+len(entry) >= excelize.TotalCellChars {
				parts, part = append(parts, "{"+string(part[:len(part)-1])+"}"), part[:0]
			}
			part = append(part, entry...)
		}
	}
	return append(parts, "{"+strings.TrimSuffix(string(part), ",")+"}")
}

// embeddedFormula matches what a spreadsheet evaluates if it also splits unquoted fields at semicolons and tabs.
var embeddedFormula = regexp.MustCompile(`[;\t]\s*[` + regexp.QuoteMeta(formulaPrefixes) + `]`)

// formatField returns text as one field of a record.
func formatField(text string) string {
	const quotedCharacters = ",\"\r\n"
	mayNeedQuotes := strings.ContainsAny(text, quotedCharacters+";\t") // That is much faster than the pattern.
	if mayNeedQuotes && (strings.ContainsAny(text, quotedCharacters) || embeddedFormula.MatchString(text)) {
		return `"` + strings.ReplaceAll(text, `"`, `""`) + `"`
	}
	return text
}

// formatRecord returns one line. Package csv cannot be made to quote a field.
func formatRecord(fields []string) string {
	formatted := make([]string, len(fields))
	for index, field := range fields {
		formatted[index] = formatField(field)
	}
	return strings.Join(formatted, ",") + "\n"
}

// formatLabels returns the field of each label, by column and 1 + code.
func formatLabels(s *sheet) ([][]string, error) {
	return convertLabels(s, func(c *column, label string, instant time.Time) string {
		switch c.valueType {
		case typeDate, typeMonth:
			return instant.Format(time.DateOnly)
		case typeLocalTime, typeUTCTime:
			return instant.Format(time.DateTime)
		}
		return formatField(escapeFormula(label))
	})
}

// appendCSVRows takes the fields of formatLabels.
func appendCSVRows(buffer []byte, stream *textstream.Stream, s *sheet, fields [][]string, rowEnd string) []byte {
	for rowIndex := 0; rowIndex < s.rowCount && !stream.HasFailed(); rowIndex++ {
		buffer = stream.FlushIfFull(buffer)
		for index := range s.columns {
			if c := &s.columns[index]; c.valueType != typeNumber {
				buffer = append(buffer, fields[index][c.codes[rowIndex]+1]...)
			} else if value := c.values[rowIndex]; value != model.Null {
				buffer = appendDecimal(buffer, value, c.decimals)
			}
			buffer = append(buffer, ',')
		}
		buffer = append(buffer[:len(buffer)-1], rowEnd...)
	}
	return buffer
}

// escapeFormula prefixes an apostrophe to text that a spreadsheet would evaluate. It also prefixes text that
// starts with an apostrophe, so that removing one leading apostrophe always restores the original.
func escapeFormula(text string) string {
	first, _ := utf8.DecodeRuneInString(text)
	if strings.ContainsRune(formulaPrefixes+"'", first) || unicode.IsSpace(first) {
		return "'" + text
	}
	return text
}
