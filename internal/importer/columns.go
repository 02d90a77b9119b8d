package importer

import (
	"errors"
	"fmt"
	"slices"
)

// column is the role of a CSV column.
type column int

const (
	// The columns before identityColumnCount determine a row's receipt and time.
	columnStore column = iota
	columnLane
	columnReceipt
	columnDate
	columnBusinessDate
	columnTime
	columnLine
	columnLoyalty
	columnHousehold
	columnPayment
	columnDepartment
	columnCategory
	columnItem
	columnQuantity
	columnWeighed
	columnAmount
	columnAmountCents
	columnUnitPrice
	columnDiscount
	columnSubtotal
	columnTotalTax
	columnShipping
	columnTotal
	columnRefunded
	columnCurrency
	columnType
	columnCancelled
	columnVoid
	columnOriginalLane
	columnOriginalDate
	columnOriginalReceipt
	columnCount

	identityColumnCount = columnTime + 1
)

// columnKeys holds each column's key in Mapping.Columns.
var columnKeys = [columnCount]string{
	"store", "lane", "receipt", "date", "business_date", "time", "line", "loyalty", "household", "payment",
	"department", "category", "item", "quantity", "weighed", "amount", "amount_cents", "unit_price", "discount",
	"subtotal", "total_tax", "shipping", "total", "refunded", "currency", "type", "cancelled", "void",
	"original_lane", "original_date", "original_receipt",
}

var (
	shopperColumns = []column{columnLoyalty, columnHousehold, columnPayment}
	dateColumns    = []column{columnDate, columnBusinessDate, columnTime, columnOriginalDate}
	totalColumns   = []column{columnSubtotal, columnTotalTax, columnShipping, columnTotal, columnRefunded}
	numberColumns  = append([]column{columnQuantity, columnAmount, columnAmountCents, columnUnitPrice, columnDiscount},
		totalColumns...)
)

// defaultRefundedName is the header that is read as columns.refunded beside columns.total, if the file has it.
const defaultRefundedName = "Refunded Amount"

// columnNames holds the header of each column that is read, and "" for the others.
type columnNames [columnCount]string

func (n *columnNames) countMapped(columns ...column) (count int) {
	for _, c := range columns {
		if n[c] != "" {
			count++
		}
	}
	return count
}

// resolveColumns validates the keys that only a CSV file needs. It also returns Mapping.FirstRowColumns.
func (m *Mapping) resolveColumns() (names columnNames, firstRowColumns []column, err error) {
	for c, key := range columnKeys {
		if !slices.Contains(shopperColumns, column(c)) || key == m.ShopperID {
			names[c] = m.Columns[key]
		}
	}
	if _, isSet := m.Columns[columnKeys[columnRefunded]]; !isSet && names[columnTotal] != "" {
		names[columnRefunded] = defaultRefundedName
	}
	for _, header := range m.FirstRowColumns {
		c := slices.IndexFunc(names[:], func(name string) bool { return normalizeName(name) == normalizeName(header) })
		if c < 0 {
			err = errors.Join(err,
				fmt.Errorf("mapping: first_row_columns has %q, which is no header in columns", header))
		}
		firstRowColumns = append(firstRowColumns, column(c))
	}
	hasOriginal, isPerLane := names[columnOriginalReceipt] != "", m.ReceiptScope == scopeLaneDay
	check := func(isValid bool, message string) {
		if !isValid {
			err = errors.Join(err, errors.New("mapping: "+message))
		}
	}
	check(names.countMapped(columnReceipt, columnTime, columnCategory, columnQuantity) == 4,
		"columns.receipt, time, category and quantity are required")
	check(names.countMapped(columnAmount, columnAmountCents, columnUnitPrice) == 1,
		"exactly one of columns.amount, amount_cents and unit_price is required")
	check(names.countMapped(columnDate, columnBusinessDate) < 2, "columns.date and business_date exclude each other")
	check(!isPerLane || names[columnLane] != "",
		"columns.lane is required, unless receipt_scope says that receipt numbers are unique within a day or store")
	check(m.ShopperID == shopperNone || names.countMapped(shopperColumns...) == 1,
		"columns."+m.ShopperID+" is required by shopper_id")
	check(names[columnVoid] == "" || m.VoidStyle != "",
		"columns.void requires void_style: negative_line or flagged_row")
	check(names.countMapped(totalColumns...) == 0 || names[columnSubtotal] != "",
		"columns.total_tax, shipping, total and refunded require columns.subtotal")
	check(m.PricesIncludeTax == nil || !*m.PricesIncludeTax || names[columnTotalTax] != "",
		"prices_include_tax: true requires columns.total_tax; or map an amount column that excludes tax")
	check(!hasOriginal || m.ReceiptScope == scopeStore || names[columnOriginalDate] != "",
		"columns.original_receipt requires columns.original_date")
	check(!hasOriginal || !isPerLane || names[columnOriginalLane] != "",
		"columns.original_receipt requires columns.original_lane")
	check(!hasOriginal || m.ReceiptScope != scopeTime,
		"columns.original_receipt cannot identify a receipt under receipt_scope: time")
	return names, firstRowColumns, err
}
