package export

import (
	"archive/zip"
	"cmp"
	"errors"
	"io"
	"math"
	"os"
	"strconv"
	"strings"
	"time"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/klauspost/compress/flate"
	"github.com/xuri/excelize/v2"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/refusal"
)

const (
	// maxSheetRowCount is Excel's row limit, less the status line and the header.
	maxSheetRowCount = excelize.TotalRows - 2
	// The limits on the width of a column, in characters.
	minColumnWidth, maxColumnWidth = 20, 60
	deflateLevel                   = 3
)

var timeFormats = map[valueType]string{
	typeDate: `yyyy\-mm\-dd`, typeMonth: `yyyy\-mm`,
	typeLocalTime: `yyyy\-mm\-dd\ hh:mm`, typeUTCTime: `yyyy\-mm\-dd\ hh:mm`,
}

// worksheet is one sheet of a workbook. A string in it is stored as text, which a spreadsheet never evaluates.
type worksheet struct {
	name string
	// headers are the frozen first rows.
	headers      [][]string
	wrapsHeaders bool
	columns      []columnFormat
	rowCount     int
	// fillRow sets one value for each column, or nil for a blank cell.
	fillRow func(rowIndex int, values []any)
}

type columnFormat struct {
	width        int
	numberFormat string
}

func writeRawXLSX(writer io.Writer, query *model.Query, result *model.Result) error {
	s := buildRawSheet(query, result, map[string]valueType{model.DimensionHourOfDay: typeInteger})
	rows, err := buildRowsWorksheet(s)
	if err != nil {
		return err
	}
	statusLine := []string{"Status: " + result.Status + ". Coverage and store versions are on the Metadata sheet."}
	rows.headers = [][]string{statusLine, s.listNames()}
	return writeWorkbook(writer, rows, buildMetadataWorksheet(s))
}

func writeReadableXLSX(writer io.Writer, s *sheet) error {
	rows, err := buildRowsWorksheet(s)
	if err != nil {
		return err
	}
	rows.headers, rows.wrapsHeaders = [][]string{s.listNames()}, true
	for index, c := range s.columns {
		if c.valueType == typeNumber {
			rows.columns[index].numberFormat = strings.TrimSuffix("#,##0."+strings.Repeat("0", c.decimals), ".")
		}
	}
	return writeWorkbook(writer, rows, buildMetadataWorksheet(s))
}

func buildRowsWorksheet(s *sheet) (*worksheet, error) {
	if s.rowCount > maxSheetRowCount {
		return nil, refusal.New(refusal.TooManyRows,
			"the result has %d rows and format xlsx holds at most %d; use csv or parquet", s.rowCount, maxSheetRowCount)
	}
	cells, err := convertLabels(s, convertLabelToCell)
	rows := &worksheet{name: "Rows", rowCount: s.rowCount, fillRow: func(rowIndex int, values []any) {
		for index := range s.columns {
			switch c := &s.columns[index]; {
			case c.valueType != typeNumber:
				values[index] = cells[index][c.codes[rowIndex]+1]
			case c.values[rowIndex] == model.Null:
				values[index] = nil
			case c.decimals == 0:
				values[index] = c.values[rowIndex]
			default:
				values[index] = float64(c.values[rowIndex]) / math.Pow10(c.decimals)
			}
		}
	}}
	for _, c := range s.columns {
		width := minColumnWidth
		for _, label := range c.labels {
			// The library would truncate it with no error.
			if len(label) > excelize.TotalCellChars && len(utf16.Encode([]rune(label))) > excelize.TotalCellChars {
				return nil, refusal.New(refusal.Invalid, "column %q has a text of over %d characters, which format xlsx "+
					"cannot hold; use csv or parquet", c.name, excelize.TotalCellChars)
			}
			width = max(width, utf8.RuneCountInString(label)+2)
		}
		rows.columns = append(rows.columns, columnFormat{min(width, maxColumnWidth), timeFormats[c.valueType]})
	}
	return rows, err
}

func convertLabelToCell(c *column, label string, instant time.Time) any {
	if c.valueType == typeText || c.valueType == typeInteger {
		return convertTextToCell(label, c.valueType == typeInteger)
	}
	return instant
}

func convertTextToCell(text string, isInteger bool) any {
	switch {
	case text == "":
		return nil
	case isInteger:
		number, _ := strconv.ParseInt(text, 10, 64) // The engine has formatted it.
		return number
	}
	return text
}

