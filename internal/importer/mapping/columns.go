package mapping

import (
	"errors"
	"fmt"
	"slices"
)

// Column is the role of a CSV column.
type Column int

const (
	// The columns before IdentityColumnCount determine a row's receipt and time.
	ColumnStore Column = iota
	ColumnLane
	ColumnReceipt
	ColumnDate
	ColumnBusinessDate
	ColumnTime
	ColumnLine
	ColumnLoyalty
	ColumnHousehold
	ColumnPayment
	ColumnDepartment
	ColumnCategory
	columnItem
	ColumnQuantity
	ColumnWeighed
	ColumnAmount
	ColumnAmountCents
	ColumnUnitPrice
	ColumnDiscount
	ColumnSubtotal
	ColumnTotalTax
	ColumnShipping
	ColumnTotal
	ColumnRefunded
	ColumnCurrency
	ColumnType
	ColumnCancelled
	ColumnVoid
	ColumnOriginalLane
	ColumnOriginalDate
	ColumnOriginalReceipt
	ColumnCount

	IdentityColumnCount = ColumnTime + 1
)

// ColumnKeys holds each column's key in Mapping.Columns.
var ColumnKeys = [ColumnCount]string{
	"store", "lane", "receipt", "date", "business_date", "time", "line", "loyalty", "household", "payment",
	"department", "category", "item", "quantity", "weighed", "amount", "amount_cents", "unit_price", "discount",
	"subtotal", "total_tax", "shipping", "total", "refunded", "currency", "type", "cancelled", "void",
	"original_lane", "original_date", "original_receipt",
}

var (
	shopperColumns = []Column{ColumnLoyalty, ColumnHousehold, ColumnPayment}
	DateColumns    = []Column{ColumnDate, ColumnBusinessDate, ColumnTime, ColumnOriginalDate}
	TotalColumns   = []Column{ColumnSubtotal, ColumnTotalTax, ColumnShipping, ColumnTotal, ColumnRefunded}
	NumberColumns  = append([]Column{ColumnQuantity, ColumnAmount, ColumnAmountCents, ColumnUnitPrice, ColumnDiscount},
		TotalColumns...)
)

// DefaultRefundedName is the header that is read as columns.refunded beside columns.total, if the file has it.
const DefaultRefundedName = "Refunded Amount"

// ColumnNames holds the header of each column that is read, and "" for the others.
type ColumnNames [ColumnCount]string

func (n *ColumnNames) CountMapped(columns ...Column) (count int) {
	for _, c := range columns {
		if n[c] != "" {
			count++
		}
	}
	return count
}

// ResolveColumns validates the keys that only a CSV file needs. It also returns Mapping.FirstRowColumns.
func (m *Mapping) ResolveColumns() (names ColumnNames, firstRowColumns []Column, err error) {
	for c, key := range ColumnKeys {
		if !slices.Contains(shopperColumns, Column(c)) || key == m.ShopperID {
			names[c] = m.Columns[key]
		}
	}
	if _, isSet := m.Columns[ColumnKeys[ColumnRefunded]]; !isSet && names[ColumnTotal] != "" {
		names[ColumnRefunded] = DefaultRefundedName
	}
	for _, header := range m.FirstRowColumns {
		c := slices.IndexFunc(names[:], func(name string) bool { return NormalizeName(name) == NormalizeName(header) })
		if c < 0 {
			err = errors.Join(err,
				fmt.Errorf("mapping: first_row_columns has %q, which is no header in columns", header))
		}
		firstRowColumns = append(firstRowColumns, Column(c))
	}
	hasOriginal, isPerLane := names[ColumnOriginalReceipt] != "", m.ReceiptScope == ScopeLaneDay
	check := func(isValid bool, message string) {
		if !isValid {
			err = errors.Join(err, errors.New("mapping: "+message))
		}
	}
	check(names.CountMapped(ColumnReceipt, ColumnTime, ColumnCategory, ColumnQuantity) == 4,
		"columns.receipt, time, category and quantity are required")
	check(names.CountMapped(ColumnAmount, ColumnAmountCents, ColumnUnitPrice) == 1,
		"exactly one of columns.amount, amount_cents and unit_price is required")
	check(names.CountMapped(ColumnDate, ColumnBusinessDate) < 2, "columns.date and business_date exclude each other")
	check(!isPerLane || names[ColumnLane] != "",
		"columns.lane is required, unless receipt_scope says that receipt numbers are unique within a day or store")
	check(m.ShopperID == shopperNone || names.CountMapped(shopperColumns...) == 1,
		"columns."+m.ShopperID+" is required by shopper_id")
	check(names[ColumnVoid] == "" || m.VoidStyle != "",
		"columns.void requires void_style: negative_line or flagged_row")
	check(names.CountMapped(TotalColumns...) == 0 || names[ColumnSubtotal] != "",
		"columns.total_tax, shipping, total and refunded require columns.subtotal")
	check(m.PricesIncludeTax == nil || !*m.PricesIncludeTax || names[ColumnTotalTax] != "",
		"prices_include_tax: true requires columns.total_tax; or map an amount column that excludes tax")
	check(!hasOriginal || m.ReceiptScope == ScopeStore || names[ColumnOriginalDate] != "",
		"columns.original_receipt requires columns.original_date")
	check(!hasOriginal || !isPerLane || names[ColumnOriginalLane] != "",
		"columns.original_receipt requires columns.original_lane")
	check(!hasOriginal || m.ReceiptScope != ScopeTime,
		"columns.original_receipt cannot identify a receipt under receipt_scope: time")
	return names, firstRowColumns, err
}
