package sums

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// Column is a set of products: one of the constants below, a department, or one product.
type Column int32

// The first columns, which tables by slot have for every store.
const (
	AllProducts Column = iota
	// RefundsPaid holds the cell.ViewRefundsPaid cells, which no other column has.
	RefundsPaid
	// AnyCategory holds the products that may contain any category, including those of a later catalog.
	AnyCategory
	firstDepartment
)

// Columns numbers the columns of one catalog. It is immutable. Its exported fields are stored in a base.
type Columns struct {
	// FirstProduct is the column of product 0. It starts a page.
	FirstProduct Column
	Products     []ProductColumns
	// Fingerprint is equal for equal Columns.
	Fingerprint uint64
	// members holds, by folded product, the categories that it may contain.
	members [][]cell.Product
	// These cache the results of listAll and GetCountColumns.
	allColumns, countColumns atomic.Pointer[ColumnList]
}

// ProductColumns lists the columns that contain a product, apart from AllProducts.
type ProductColumns struct {
	// Department is AllProducts unless one department has every category that the product may contain.
	Own, Department Column
	IsFolded        bool
	// MemberCount is the length of chain.Product.Members.
	MemberCount int
}

// NewColumns returns the columns of catalog.
func NewColumns(catalog *chain.Catalog) *Columns {
	c := &Columns{FirstProduct: Column(pageLanes * countPages(int(GetDepartmentColumn(len(catalog.Departments)))))}
	var categories []cell.Product
	for code, product := range catalog.Products {
		entry := ProductColumns{
			Own: c.FirstProduct + Column(code), IsFolded: !product.IsCategory(), MemberCount: len(product.Members),
		}
		switch {
		case product.IsCategory():
			entry.Department, categories = GetDepartmentColumn(product.Department), append(categories, cell.Product(code))
		case len(product.Members) == 0:
			entry.Own = AnyCategory
		default:
			department := catalog.Products[product.Members[0]].Department
			hasMoved := func(member cell.Product) bool { return catalog.Products[member].Department != department }
			if !slices.ContainsFunc(product.Members, hasMoved) {
				entry.Department = GetDepartmentColumn(department)
			}
		}
		c.Products, c.members = append(c.Products, entry), append(c.members, product.Members)
	}
	c.members[cell.RestOfStore] = categories
	c.Fingerprint = xxh3.Hash(fmt.Append(nil, c.FirstProduct, c.Products))
	return c
}

// GetDepartmentColumn returns the column of an index into chain.Catalog.Departments.
func GetDepartmentColumn(department int) Column { return firstDepartment + Column(department) }

// GetProductColumn returns the smallest column that contains product.
func (c *Columns) GetProductColumn(product cell.Product) Column { return c.Products[product].Own }

// GetCount returns the number of columns.
func (c *Columns) GetCount() int { return int(c.FirstProduct) + len(c.Products) }

func (c *Columns) getProduct(product int) *ProductColumns {
	if product >= len(c.Products) {
		return &c.Products[cell.RestOfStore]
	}
	return &c.Products[product]
}

// getCellColumn returns the smallest column that contains a cell.
func (c *Columns) getCellColumn(product, slot int) Column {
	if slot == block.RefundsPaidSlot {
		return RefundsPaid
	}
	return c.getProduct(product).Own
}

// canRead reports whether sums that were built with stored can be read as c. That holds for every later catalog, unless
// the second release has added an earlier category to a folded product, which changes the ExcludedSales of past days.
func (c *Columns) canRead(stored *Columns) bool {
	if len(stored.Products) > len(c.Products) {
		return false
	}
	for code, before := range stored.Products {
		after := c.Products[code]
		earlierMemberCount, _ := slices.BinarySearch(c.members[code][:after.MemberCount], cell.Product(len(stored.Products)))
		if before.IsFolded != after.IsFolded || (before.Own == AnyCategory) != (after.Own == AnyCategory) ||
			before.MemberCount != earlierMemberCount {
			return false
		}
	}
	return true
}

