package scan

import (
	"slices"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/measures"
	"github.com/storesum/storesum/internal/wire/querypb"
)

// productPlan maps the columns of the sums to groups. A product group is one combination of the grouped product
// dimensions. A hidden group has no rows: it sums folded cells that may belong to some product groups, for their
// bounds.
type productPlan struct {
	// productKey determines the other fields.
	productKey       []byte
	hasProductFilter bool
	// hasProducts is set if the query has a product dimension or filter.
	hasProducts bool
	// hasCategoryRows is set if each row with a non-null category is about one category.
	hasCategoryRows  bool
	isSingleCategory bool
	// needsStoreBaskets is set if the total has baskets that the rows do not sum to.
	needsStoreBaskets bool
	productGroups     []productGroup
	// departmentCodes and categoryCodes repeat those of productGroups as columns.
	departmentCodes, categoryCodes []uint32
	// categoryGroups holds, by product, 1 + the group of a category inside the filter, or 0. It needs hasProducts.
	categoryGroups []int32
	// hiddenGroupCount is 0 without bounds. The first hidden group has the cells without an hour.
	hiddenGroupCount int
	targets          []columnTarget
}

type productGroup struct {
	// department and category are dictionary ranks, or model.NullCode.
	department, category uint32
	// isFolded is set if a grouped dimension is null. Such a row is an exact sum of folded cells.
	isFolded bool
	// hiddenGroups lists those that may hold sales of this group, apart from the first.
	hiddenGroups []int32
}

// columnTarget says where the sums of one column go.
type columnTarget struct {
	column sums.Column
	// group is an index into productGroups, or one of the constants below.
	group int32
	// hiddenGroup is 0, or the hidden group that also gets the sums.
	hiddenGroup int32
	kind        targetKind
}

// targetKind says which measures a column of the sums has.
type targetKind uint8

const (
	// productsTarget is a column of several products, or of a folded one.
	productsTarget targetKind = iota
	categoryTarget
	refundsPaidTarget
	targetKindCount
)

const (
	// unallocatedGroup is for a column that only overlaps the filter.
	unallocatedGroup = -1
	// storeBasketsGroup is for the column that is read only for needsStoreBaskets.
	storeBasketsGroup = -2
)

// productPlanner holds the temporary state of buildProductPlan.
type productPlanner struct {
	*Plan
	// sharedGroups holds, by department rank, 1 + the group with a null category, or 0. The last has no department.
	sharedGroups []int32
	// hiddenGroupBuffer gives each product group room for the usual two hidden groups, in one allocation.
	hiddenGroupBuffer [][2]int32
}

// buildProductSpec returns the fields of the spec that its productPlan depends on.
func (p *Plan) buildProductSpec() *querypb.Spec {
	return &querypb.Spec{
		Dimensions: p.Spec.Dimensions & uint32(layout.ProductDimensions),
		Measures: min(1, p.Spec.Measures&p.measures.refunds)<<measures.RefundCents |
			min(1, p.Spec.Measures&p.measures.baskets)<<measures.Footfall,
		Departments: p.Spec.Departments, Categories: p.Spec.Categories,
		HasBounds: p.Spec.HasBounds, RefundsByReturnDate: p.Spec.RefundsByReturnDate,
	}
}

// getProductPlan returns the productPlan of p.productKey, which queries with the same products share.
func (p *Plan) getProductPlan() productPlan {
	const groupBytes, targetBytes = 64, 16
	return p.planner.productPlans.GetValue(p.productKey, func() (productPlan, int) {
		spec := p.buildProductSpec() // The shared plan has no field that the key lacks.
		shared := &Plan{layout: p.layout, measures: p.measures, Spec: spec, dimensions: layout.DimensionSet(spec.Dimensions)}
		shared.productKey = p.productKey
		shared.buildProductPlan()
		return shared.productPlan,
			groupBytes*cap(shared.productGroups) + targetBytes*cap(shared.targets) + 4*len(shared.categoryGroups)
	})
}

func (p *Plan) buildProductPlan() {
	l := p.layout
	p.hasProductFilter = len(p.Spec.Departments)+len(p.Spec.Categories) > 0
	p.hasProducts = p.hasProductFilter || p.dimensions&layout.ProductDimensions != 0
	if p.Spec.HasBounds {
		p.hiddenGroupCount = 1
	}
	planner := productPlanner{Plan: p, sharedGroups: make([]int32, len(l.Departments.Labels)+1)}
	if p.hasProducts {
		planner.addCategories()
		planner.addFoldedProducts()
	} else {
		p.targets = []columnTarget{{column: sums.AllProducts, group: planner.getSharedGroup(model.NullCode)}}
	}
	// Refunds paid have no category, so they go where the last target does, which may contain any.
	if p.Spec.RefundsByReturnDate && p.needsRefunds() && len(p.targets) > 0 {
		target := p.targets[len(p.targets)-1]
		target.column, target.kind = sums.RefundsPaid, refundsPaidTarget
		p.targets = append(p.targets, target)
	}
	p.needsStoreBaskets = p.Spec.Measures&p.measures.baskets != 0 && p.hasProducts && !p.hasProductFilter
	if p.needsStoreBaskets {
		p.targets = append(p.targets, columnTarget{column: sums.AllProducts, group: storeBasketsGroup})
	}
	for _, group := range p.productGroups {
		p.departmentCodes = append(p.departmentCodes, group.department)
		p.categoryCodes = append(p.categoryCodes, group.category)
	}
}

