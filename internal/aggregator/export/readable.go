package export

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

const (
	foldedLabel      = "(Folded)"
	noAttributeLabel = "(None)"
)

var readableTypes = map[string]valueType{
	model.DimensionDay: typeDate, model.DimensionWeek: typeDate, model.DimensionMonth: typeMonth,
	model.DimensionHour: typeLocalTime, model.DimensionUTCHour: typeUTCTime, model.DimensionHourOfDay: typeInteger,
}

// readableBuilder builds the readable layout. Its columns depend only on the query, so a refresh never changes them.
// The result's rows come first. Those after them stand for what the result has no row for.
type readableBuilder struct {
	sheet
	catalog *chain.Catalog
	today   cell.Day
	// dimensions holds a copy of the result's, with sheet.rowCount codes each.
	dimensions   []model.DimensionColumn
	stores       []*coveredStore
	hasStoreRows bool
	// coverages and hasAmounts are indexed by row.
	coverages  []*rowCoverage
	hasAmounts []bool
	// returnNotes is indexed by row. It is empty unless the row's returns are unknown.
	returnNotes []string
	// These are the results of checkFilters.
	filterNote       string
	isSelectionEmpty bool
}

func buildReadableSheet(query *model.Query, result *model.Result, catalog *chain.Catalog, today cell.Day) *sheet {
	b := &readableBuilder{sheet: sheet{query: query, result: result}, catalog: catalog, today: today}
	b.stores, b.hasStoreRows = b.listCoveredStores(), result.GetDimension(model.DimensionStore) != nil
	b.filterNote, b.isSelectionEmpty = b.checkFilters()
	b.extendDimensions()
	b.coverages, b.hasAmounts = b.listRowCoverages(), b.listRowsWithAmounts()
	b.returnNotes = b.listReturnNotes()
	b.hasUnknownReturns = slices.ContainsFunc(b.returnNotes, func(note string) bool { return note != "" })
	for _, dimension := range b.dimensions {
		b.addDimension(dimension)
	}
	isBounded := b.addMeasures()
	b.addTextColumn("Report status", []string{result.Status}, make([]uint32, b.rowCount))
	b.addCoverageNotes()
	b.addFoldingNotes(isBounded)
	b.addRowStatuses()
	b.addSelection()
	if comparesReturnsBySaleDate(b.query, b.result) {
		b.addTextColumn("Returns note", []string{returnsNote}, make([]uint32, b.rowCount))
	}
	if query.CompareDays != 0 {
		b.addComparisonNotes()
	}
	b.sortAsShown()
	return &b.sheet
}

// extendDimensions gives each member of the first dimension a row, and each hour of a heat map. A sheet has at least
// one row, to carry the status.
func (b *readableBuilder) extendDimensions() {
	for index := range b.result.Dimensions {
		b.dimensions = append(b.dimensions, b.result.Dimensions[index].Compact())
	}
	b.rowCount = max(1, b.result.RowCount)
	if len(b.dimensions) > 0 && !b.isTruncated() {
		if slices.Equal(b.query.GroupBy, []string{model.DimensionStore, model.DimensionHourOfDay}) && b.query.Limit == 0 {
			b.appendAbsentHours(&b.dimensions[0], &b.dimensions[1])
		}
		b.appendAbsentMembers(&b.dimensions[0])
		b.rowCount = max(b.rowCount, len(b.dimensions[0].Codes))
	}
	for index := range b.dimensions {
		b.dimensions[index].Codes = padRows(b.dimensions[index].Codes, b.rowCount, model.NullCode)
	}
}

// appendAbsentHours gives each store that has a row one for each selected hour.
func (b *readableBuilder) appendAbsentHours(stores, hours *model.DimensionColumn) {
	// Bit c of an element is set if that store has a row with hour code c. A shift by model.NullCode gives 0.
	listedCodes := make([]uint32, len(stores.Labels))
	for rowIndex, store := range stores.Codes {
		listedCodes[store] |= 1 << hours.Codes[rowIndex]
	}
	var selectedCodes []uint32
	for hour := range cell.HoursPerDay {
		if filter := b.query.Filter.HourOfDay; filter != nil && !slices.Contains(filter, hour) {
			continue
		}
		label := strconv.Itoa(hour)
		if !slices.Contains(hours.Labels, label) {
			hours.Labels = append(hours.Labels, label)
		}
		selectedCodes = append(selectedCodes, uint32(slices.Index(hours.Labels, label)))
	}
	for store, listed := range listedCodes {
		for _, code := range selectedCodes {
			if listed>>code&1 == 0 {
				stores.Codes, hours.Codes = append(stores.Codes, uint32(store)), append(hours.Codes, code)
			}
		}
	}
}

func padRows[Value any](values []Value, rowCount int, null Value) []Value {
	return append(values, slices.Repeat([]Value{null}, rowCount-len(values))...)
}

// isTruncated reports whether the query's limit or offset may have removed rows.
func (b *readableBuilder) isTruncated() bool {
	return b.query.Offset > 0 || b.query.Limit > 0 && b.result.RowCount == b.query.Limit
}

