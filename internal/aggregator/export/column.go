package export

import (
	"slices"

	"github.com/storesum/storesum/client/model"
)

// Column describes a measure column for people, as the readable layout does.
type Column struct {
	Header string
	// Statistic is the part of the name after the measure, such as "_change_bp", without a bound or "_2".
	Statistic string
	// IsRatio is set for a measure such as the average basket.
	IsRatio bool
	// MayOmitFoldedCells is set for a value, not a bound, of only some products or hours.
	MayOmitFoldedCells bool
	decimals           int
}

// DescribeColumn describes the column of query with name.
func DescribeColumn(name string, query *model.Query, currencyDecimals int) Column {
	parsed := parseMeasureName(name)
	isPart := hasFoldableFilter(&query.Filter) || slices.ContainsFunc(query.GroupBy, isFoldable)
	return Column{
		Header: parsed.formatHeader(query), Statistic: parsed.statistic, IsRatio: parsed.isRatio(),
		MayOmitFoldedCells: isPart && parsed.bound == "", decimals: parsed.getDecimals(currencyDecimals),
	}
}

// FormatValue returns an amount in currency units, and basis points in percent.
func (c Column) FormatValue(value int64) string { return string(appendDecimal(nil, value, c.decimals)) }
