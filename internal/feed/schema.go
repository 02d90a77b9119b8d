package feed

import (
	_ "embed"
	"slices"
	"strings"
)

// These version the stored tables of each destination.
const parquetFormat, postgresFormat = 1, 3

// viewsSQL defines the analysts' tables on the stored ones, in the dialect that PostgreSQL and DuckDB share.
//
//go:embed views.sql
var viewsSQL string

// columnType is the name of an SQL type.
type columnType string

const (
	typeBoolean   columnType = "boolean"
	typeInteger   columnType = "integer"
	typeBigint    columnType = "bigint"
	typeText      columnType = "text"
	typeDate      columnType = "date"
	typeLocalTime columnType = "timestamp"
	typeUTCTime   columnType = "timestamptz"
)

type column struct {
	name      string
	valueType columnType
}

type table struct {
	name    string
	columns []column
}

func newTable(name string, columns ...[]column) *table {
	return &table{name, slices.Concat(columns...)}
}

func listColumns(valueType columnType, names string) (columns []column) {
	for name := range strings.FieldsSeq(names) {
		columns = append(columns, column{name, valueType})
	}
	return columns
}

var (
	amountColumns      = listColumns(typeBigint, "sales_cents units refund_cents refund_units")
	idColumns          = listColumns(typeBigint, "day_id")
	partColumns        = listColumns(typeInteger, "part")
	hourColumns        = []column{{"hour", typeLocalTime}, {"utc_hour", typeUTCTime}}
	categoryKeyColumns = []column{{"category_key", typeInteger}, {"may_lack_folded", typeBoolean}}
	categoryColumns    = slices.Concat(amountColumns, partColumns, categoryKeyColumns)

	// daysTable has one row for each store-day. A detail row names its store-day and its category only by key, so neither
	// a change of coverage nor a catalog edit rewrites it.
	daysTable = newTable("storesum_days", idColumns, []column{{"store", typeText}, {"day", typeDate}},
		listColumns(typeBigint, "row_count version"),
		listColumns(typeBoolean, "is_complete is_exact are_hours_exact are_categories_exact"),
		listColumns(typeText, "signals"), amountColumns,
		listColumns(typeBigint, "footfall refund_paid_cents refund_paid_units"))
	detailTables = [...]*table{
		hoursIndex: newTable("storesum_hours", idColumns, hourColumns, amountColumns,
			listColumns(typeBigint, "footfall"), partColumns),
		categoryHoursIndex:   newTable("storesum_category_hours", idColumns, hourColumns, categoryColumns),
		categoryDaysIndex:    newTable("storesum_category_days", idColumns, categoryColumns),
		weekAdjustmentsIndex: newTable("storesum_week_adjustments", idColumns, categoryColumns),
	}

	storesTable = newTable("storesum_stores",
		listColumns(typeText, "store store_name region region_name"), listColumns(typeDate, "opened closed"))
	attributesTable = newTable("store_attributes", listColumns(typeText, "store attribute value"))
	groupsTable     = newTable("store_groups", listColumns(typeText, "store store_group store_group_name"))
	categoriesTable = newTable("categories", listColumns(typeInteger, "category_key"),
		listColumns(typeText, "category category_name department department_name"))
	calendarTable = newTable("calendar", listColumns(typeDate, "day week"),
		listColumns(typeText, "month day_of_week fiscal_week fiscal_period fiscal_quarter fiscal_year"))
	currencyTable = newTable("currency", []column{{"currency", typeText}, {"currency_decimals", typeInteger}})
	// dimensionTables and unavailableTable are small, and are replaced whole.
	dimensionTables  = []*table{storesTable, attributesTable, groupsTable, categoriesTable, calendarTable, currencyTable}
	unavailableTable = newTable("storesum_unavailable", listColumns(typeText, "store"))

	// factTables start with the column day_id.
	factTables = append([]*table{daysTable}, detailTables[:]...)
)

// The indexes of detailTables.
const (
	hoursIndex = iota
	categoryHoursIndex
	categoryDaysIndex
	weekAdjustmentsIndex
)