func (b *readableBuilder) appendAbsentMembers(dimension *model.DimensionColumn) {
	hasRow := make(map[string]bool, len(dimension.Labels))
	for _, id := range dimension.Labels {
		hasRow[id] = true
	}
	for _, id := range b.listExpectedMembers(dimension.Name) {
		if !hasRow[id] && (b.query.Limit == 0 || len(dimension.Codes) < b.query.Limit) {
			hasRow[id] = true
			dimension.Codes = append(dimension.Codes, uint32(len(dimension.Labels)))
			dimension.Labels = append(dimension.Labels, id)
		}
	}
}

// listExpectedMembers returns the ids in a dimension that the query selects, possibly more than once.
func (b *readableBuilder) listExpectedMembers(dimension string) (ids []string) {
	switch dimension {
	case model.DimensionCategory:
		for _, category := range b.listCategories() {
			ids = append(ids, category.ID)
		}
	case model.DimensionDepartment:
		for _, category := range b.listCategories() {
			ids = append(ids, b.catalog.Departments[category.Department].ID)
		}
	default:
		for _, store := range b.stores {
			if label, _ := b.getStoreLabel(dimension, store); label != "" {
				ids = append(ids, label)
			}
		}
	}
	return ids
}

func (b *readableBuilder) listCategories() []chain.Product {
	return slices.DeleteFunc(b.listSelectedCategories(), func(category chain.Product) bool {
		return category.Retired || category.ID == chain.UnknownID
	})
}

// listSelectedCategories includes the retired ones and the unknown one, which get no row without sales.
func (b *readableBuilder) listSelectedCategories() []chain.Product {
	passesCategory, passesDepartment := compileFilter(b.query.Filter.Category), compileFilter(b.query.Filter.Department)
	return slices.DeleteFunc(slices.Clone(b.catalog.Products), func(product chain.Product) bool {
		return !product.IsCategory() ||
			!passesCategory(product.ID) || !passesDepartment(b.catalog.Departments[product.Department].ID)
	})
}

func compileFilter(ids []string) func(id string) bool {
	isListed := map[string]bool{}
	for _, id := range ids {
		isListed[id] = true
	}
	return func(id string) bool { return ids == nil || isListed[id] }
}

func (b *readableBuilder) addTextColumn(name string, labels []string, codes []uint32) {
	b.columns = append(b.columns, column{name: name, labels: labels, codes: codes})
}

// addDimension adds a column of labels or, where they are ids, one of names and one of ids.
func (b *readableBuilder) addDimension(dimension model.DimensionColumn) {
	header, labels, codes := formatDimension(dimension.Name), dimension.Labels, dimension.Codes
	switch namesByID := indexNames(b.catalog, dimension.Name); {
	case namesByID != nil:
		names := make([]string, len(labels))
		for code, id := range labels {
			names[code] = cmp.Or(namesByID[id], id)
		}
		b.addTextColumn(header, append(names, foldedLabel), b.replaceNullCodes(codes, len(names)))
		b.addTextColumn(header+" ID", labels, codes)
	case strings.HasPrefix(dimension.Name, model.DimensionAttributePrefix):
		b.addTextColumn(header, append(labels, noAttributeLabel), b.replaceNullCodes(codes, len(labels)))
	default:
		b.columns = append(b.columns, column{
			name: header, valueType: readableTypes[dimension.Name], labels: labels, codes: codes,
		})
	}
}

// replaceNullCodes returns codes with replacement for each null in a row of the result.
func (b *readableBuilder) replaceNullCodes(codes []uint32, replacement int) []uint32 {
	codes = slices.Clone(codes)
	for rowIndex, code := range codes[:b.result.RowCount] {
		if code == model.NullCode {
			codes[rowIndex] = uint32(replacement)
		}
	}
	return codes
}

func formatDimension(name string) string {
	switch name {
	case model.DimensionDay:
		return "Date"
	case model.DimensionWeek:
		return "Week starting"
	case model.DimensionUTCHour:
		return "Hour (UTC)"
	}
	name, isAttribute := strings.CutPrefix(name, model.DimensionAttributePrefix)
	header := strings.ToUpper(name[:1]) + strings.ReplaceAll(name[1:], "_", " ")
	if isAttribute {
		header += " (attribute)" // An attribute can have the name of another column.
	}
	return header
}

// indexNames returns the names of a dimension's members by id, or nil if its labels are not ids.
func indexNames(catalog *chain.Catalog, dimension string) map[string]string {
	switch dimension {
	case model.DimensionRegion:
		return indexMembers(catalog.Regions, func(region *chain.Named) chain.Named { return *region })
	case model.DimensionStore:
		return indexMembers(catalog.Stores, func(store *chain.Store) chain.Named { return store.Named })
	case model.DimensionStoreGroup:
		return indexMembers(catalog.StoreGroups, func(group *chain.StoreGroup) chain.Named { return group.Named })
	case model.DimensionDepartment:
		return indexMembers(catalog.Departments, func(department *chain.Department) chain.Named { return department.Named })
	case model.DimensionCategory:
		return indexMembers(catalog.Products, func(product *chain.Product) chain.Named { return product.Named })
	}
	return nil
}

func indexMembers[Member any](members []Member, getNamed func(*Member) chain.Named) map[string]string {
	names := make(map[string]string, len(members))
	for index := range members {
		named := getNamed(&members[index])
		names[named.ID] = named.Name
	}
	return names
}