func buildMetadataWorksheet(s *sheet) *worksheet {
	var entries []metadataEntry
	addEntries := func(of *sheet, prefix string) {
		visitMetadata(of.query, of.result, func(entry metadataEntry) {
			entry.record = prefix + entry.record
			entry.visitParts(func(part metadataEntry) { entries = append(entries, part) })
		})
	}
	addEntries(s, "")
	if s.control != nil {
		addEntries(s.control, "control_")
	}
	return &worksheet{
		name: "Metadata", headers: [][]string{metadataColumns}, rowCount: len(entries),
		columns: []columnFormat{{width: 28}, {width: 36}, {width: maxColumnWidth}},
		fillRow: func(rowIndex int, values []any) {
			entry := entries[rowIndex]
			values[0], values[1] = entry.record, convertTextToCell(entry.key, false)
			values[2] = convertTextToCell(entry.value, entry.isNumber)
		},
	}
}

// writeWorkbook holds at most excelize.StreamChunkSize of each sheet in memory, and the rest in a temporary file.
func writeWorkbook(writer io.Writer, sheets ...*worksheet) (err error) {
	file := excelize.NewFile()
	defer func() { err = errors.Join(err, file.Close()) }()
	if err := file.SetSheetName(file.GetSheetName(0), sheets[0].name); err != nil {
		return err
	}
	for _, w := range sheets {
		if err := w.addToWorkbook(file); err != nil {
			return err
		}
	}
	// The library passes a buffer for the whole archive. Writing to writer instead leaves that buffer empty.
	file.SetZipWriter(func(io.Writer) excelize.ZipWriter {
		archive := zip.NewWriter(writer)
		archive.RegisterCompressor(zip.Deflate, func(part io.Writer) (io.WriteCloser, error) {
			return flate.NewWriter(part, deflateLevel)
		})
		return archive
	})
	return file.Write(io.Discard)
}

func (w *worksheet) addToWorkbook(file *excelize.File) error {
	if _, err := file.NewSheet(w.name); err != nil {
		return err
	}
	stream, err := file.NewStreamWriter(w.name)
	if err != nil {
		return err
	}
	if err := errors.Join(w.formatColumns(file, stream), w.writeHeaders(file, stream)); err != nil {
		return err
	}
	values := make([]any, len(w.columns))
	sheetBytes := 0
	for rowIndex := range w.rowCount {
		w.fillRow(rowIndex, values)
		if sheetBytes < excelize.StreamChunkSize {
			sheetBytes += estimateRowBytes(values)
			if err := checkTemporaryDirectory(sheetBytes); err != nil {
				return err
			}
		}
		if err := stream.SetRow(formatRowStart(len(w.headers)+rowIndex), values); err != nil {
			return err
		}
	}
	return stream.Flush()
}

func estimateRowBytes(values []any) (byteCount int) {
	const markupBytesPerCell = 64
	for _, value := range values {
		text, _ := value.(string)
		byteCount += markupBytesPerCell + len(text)
	}
	return byteCount
}

// checkTemporaryDirectory refuses a sheet that needs a temporary file and cannot have one. The library would discard
// that error, and keep the whole sheet in memory.
func checkTemporaryDirectory(sheetBytes int) error {
	if sheetBytes < excelize.StreamChunkSize {
		return nil
	}
	file, err := os.CreateTemp("", "storesum-")
	if err != nil {
		return refusal.New(refusal.Unavailable, "an xlsx file of this size needs a temporary directory; "+
			"use csv or parquet, or have the operator set TMPDIR on this aggregator: %v", err)
	}
	return errors.Join(file.Close(), os.Remove(file.Name()))
}

func formatRowStart(rowIndex int) string { return "A" + strconv.Itoa(rowIndex+1) }

func (w *worksheet) formatColumns(file *excelize.File, stream *excelize.StreamWriter) (err error) {
	for index, c := range w.columns {
		number := index + 1
		err = cmp.Or(err, stream.SetColWidth(number, number, float64(c.width)))
		if c.numberFormat != "" {
			style, styleError := file.NewStyle(&excelize.Style{CustomNumFmt: &c.numberFormat})
			err = cmp.Or(err, styleError, stream.SetColStyle(number, number, style))
		}
	}
	return err
}

func (w *worksheet) writeHeaders(file *excelize.File, stream *excelize.StreamWriter) error {
	style, err := file.NewStyle(&excelize.Style{
		Font: &excelize.Font{Bold: true}, Alignment: &excelize.Alignment{Vertical: "top", WrapText: w.wrapsHeaders},
	})
	err = cmp.Or(err, stream.SetPanes(&excelize.Panes{
		Freeze: true, YSplit: len(w.headers), TopLeftCell: formatRowStart(len(w.headers)), ActivePane: "bottomLeft",
	}))
	for rowIndex, header := range w.headers {
		var values []any
		for _, text := range header {
			values = append(values, excelize.Cell{StyleID: style, Value: text})
		}
		err = cmp.Or(err, stream.SetRow(formatRowStart(rowIndex), values))
	}
	return err
}
