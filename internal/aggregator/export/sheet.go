package export

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/storesum/storesum/client/model"
)

// sheet is a typed table, which a layout builds and a format writes.
type sheet struct {
	// hasUnknownReturns is set if a row's returns are empty in place of an unproven 0.
	hasUnknownReturns bool

	query    *model.Query
	result   *model.Result
	columns  []column
	rowCount int
	// control has the query and the result of a lift's control stores, for the metadata.
	control *sheet
}

type valueType int

const (
	typeText valueType = iota
	typeInteger
	typeDate
	typeMonth
	typeLocalTime
	typeUTCTime
	typeNumber
)

// timeLayouts holds the layout of the labels of each type that is a time.
var timeLayouts = map[valueType]string{
	typeDate: time.DateOnly, typeMonth: "2006-01", typeLocalTime: "2006-01-02T15", typeUTCTime: time.RFC3339,
}

type column struct {
	name      string
	valueType valueType
	// A column of typeNumber has values, each model.Null or a count of 10^-decimals.
	values   []int64
	decimals int
	// Any other has codes, each model.NullCode or an index into labels.
	codes  []uint32
	labels []string
}

// buildRawSheet returns the result's own columns. A dimension that dimensionTypes lacks is text.
func buildRawSheet(query *model.Query, result *model.Result, dimensionTypes map[string]valueType) *sheet {
	s := &sheet{query: query, result: result, rowCount: result.RowCount}
	for _, dimension := range result.Dimensions {
		if len(dimension.Labels) > result.RowCount {
			dimension = dimension.Compact()
		}
		s.columns = append(s.columns, column{
			name: dimension.Name, valueType: dimensionTypes[dimension.Name], codes: dimension.Codes, labels: dimension.Labels,
		})
	}
	for _, measure := range result.Measures {
		s.columns = append(s.columns, column{name: measure.Name, valueType: typeNumber, values: measure.Values})
	}
	return s
}

func (s *sheet) listNames() (names []string) {
	for _, c := range s.columns {
		names = append(names, c.name)
	}
	return names
}

// convertLabels converts each label once, with its instant if it is a time. The result is indexed by column and by
// code+1, so that model.NullCode wraps to the zero Value at index 0.
func convertLabels[Value any](s *sheet, convert func(*column, string, time.Time) Value) (_ [][]Value, err error) {
	converted := make([][]Value, len(s.columns))
	for index := range s.columns {
		c := &s.columns[index]
		layout, isTime := timeLayouts[c.valueType]
		converted[index] = make([]Value, len(c.labels)+1)
		for code, label := range c.labels {
			var instant time.Time
			if isTime {
				instant, err = time.Parse(layout, label)
			}
			if err != nil {
				return nil, fmt.Errorf("convert %s label %q: %w", c.name, label, err)
			}
			converted[index][code+1] = convert(c, label, instant)
		}
	}
	return converted, nil
}

// appendDecimal appends value divided by 10^decimals, exactly.
func appendDecimal(buffer []byte, value int64, decimals int) []byte {
	digitsStart := len(buffer)
	buffer = strconv.AppendInt(buffer, value, 10)
	if decimals == 0 {
		return buffer
	}
	if value < 0 {
		digitsStart++
	}
	for len(buffer)-digitsStart <= decimals {
		buffer = slices.Insert(buffer, digitsStart, '0')
	}
	return slices.Insert(buffer, len(buffer)-decimals, '.')
}
