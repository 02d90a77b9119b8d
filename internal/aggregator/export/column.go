package export

import "github.com/storesum/storesum/client/model"

// Column describes a measure column for people, as the readable layout does.
type Column struct {
	Header string
	// Statistic is the part of the name after the measure, such as "_change_bp", without a bound or "_2".
	Statistic string
	// IsRatio is set for a measure such as the average basket.
	IsRatio  bool
	decimals int
}

// DescribeColumn describes the column of query with name.
func DescribeColumn(name string, query *model.Query, currencyDecimals int) Column {
	parsed := parseMeasureName(name)
	return Column{parsed.formatHeader(query), parsed.statistic, parsed.isRatio(), parsed.getDecimals(currencyDecimals)}
}

// FormatValue returns an amount in currency units, and basis points in percent.
func (c Column) FormatValue(value int64) string { return string(appendDecimal(nil, value, c.decimals)) }
