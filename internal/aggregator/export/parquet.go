package export

import (
	"io"
	"math"
	"strconv"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/jsonreply"
	"github.com/storesum/storesum/internal/cell"
)

const (
	// rowGroupSize bounds the rows whose pages the writer holds in memory.
	rowGroupSize = 1 << 17
	// valueBatchSize is the number of values that one call passes to a column's writer.
	valueBatchSize = 1 << 10
	// presentLevel is the definition level of a non-null value in a flat schema of optional columns. A null has 0.
	presentLevel = 1
)

func writeRawParquet(writer io.Writer, query *model.Query, result *model.Result) error {
	return writeParquet(writer, buildRawSheet(query, result, map[string]valueType{
		model.DimensionDay: typeDate, model.DimensionWeek: typeDate,
		model.DimensionHourOfDay: typeInteger, model.DimensionUTCHour: typeUTCTime,
	}))
}

// writeParquet writes the rows with typed, nullable columns. The key-value metadata has storesum.status,
// storesum.query, and storesum.summary: the JSON response without status and rows.
func writeParquet(writer io.Writer, s *sheet) error {
	labels, err := convertLabels(s, convertLabelToParquet)
	if err != nil {
		return err
	}
	file := parquet.NewWriter(writer, buildParquetSchema(s), parquet.Compression(&parquet.Snappy),
		parquet.DataPageVersion(1), // More readers know it than version 2.
		parquet.KeyValueMetadata("storesum.status", s.result.Status))
	addMetadata := func(prefix string, source *sheet) {
		file.SetKeyValueMetadata(prefix+"query", formatQuery(source.query))
		summary := jsonreply.AppendSummary([]byte("{"), source.query, source.result)
		file.SetKeyValueMetadata(prefix+"summary", string(summary)+"}")
	}
	addMetadata("storesum.", s)
	if s.control != nil {
		addMetadata("storesum.control_", s.control)
	}
	values := make([]parquet.Value, 0, valueBatchSize)
	for start := 0; start < s.rowCount; start += valueBatchSize {
		end := min(start+valueBatchSize, s.rowCount)
		for index, columnWriter := range file.ColumnWriters() {
			values = values[:0]
			for rowIndex := start; rowIndex < end; rowIndex++ {
				values = append(values, s.columns[index].getParquetValue(rowIndex, labels[index]))
			}
			if _, err := columnWriter.WriteRowValues(values); err != nil {
				return err
			}
		}
		if end%rowGroupSize == 0 {
			if err := file.Flush(); err != nil {
				return err
			}
		}
	}
	return file.Close()
}

// OrderedGroup keeps the order of its fields, which parquet.Group sorts by name.
type OrderedGroup struct {
	parquet.Group
	fields []parquet.Field
}

// Fields implements parquet.Node.
func (g OrderedGroup) Fields() []parquet.Field { return g.fields }

// AddNullableField appends a field.
func (g *OrderedGroup) AddNullableField(name string, node parquet.Node) {
	g.fields = append(g.fields, parquet.Group{name: parquet.Optional(node)}.Fields()...)
}

func buildParquetSchema(s *sheet) *parquet.Schema {
	var root OrderedGroup
	for index := range s.columns {
		c := &s.columns[index]
		node := parquet.Encoded(c.getParquetType(), &parquet.Plain)
		if c.valueType != typeNumber {
			node = parquet.Encoded(node, &parquet.RLEDictionary)
		}
		root.AddNullableField(c.name, node)
	}
	return parquet.NewSchema("storesum", root)
}

func (c *column) getParquetType() parquet.Node {
	switch c.valueType {
	case typeText:
		return parquet.String()
	case typeInteger:
		return parquet.Leaf(parquet.Int32Type)
	case typeDate, typeMonth:
		return parquet.Date()
	case typeLocalTime, typeUTCTime:
		return parquet.TimestampAdjusted(parquet.Millisecond, c.valueType == typeUTCTime)
	}
	if c.decimals > 0 { // pandas reads a DECIMAL as objects, which it cannot rank or plot.
		return parquet.Leaf(parquet.DoubleType)
	}
	return parquet.Leaf(parquet.Int64Type)
}

// getParquetValue returns the value of a row. labels is the column's element of convertLabels.
func (c *column) getParquetValue(rowIndex int, labels []parquet.Value) parquet.Value {
	switch {
	case c.valueType != typeNumber:
		return labels[c.codes[rowIndex]+1]
	case c.values[rowIndex] == model.Null:
		return parquet.NullValue()
	case c.decimals > 0:
		return markPresent(parquet.DoubleValue(float64(c.values[rowIndex]) / math.Pow10(c.decimals)))
	}
	return markPresent(parquet.Int64Value(c.values[rowIndex]))
}

func convertLabelToParquet(c *column, label string, instant time.Time) parquet.Value {
	switch c.valueType {
	case typeInteger:
		number, _ := strconv.Atoi(label) // The engine has formatted it.
		return markPresent(parquet.Int32Value(int32(number)))
	case typeDate, typeMonth:
		return markPresent(parquet.Int32Value(int32(cell.GetDay(instant))))
	case typeLocalTime, typeUTCTime:
		return markPresent(parquet.Int64Value(instant.UnixMilli()))
	}
	return markPresent(parquet.ByteArrayValue([]byte(label)))
}

// markPresent sets the definition level. The column index is 0, which a ColumnWriter ignores.
func markPresent(value parquet.Value) parquet.Value { return value.Level(0, presentLevel, 0) }