// keepsNumbers reports whether each column of old has its number in c, and each but the departments its sums.
func (c *Columns) keepsNumbers(old *Columns) bool {
	hasSameColumn := func(a, b ProductColumns) bool { return a.Own == b.Own }
	return c.Fingerprint == old.Fingerprint || c.FirstProduct == old.FirstProduct && c.canRead(old) &&
		slices.EqualFunc(c.Products[:len(old.Products)], old.Products, hasSameColumn)
}

// ComputeDigests describes the first productCount products. Sums that were computed under a catalog with that many
// products are valid under c if it has the same numbers, and their departments if it has the same departments too.
func (c *Columns) ComputeDigests(productCount int) (numbers, departments uint64) {
	numberBytes, departmentBytes := fmt.Append(nil, c.FirstProduct), []byte{}
	for code, product := range c.Products[:productCount] {
		earlierMemberCount, _ := slices.BinarySearch(c.members[code][:product.MemberCount], cell.Product(productCount))
		numberBytes = fmt.Append(numberBytes, ";", product.Own, product.IsFolded, earlierMemberCount)
		departmentBytes = fmt.Append(departmentBytes, ";", product.Department)
	}
	return xxh3.Hash(numberBytes), xxh3.Hash(departmentBytes)
}

func (c *Columns) isDepartment(column Column) bool {
	return firstDepartment <= column && column < c.FirstProduct
}

// getDepartmentMeasures returns the measures of a product's column that its department's column includes.
func (p *ProductColumns) getDepartmentMeasures() block.MeasureSet {
	if p.IsFolded {
		return block.AllMeasures &^ (1 << Transactions)
	}
	return block.AllMeasures &^ (1<<Transactions | 1<<ExcludedSales)
}

// row holds one store's or one set's sums, by column. It first collects cells under getCellColumn, with the measures of
// storage and with OwnDays. Columns.finishRow then gives it the measures of a sum and the larger columns.
type row []block.Values

func (c *Columns) finishRow(r row) {
	c.finishColumns(r, AppendFirstIndexes(make(Bitmap, 0, 32), c.GetCount()))
}

// finishColumns is finishRow for a row whose products outside columns are zero.
func (c *Columns) finishColumns(r row, columns Bitmap) {
	finishFirstColumns(r)
	for index := range columns[min(int(c.FirstProduct)/pageLanes, len(columns)):].IterateStores {
		product := &c.Products[index]
		if values := &r[product.Own]; product.Own != AnyCategory && !values.IsEmpty() {
			finishValues(values, product.IsFolded, &r[AllProducts])
			if product.Department != AllProducts {
				r[product.Department].Add(values)
				r[product.Department][Transactions] = 0
			}
		}
	}
}

func finishFirstColumns(r row) {
	paid := &r[RefundsPaid]
	*paid = block.Values{cell.RefundCents: paid[cell.RefundCents], cell.RefundUnits: paid[cell.RefundUnits]}
	finishValues(&r[AnyCategory], true, &r[AllProducts])
}

// finishValues gives the sum of one product's cells the measures of a sum, and adds it to total.
func finishValues(values *block.Values, isFolded bool, total *block.Values) {
	footfall := values[cell.Footfall]
	values[FoldedSales] = 0
	if isFolded {
		values[FoldedSales], values[Transactions], values[OwnDays], values[OwnCells] = values[cell.SalesCents], 0, 0, 0
	}
	total.Add(values)
	total[Transactions] += footfall - values[Transactions]
}

func (r row) add(other row) {
	for column := range other {
		r[column].Add(&other[column])
	}
}

// findFirstSlot returns the earliest hourly slot of slots, in a day that starts at startHour.
func findFirstSlot(slots block.SlotSet, startHour int) (slot int, found bool) {
	const dayMask = 1<<block.Lanes - 1
	hours := (slots | slots>>block.Lanes) & dayMask
	if later := hours >> startHour << startHour; later != 0 {
		hours = later
	}
	slot = hours.GetFirst()
	if !slots.Has(slot) {
		slot += block.Lanes
	}
	return slot, hours != 0
}
