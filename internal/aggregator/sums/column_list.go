package sums

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
)

// minKernelLanes is the number of a page's lanes from which adding all of them is faster than adding each.
const minKernelLanes = 8

// ColumnList is a list of columns, prepared for reading. A read writes lane l of a column at index
// l*Width + GetIndex(column), and leaves the other indexes undefined.
type ColumnList struct {
	Width   int
	all     *Columns
	columns []Column
	// measures holds, by column, those that must be read.
	measures []block.MeasureSet
	// indexes holds, by column, 1 + its index, or 0 if the list lacks it.
	indexes []int32
	// isWide means that each index equals its column, so that whole pages can be added.
	isWide bool
	// plans holds a *readPlan by Columns.Fingerprint.
	plans       sync.Map
	targetsOnce sync.Once
	targets     productTargets
	// withProducts caches the result of replaceDepartments.
	withProducts atomic.Pointer[ColumnList]
}

// NewList prepares the columns that have measures, which is indexed by column, for reading. A read may leave a column's
// other measures undefined.
func (c *Columns) NewList(measures []block.MeasureSet) *ColumnList {
	list := &ColumnList{all: c, measures: measures, indexes: make([]int32, c.GetCount())}
	laneCounts := make([]int, countPages(c.GetCount()))
	for column, set := range measures {
		if set != 0 {
			list.columns = append(list.columns, Column(column))
			list.indexes[column] = int32(len(list.columns))
			laneCounts[column/pageLanes]++
		}
	}
	list.Width, list.isWide = len(list.columns), slices.Max(laneCounts) >= minKernelLanes
	if list.isWide {
		list.Width = pageLanes * countPages(int(slices.Max(list.columns))+1)
		for _, column := range list.columns {
			list.indexes[column] = int32(column + 1)
		}
	}
	return list
}

// listAll returns a list whose indexes are its columns.
func (c *Columns) listAll() *ColumnList {
	if c.allColumns.Load() == nil {
		c.allColumns.Store(c.listFirst(Column(c.GetCount())))
	}
	return c.allColumns.Load()
}

// listFirst returns the list of the columns before end, with every measure.
func (c *Columns) listFirst(end Column) *ColumnList {
	return c.NewList(slices.Repeat([]block.MeasureSet{block.AllMeasures}, int(end)))
}

// splitColumns returns lists of at most maxCount consecutive columns of l. If there are several, the indexes of each
// start at 0.
func (l *ColumnList) splitColumns(maxCount int) (parts []*ColumnList) {
	if len(l.columns) <= maxCount {
		return []*ColumnList{l}
	}
	for columns := range slices.Chunk(l.columns, maxCount) {
		parts = append(parts, l.all.newNarrowList(columns, l.measures))
	}
	return parts
}

// newNarrowList returns a list whose indexes are the positions in columns, which ascend.
func (c *Columns) newNarrowList(columns []Column, measures []block.MeasureSet) *ColumnList {
	list := &ColumnList{Width: len(columns), all: c, columns: columns, measures: measures}
	list.indexes = make([]int32, c.GetCount())
	for index, column := range columns {
		list.indexes[column] = int32(index + 1)
	}
	return list
}

// replaceDepartments returns the list in which the products of each department take its place.
func (l *ColumnList) replaceDepartments() *ColumnList {
	if l.withProducts.Load() == nil {
		columns := slices.DeleteFunc(slices.Clone(l.columns), l.all.isDepartment)
		for index := range l.all.Products {
			if product := &l.all.Products[index]; l.findDepartmentIndex(product) >= 0 {
				columns = append(columns, product.Own)
			}
		}
		slices.Sort(columns)
		l.withProducts.Store(l.all.newNarrowList(slices.Compact(columns), l.all.listAll().measures))
	}
	return l.withProducts.Load()
}