// getSharedGroup returns the group of a department's rank, or of model.NullCode, that has no category of its own.
func (p *productPlanner) getSharedGroup(department uint32) int32 {
	if !p.dimensions.Has(layout.DimensionDepartment) {
		department = model.NullCode
	}
	shared := &p.sharedGroups[min(department, uint32(len(p.sharedGroups)-1))]
	if *shared == 0 {
		group := productGroup{department: department, category: model.NullCode}
		group.isFolded = p.dimensions.Has(layout.DimensionCategory) ||
			p.dimensions.Has(layout.DimensionDepartment) && department == model.NullCode
		p.productGroups = append(p.productGroups, group)
		*shared = int32(len(p.productGroups))
	}
	return *shared - 1
}

// addCategories adds the targets of the categories inside the filter. Whole departments take their place if they can.
func (p *productPlanner) addCategories() {
	l, selectedCount := p.layout, 0
	p.categoryGroups = make([]int32, len(l.Catalog.Products))
	hasTarget := make([]bool, len(l.Catalog.Departments))
	for _, product := range l.CategoryOrder {
		department := l.Catalog.Products[product].Department
		if !layout.PassesFilter(p.Spec.Departments, uint32(department)) ||
			!layout.PassesFilter(p.Spec.Categories, uint32(product)) {
			continue
		}
		selectedCount++
		target := columnTarget{column: l.Columns.GetProductColumn(product), group: p.addCategoryGroup(product)}
		p.categoryGroups[product] = target.group + 1
		if p.readsCategories() {
			target.kind = categoryTarget
		} else {
			target.column = sums.GetDepartmentColumn(department)
		}
		if p.readsCategories() || !hasTarget[department] {
			p.targets, hasTarget[department] = append(p.targets, target), true
		}
	}
	p.isSingleCategory = selectedCount == 1 && len(p.Spec.Categories) > 0
	p.hasCategoryRows = p.isSingleCategory || p.dimensions.Has(layout.DimensionCategory)
}

func (p *productPlanner) addCategoryGroup(category cell.Product) int32 {
	l := p.layout
	department := l.Departments.Ranks[l.Catalog.Products[category].Department]
	if !p.dimensions.Has(layout.DimensionCategory) {
		return p.getSharedGroup(department)
	}
	if !p.dimensions.Has(layout.DimensionDepartment) {
		department = model.NullCode
	}
	p.productGroups = append(p.productGroups, productGroup{department: department, category: l.Categories.Ranks[category]})
	return int32(len(p.productGroups) - 1)
}

// addFoldedProducts adds the targets of the folded products that may contain a category inside the filter.
func (p *productPlanner) addFoldedProducts() {
	l := p.layout
	if p.Spec.HasBounds {
		p.hiddenGroupBuffer = make([][2]int32, len(p.productGroups))
	}
	for code := range l.Catalog.Products {
		if members := l.Catalog.Products[code].Members; len(members) > 0 {
			p.addFoldedColumn(l.Columns.GetProductColumn(cell.Product(code)), members)
		}
	}
	p.addFoldedColumn(sums.AnyCategory, l.CategoryOrder)
}

func (p *productPlanner) addFoldedColumn(column sums.Column, members []cell.Product) {
	l, insideCount := p.layout, 0
	department := l.Departments.Ranks[l.Catalog.Products[members[0]].Department]
	for _, member := range members {
		if p.categoryGroups[member] != 0 {
			insideCount++
		}
		if column == sums.AnyCategory || l.Departments.Ranks[l.Catalog.Products[member].Department] != department {
			department = model.NullCode
		}
	}
	if insideCount == 0 || !p.readsCategories() && department != model.NullCode {
		return
	}
	target := columnTarget{column: column, group: unallocatedGroup}
	if insideCount == len(members) {
		target.group = p.getSharedGroup(department)
	}
	for index := 0; index < len(members) && p.Spec.HasBounds; index++ {
		if group := p.categoryGroups[members[index]] - 1; group >= 0 && group != target.group {
			target.hiddenGroup = int32(p.hiddenGroupCount)
			p.addHiddenGroup(group, target.hiddenGroup)
		}
	}
	if target.hiddenGroup != 0 {
		p.hiddenGroupCount++
	}
	p.targets = append(p.targets, target)
}

func (p *productPlanner) addHiddenGroup(group, hiddenGroup int32) {
	list := &p.productGroups[group].hiddenGroups
	if *list == nil {
		*list = p.hiddenGroupBuffer[group][:0]
	}
	if !slices.Contains(*list, hiddenGroup) {
		*list = append(*list, hiddenGroup)
	}
}

// getHiddenGroup returns the index of a hidden group among all groups of a record.
func (p *Plan) getHiddenGroup(hiddenGroup int32) int { return len(p.productGroups) + int(hiddenGroup) }
