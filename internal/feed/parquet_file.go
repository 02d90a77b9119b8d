package feed

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/storesum/storesum/internal/aggregator/export"
	"github.com/storesum/storesum/internal/cell"
)

// These numbers of rows bound the memory of a file that is being written.
const valueBatchSize, rowGroupSize = 1 << 10, 1 << 17

var parquetTypes = map[columnType]parquet.Node{
	typeBoolean:   parquet.Leaf(parquet.BooleanType),
	typeInteger:   parquet.Encoded(parquet.Leaf(parquet.Int32Type), &parquet.DeltaBinaryPacked),
	typeBigint:    parquet.Encoded(parquet.Leaf(parquet.Int64Type), &parquet.DeltaBinaryPacked),
	typeText:      parquet.Encoded(parquet.String(), &parquet.RLEDictionary),
	typeDate:      parquet.Date(),
	typeLocalTime: parquet.Encoded(parquet.TimestampAdjusted(parquet.Microsecond, false), &parquet.RLEDictionary),
	typeUTCTime:   parquet.Encoded(parquet.TimestampAdjusted(parquet.Microsecond, true), &parquet.RLEDictionary),
}

// parquetFile writes one table's rows to a new file. close returns the first failure.
type parquetFile struct {
	rows                  rowWriter
	file                  *os.File
	writer                *parquet.GenericWriter[any]
	columns               [][]parquet.Value
	columnIndex, rowCount int
	err                   error
}

func createParquetFile(path string, t *table) (*parquetFile, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	var root export.OrderedGroup
	for _, c := range t.columns {
		root.AddNullableField(c.name, parquetTypes[c.valueType])
	}
	f := &parquetFile{file: file, columns: make([][]parquet.Value, len(t.columns))}
	f.writer = parquet.NewGenericWriter[any](file, parquet.NewSchema(t.name, root), parquet.Compression(&parquet.Snappy))
	f.rows.valueEncoder = f
	return f, nil
}

func (f *parquetFile) addNull()               { f.addValue(parquet.NullValue()) }
func (f *parquetFile) addBoolean(value bool)  { f.addValue(parquet.BooleanValue(value)) }
func (f *parquetFile) addInteger(value int32) { f.addValue(parquet.Int32Value(value)) }
func (f *parquetFile) addBigint(value int64)  { f.addValue(parquet.Int64Value(value)) }
func (f *parquetFile) addText(text string)    { f.addValue(parquet.ByteArrayValue([]byte(text))) }
func (f *parquetFile) addDate(day cell.Day)   { f.addInteger(int32(day)) }
func (f *parquetFile) addTime(t time.Time)    { f.addBigint(t.UnixMicro()) }

func (f *parquetFile) addValue(value parquet.Value) {
	if !value.IsNull() {
		value = value.Level(0, 1, f.columnIndex)
	}
	f.columns[f.columnIndex] = append(f.columns[f.columnIndex], value)
	f.columnIndex++
	if f.columnIndex == len(f.columns) {
		f.columnIndex, f.rowCount = 0, f.rowCount+1
		if f.rowCount%valueBatchSize == 0 {
			f.flushValues()
		}
	}
}

func (f *parquetFile) flushValues() {
	for index, writer := range f.writer.ColumnWriters() {
		if f.err == nil && len(f.columns[index]) > 0 {
			_, f.err = writer.WriteRowValues(f.columns[index])
		}
		f.columns[index] = f.columns[index][:0]
	}
	if f.err == nil && f.rowCount%rowGroupSize == 0 {
		f.err = f.writer.Flush()
	}
}

// close makes the file's content durable.
func (f *parquetFile) close() error {
	f.flushValues()
	return cmp.Or(f.rows.err, f.err, f.writer.Close(), f.file.Sync(), f.file.Close())
}

// visitParquetRows calls visit with each row of a file. The row is valid during the call.
func visitParquetRows(path string, visit func(parquet.Row)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	content, err := parquet.OpenFile(file, info.Size())
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	reader := parquet.NewReader(content)
	defer reader.Close()
	var rowCount int64
	for rows := make([]parquet.Row, valueBatchSize); err == nil; {
		var count int
		count, err = reader.ReadRows(rows)
		for _, row := range rows[:count] {
			visit(row)
		}
		rowCount += int64(count)
	}
	if !errors.Is(err, io.EOF) || rowCount != content.NumRows() {
		return fmt.Errorf("%s, after %d of %d rows: %w", path, rowCount, content.NumRows(), err)
	}
	return nil
}