// AddFromProducts adds the sums of l to output, through a read that has no department. That serves sums whose
// departments are those of another catalog.
func (l *ColumnList) AddFromProducts(output *Vector, addSums func(*Vector, *ColumnList)) {
	list, laneCount := l.replaceDepartments(), len(output.buffer)/len(output.measures)/l.Width
	var products Vector
	products.Reset(output.set, laneCount*list.Width)
	addSums(&products, list)
	addColumn := func(source, target int, measures block.MeasureSet) {
		for _, measure := range output.measures {
			for lane := 0; lane < laneCount && target >= 0 && measures.Has(measure); lane++ {
				output.Sums[measure][lane*l.Width+target] += products.Sums[measure][lane*list.Width+source]
			}
		}
	}
	for index, column := range list.columns {
		addColumn(index, l.GetIndex(column), block.AllMeasures)
		if column >= l.all.FirstProduct {
			product := &l.all.Products[column-l.all.FirstProduct]
			addColumn(index, l.findDepartmentIndex(product), product.getDepartmentMeasures())
		}
	}
}

// SelectUndated returns the columns that the kind Undated can have sums in. They keep their indexes.
func (l *ColumnList) SelectUndated() *ColumnList {
	undated := &ColumnList{Width: l.Width, all: l.all, measures: l.measures, indexes: l.indexes[:firstDepartment]}
	undated.columns = slices.DeleteFunc(slices.Clone(l.columns), func(c Column) bool { return c >= firstDepartment })
	return undated
}

// IsBefore reports whether all of the list's columns, which ascend, are before end.
func (l *ColumnList) IsBefore(end Column) bool {
	return len(l.columns) == 0 || l.columns[len(l.columns)-1] < end
}

// GetColumns returns the list's columns, ascending. The caller must not modify them.
func (l *ColumnList) GetColumns() []Column { return l.columns }

// HasDepartments reports whether the list has the column of a department.
func (l *ColumnList) HasDepartments() bool {
	index, _ := slices.BinarySearch(l.columns, firstDepartment)
	return index < len(l.columns) && l.all.isDepartment(l.columns[index])
}

// GetIndex returns the index of a column's first lane, or -1 if the list lacks the column.
func (l *ColumnList) GetIndex(column Column) int {
	if int(column) >= len(l.indexes) {
		return -1
	}
	return int(l.indexes[column]) - 1
}

// findDepartmentIndex returns the index of the product's department, or -1.
func (l *ColumnList) findDepartmentIndex(product *ProductColumns) int {
	if product.Department == AllProducts {
		return -1
	}
	return l.GetIndex(product.Department)
}

// readPlan says how a list is read from tables that were built with some Columns. A catalog edit changes only this: a
// department is read as it was stored, plus the products that have joined it, minus those that have left.
type readPlan struct {
	fingerprint uint64
	// terms is ascending by stored column.
	terms []columnTerm
	pages []pageRead
	// isBasic means that every term is before firstDepartment, and hasProducts that one is a product.
	isBasic, hasProducts bool
}

type columnTerm struct {
	stored Column
	index  int32
	sign   int8
	// isMoved means that a product is read for its department. measures then lacks those that only the product's own
	// column has.
	isMoved  bool
	measures block.MeasureSet
}

// pageRead reads one page of a row: all of its lanes to firstIndex, unless that is negative, and then single ones.
type pageRead struct {
	page, firstIndex int
	terms            []columnTerm
	// measures has those of all terms.
	measures block.MeasureSet
}

func (l *ColumnList) getPlan(stored *Columns) *readPlan {
	plan, found := l.plans.Load(stored.Fingerprint)
	if !found {
		plan, _ = l.plans.LoadOrStore(stored.Fingerprint, l.buildPlan(stored))
	}
	return plan.(*readPlan)
}

