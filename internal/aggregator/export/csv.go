package export

import (
	"bytes"
	"encoding/csv"
	"io"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/textstream"
)

// byteOrderMark makes Excel read a CSV file as UTF-8.
const byteOrderMark = "\uFEFF"

// writeRawCSV writes one rectangular table: the status, the rows, then the other metadata. Metadata records
// leave the dimension and measure columns empty, so the sum of a column is the sum of the rows.
func writeRawCSV(writer io.Writer, query *model.Query, result *model.Result) error {
	s := buildRawSheet(query, result, nil)
	records := [][]string{append(s.listNames(), metadataColumns...)}
	for _, entry := range listMetadata(query, result) {
		if !entry.isNumber {
			entry.value = escapeFormula(entry.value)
		}
		record := make([]string, len(s.columns), len(records[0]))
		records = append(records, append(record, entry.record, escapeFormula(entry.key), entry.value))
	}
	output := csv.NewWriter(writer)
	if err := output.WriteAll(records[:2]); err != nil {
		return err
	}
	if err := writeCSVRows(writer, s, ",row,,\n"); err != nil {
		return err
	}
	return output.WriteAll(records[2:])
}

func writeReadableCSV(writer io.Writer, s *sheet) error {
	if _, err := io.WriteString(writer, byteOrderMark); err != nil {
		return err
	}
	if err := csv.NewWriter(writer).WriteAll([][]string{s.listNames()}); err != nil {
		return err
	}
	return writeCSVRows(writer, s, "\n")
}

func writeCSVRows(writer io.Writer, s *sheet, rowEnd string) error {
	var encoded bytes.Buffer
	encoder := csv.NewWriter(&encoded)
	fields, err := convertLabels(s, func(c *column, label string, instant time.Time) string {
		switch c.valueType {
		case typeDate, typeMonth:
			return instant.Format(time.DateOnly)
		case typeLocalTime, typeUTCTime:
			return instant.Format(time.DateTime)
		}
		encoded.Reset()
		_ = encoder.WriteAll([][]string{{escapeFormula(label)}}) // A bytes.Buffer does not fail.
		return strings.TrimSuffix(encoded.String(), "\n")
	})
	if err != nil {
		return err
	}
	stream, buffer := textstream.Open(writer)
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
	return stream.Close(buffer)
}

// escapeFormula prefixes an apostrophe to text that a spreadsheet would evaluate. It also prefixes text that
// starts with an apostrophe, so that removing one leading apostrophe always restores the original.
func escapeFormula(text string) string {
	first, _ := utf8.DecodeRuneInString(text)
	if strings.ContainsRune("=+-@'＝＋－＠", first) || unicode.IsSpace(first) {
		return "'" + text
	}
	return text
}