func (l *ColumnList) buildPlan(stored *Columns) *readPlan {
	plan := &readPlan{fingerprint: stored.Fingerprint, terms: l.listTerms(stored)}
	plan.isBasic = len(plan.terms) == 0 || plan.terms[len(plan.terms)-1].stored < firstDepartment
	plan.hasProducts = !plan.isBasic && plan.terms[len(plan.terms)-1].stored >= stored.FirstProduct
	for terms := plan.terms; len(terms) > 0; {
		read, count := pageRead{page: int(terms[0].stored / pageLanes), firstIndex: -1}, 0
		for count < len(terms) && int(terms[count].stored/pageLanes) == read.page {
			read.measures |= terms[count].measures
			count++
		}
		read.terms, terms = terms[:count], terms[count:]
		direct := slices.IndexFunc(read.terms, func(term columnTerm) bool { return !term.isMoved })
		if l.isWide && count >= minKernelLanes && direct >= 0 {
			read.firstIndex = int(read.terms[direct].index) / pageLanes * pageLanes
			read.terms = selectMovedTerms(read.terms)
		}
		plan.pages = append(plan.pages, read)
	}
	return plan
}

func selectMovedTerms(terms []columnTerm) (moved []columnTerm) {
	for _, term := range terms {
		if term.isMoved {
			moved = append(moved, term)
		}
	}
	return moved
}

func (l *ColumnList) listTerms(stored *Columns) []columnTerm {
	terms := make([]columnTerm, 0, len(l.columns))
	for _, column := range l.columns {
		term, end := columnTerm{column, int32(l.GetIndex(column)), 1, false, l.measures[column]}, stored.FirstProduct
		if column >= l.all.FirstProduct {
			term.stored, end = column-l.all.FirstProduct+stored.FirstProduct, Column(stored.GetCount())
		}
		if term.stored < end {
			terms = append(terms, term)
		}
	}
	for product := 0; product < len(stored.Products) && stored.Fingerprint != l.all.Fingerprint; product++ {
		old, current := &stored.Products[product], &l.all.Products[product]
		for side, columns := range [...]*ProductColumns{current, old} {
			if index := l.findDepartmentIndex(columns); index >= 0 && old.Department != current.Department {
				measures := l.measures[columns.Department] & old.getDepartmentMeasures()
				terms = append(terms, columnTerm{old.Own, int32(index), int8(1 - 2*side), true, measures})
			}
		}
	}
	slices.SortFunc(terms, func(a, b columnTerm) int { return cmp.Compare(a.stored, b.stored) })
	return terms
}

// productTarget has the indexes of a product's own column, its department and AllProducts. Each may be -1.
type productTarget struct {
	indexes [3]int32
	isRead  bool
}

// productTargets says where a list has the cells of each product.
type productTargets struct {
	byProduct   []productTarget
	refundsPaid productTarget
	// products lists those in a column other than AllProducts.
	products []int
	// productsAndFolded also lists the other folded ones.
	productsAndFolded []int
}

func (t *productTargets) get(product int) *productTarget {
	if product >= len(t.byProduct) {
		product = int(cell.RestOfStore)
	}
	return &t.byProduct[product]
}

func (t *productTargets) find(c *correction) *productTarget {
	if int(c.slot) == block.RefundsPaidSlot {
		return &t.refundsPaid
	}
	return t.get(int(c.product))
}

func (l *ColumnList) getTargets() *productTargets {
	l.targetsOnce.Do(func() {
		newTarget := func(own, department, total int) productTarget {
			return productTarget{[3]int32{int32(own), int32(department), int32(total)}, max(own, department, total) >= 0}
		}
		t := &l.targets
		t.byProduct, t.refundsPaid = make([]productTarget, len(l.all.Products)), newTarget(l.GetIndex(RefundsPaid), -1, -1)
		for product := range t.byProduct {
			own, department := l.GetIndex(l.all.Products[product].Own), l.findDepartmentIndex(&l.all.Products[product])
			t.byProduct[product] = newTarget(own, department, l.GetIndex(AllProducts))
			if max(own, department) >= 0 {
				t.products = append(t.products, product)
			}
			if max(own, department) >= 0 || l.all.Products[product].IsFolded {
				t.productsAndFolded = append(t.productsAndFolded, product)
			}
		}
	})
	return &l.targets
}
