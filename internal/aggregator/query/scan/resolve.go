package scan

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"unsafe"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/refusal"
	"github.com/storesum/storesum/internal/wire/querypb"
)

// columnList holds the columns and the order of a result. Queries that differ only in dates and ids share one.
type columnList struct {
	columns      []outputColumn
	columnNames  []string
	orderBy      *outputColumn
	isDescending bool
}

// Presentation is the part of a query that only the coordinator needs.
type Presentation struct {
	dimensionNames []string
	*columnList
	offset, limit                   int
	CoverageDetails                 bool
	awaitsReturns, withholdsReturns bool // See resolvePendingReturns.
}

func newInvalidError(format string, arguments ...any) error {
	return refusal.New(refusal.Invalid, format, arguments...)
}

func (p *Presentation) estimateBytes() (byteCount int) {
	for _, name := range p.dimensionNames {
		byteCount += 16 + len(name)
	}
	return byteCount + p.countBytes()/columnListShareCount
}

// columnListShareCount is a low estimate of the number of cached queries that keep one columnList.
const columnListShareCount = 4

func (l *columnList) countBytes() int {
	return cap(l.columns) * int(unsafe.Sizeof(outputColumn{})+unsafe.Sizeof(""))
}

// resolveQuery is Planner.ResolveQuery without a cache.
func (p *Planner) resolveQuery(query *model.Query, getToday func() cell.Day) (*querypb.Spec, *Presentation, error) {
	l, spec := p.layout, &querypb.Spec{AllowPartial: query.AllowPartial}
	output := &Presentation{dimensionNames: slices.Clone(query.GroupBy), CoverageDetails: query.CoverageDetails}
	err := cmp.Or(
		resolveDates(l, query, getToday, spec),
		resolveOffsets(query, spec),
		resolveRefundBasis(query.RefundBasis, spec),
		resolveFilter(l, &query.Filter, spec),
		resolveDimensions(l, query.GroupBy, spec),
		p.resolveColumns(query, spec, output),
		resolvePendingReturns(query, l.Catalog.CorrectionWindowDays, getToday, spec, output),
		resolveLimit(query, output),
		resolveMinVersions(l, query.MinVersions, spec),
	)
	if err != nil {
		return nil, nil, err
	}
	p.measures.resolveTop(spec, output)
	return spec, output, nil
}

// resolvedColumns is the result of measureSet.resolveColumns. spec has only the fields that it uses.
type resolvedColumns struct {
	columnList
	spec *querypb.Spec
	err  error
}

// resolveColumns caches measureSet.resolveColumns, which would be most of the work for a query that is not cached.
func (p *Planner) resolveColumns(query *model.Query, spec *querypb.Spec, output *Presentation) error {
	// The columns depend on whether there is a filter, and on whether it has one category, but on no id.
	departmentCount, categoryCount := min(len(spec.Departments), 1), min(len(spec.Categories), 2)
	hours, comparisonCount := min(spec.Hours, 1), len(listOffsets(spec))
	key := binary.AppendUvarint(make([]byte, 0, 2048), uint64(spec.Dimensions))
	key = append(key, byte(departmentCount), byte(categoryCount), byte(hours), byte(comparisonCount))
	key = appendStrings(appendStrings(appendFlag(key, query.Bounds), query.Columns), query.Measures)
	resolved := p.columnLists.GetValue(append(key, query.OrderBy...), func() (*resolvedColumns, int) {
		r := &resolvedColumns{spec: &querypb.Spec{
			Dimensions: spec.Dimensions, Hours: hours,
			Departments: make([]uint32, departmentCount), Categories: make([]uint32, categoryCount),
			CompareDays: int32(min(comparisonCount, 1)), AlsoCompareDays: int32(comparisonCount / 2),
		}}
		r.err = p.measures.resolveColumns(query, r.spec, &r.columnList)
		return r, r.countBytes() + len(key) // An error quotes a name.
	})
	output.columnList, spec.Measures, spec.Sides = &resolved.columnList, resolved.spec.Measures, resolved.spec.Sides
	spec.HasBounds, spec.HasFoldedRows = resolved.spec.HasBounds, resolved.spec.HasFoldedRows
	return resolved.err
}

func resolveLimit(query *model.Query, output *Presentation) error {
	if query.Limit < 0 || query.Offset < 0 {
		return newInvalidError("limit %d or offset %d is negative", query.Limit, query.Offset)
	}
	output.offset, output.limit = min(query.Offset, maxListedRows), min(cmp.Or(query.Limit, maxListedRows), maxListedRows)
	return nil
}

func resolveDates(l *layout.Layout, query *model.Query, getToday func() cell.Day, spec *querypb.Spec) error {
	from, to := query.From, query.To
	if query.Range != "" && from+to != "" {
		return newInvalidError("range %q replaces from and to; remove it or them", query.Range)
	}
	if query.Range != "" {
		days, err := l.Catalog.ResolveRange(query.Range, getToday())
		if err != nil {
			return newInvalidError("range: %v", err)
		}
		from, to = days.First.String(), days.Last.String()
	}
	first, err := cell.ParseDay(from)
	if err != nil {
		return newInvalidError("from: %v", err)
	}
	last, err := cell.ParseDay(to)
	if err != nil {
		return newInvalidError("to: %v", err)
	}
	if first > last {
		return newInvalidError("from %s is after to %s", first, last)
	}
	spec.FirstDay, spec.LastDay = int32(first), int32(last)
	return nil
}

func resolveOffsets(query *model.Query, spec *querypb.Spec) error {
	checkOffset := func(field string, offset int) error {
		if offset < 0 || offset > int(spec.FirstDay) {
			return newInvalidError("%s %d is not from 1 to %d; use 7 for last week or 364 for last year",
				field, offset, spec.FirstDay)
		}
		return nil
	}
	if query.AlsoCompareDays != 0 && query.CompareDays == 0 {
		return newInvalidError("also_compare_days %d needs compare_days", query.AlsoCompareDays)
	}
	spec.CompareDays, spec.AlsoCompareDays = int32(query.CompareDays), int32(query.AlsoCompareDays)
	return cmp.Or(checkOffset("compare_days", query.CompareDays), checkOffset("also_compare_days", query.AlsoCompareDays))
}

// listOffsets returns the number of days by which each comparison looks back.
func listOffsets(spec *querypb.Spec) []cell.Day {
	offsets := []cell.Day{cell.Day(spec.CompareDays), cell.Day(spec.AlsoCompareDays), 0}
	return offsets[:slices.Index(offsets, 0)]
}

func resolveRefundBasis(basis string, spec *querypb.Spec) error {
	spec.RefundsByReturnDate = basis == "return_date"
	if basis != "" && basis != "sale_date" && !spec.RefundsByReturnDate {
		return newInvalidError("refund_basis %q is unknown; use sale_date or return_date", basis)
	}
	return nil
}

func resolveDimensions(l *layout.Layout, names []string, spec *querypb.Spec) error {
	for position, name := range names {
		d := layout.Dimension(slices.Index(layout.DimensionNames, name))
		attribute, isAttribute := strings.CutPrefix(name, model.DimensionAttributePrefix)
		switch {
		case slices.Contains(names[:position], name):
			return newInvalidError("group_by lists %q twice", name)
		case isAttribute && !l.HasAttribute(attribute):
			return newAttributeError(l, "group_by", attribute)
		case isAttribute:
			spec.GroupedAttributes = append(spec.GroupedAttributes, attribute)
		case d < 0:
			return newInvalidError("group_by has the unknown dimension %q; use %s or %sNAME",
				name, strings.Join(layout.DimensionNames, ", "), model.DimensionAttributePrefix)
		case d == layout.DimensionUTCHour && spec.CompareDays != 0:
			return newInvalidError("compare_days pairs local hours; use hour instead of utc_hour in group_by")
		default:
			spec.Dimensions |= 1 << d
		}
	}
	if layout.DimensionSet(spec.Dimensions).Has(layout.DimensionStoreGroup) {
		return checkDisjointGroups(l, spec)
	}
	return nil
}

func newAttributeError(l *layout.Layout, field, name string) error {
	return newInvalidError("%s has the unknown store attribute %q; the chain file has %q",
		field, name, slices.Sorted(maps.Keys(l.Attributes)))
}

// checkDisjointGroups returns an error if a store that passes filter.region and filter.store is in two of the selected
// groups. Those filters hold the limits of the token, so the error names no store that the caller may not see.
func checkDisjointGroups(l *layout.Layout, spec *querypb.Spec) error {
	groups := spec.StoreGroups
	if len(groups) == 0 {
		return newInvalidError("group_by has store_group, so filter.store_group must list the groups to compare")
	}
	for position, group := range groups {
		for _, code := range l.Catalog.StoreGroups[group].Stores {
			other := l.FindStoreGroup(groups[:position], code)
			if other != model.NullCode && layout.PassesFilter(spec.Stores, code) &&
				layout.PassesFilter(spec.Regions, uint32(l.Catalog.Stores[code].Region)) {
				return newInvalidError("group_by has store_group, but store %q is in both %q and %q; query each group alone",
					l.Catalog.Stores[code].ID, l.StoreGroups.Labels[other], l.Catalog.StoreGroups[group].ID)
			}
		}
	}
	return nil
}

func resolveFilter(l *layout.Layout, filter *model.Filter, spec *querypb.Spec) error {
	for _, name := range slices.Sorted(maps.Keys(filter.Attribute)) {
		if !l.HasAttribute(name) {
			return newAttributeError(l, "filter.attribute", name)
		}
		resolved := &querypb.AttributeFilter{Name: name}
		values := append([]string{}, filter.Attribute[name]...)
		err := resolveIDs(&resolved.Values, model.DimensionAttributePrefix+name, values, l.Attributes[name].FindRank)
		if err != nil {
			return err
		}
		spec.AttributeFilters = append(spec.AttributeFilters, resolved)
	}
	findGroup := func(id string) (int, bool) {
		rank, found := l.StoreGroups.FindRank(id)
		return slices.Index(l.StoreGroups.Ranks, uint32(rank)), found
	}
	return cmp.Or(
		resolveIDs(&spec.Regions, model.DimensionRegion, filter.Region, newFinder(l.Index.Regions)),
		resolveIDs(&spec.Stores, model.DimensionStore, filter.Store, newFinder(l.Index.Stores)),
		resolveIDs(&spec.StoreGroups, model.DimensionStoreGroup, filter.StoreGroup, findGroup),
		resolveIDs(&spec.Departments, model.DimensionDepartment, filter.Department, newFinder(l.Index.Departments)),
		resolveIDs(&spec.Categories, model.DimensionCategory, filter.Category, newFinder(l.Index.Categories)),
		resolveHours(filter.HourOfDay, spec),
	)
}

func resolveHours(hours []int, spec *querypb.Spec) error {
	if hours != nil && len(hours) == 0 {
		return newEmptyFilterError(model.DimensionHourOfDay)
	}
	for _, hour := range hours {
		if hour < 0 || hour >= cell.HoursPerDay {
			return newInvalidError("filter.hour_of_day has %d, which is not from 0 to 23", hour)
		}
		spec.Hours |= 1 << hour
	}
	return nil
}

// newEmptyFilterError refuses an empty list, which one caller would read as everything and another as nothing.
func newEmptyFilterError(field string) error {
	return newInvalidError("filter.%s is an empty list; list at least one value, or omit it to select all", field)
}

func newFinder[Code int | uint32 | cell.Product](codesByID map[string]Code) func(string) (int, bool) {
	return func(id string) (int, bool) {
		code, found := codesByID[id]
		return int(code), found
	}
}

// resolveIDs sets output to the distinct codes of ids in ascending order.
func resolveIDs(output *[]uint32, field string, ids []string, findCode func(string) (int, bool)) error {
	if ids != nil && len(ids) == 0 {
		return newEmptyFilterError(field)
	}
	var codes model.StoreSet
	for _, id := range ids {
		code, found := findCode(id)
		if !found {
			return newInvalidError("filter.%s has the unknown id %q", field, id)
		}
		codes.Add(uint32(code))
	}
	*output = slices.AppendSeq(make([]uint32, 0, len(ids)), codes.IterateCodes())
	return nil
}

func resolveMinVersions(l *layout.Layout, minVersions map[string]uint64, spec *querypb.Spec) error {
	for id, version := range minVersions {
		code, found := l.Index.Stores[id]
		if !found {
			return newInvalidError("min_versions has the unknown store id %q", id)
		}
		if version > 0 {
			spec.MinVersionStores, spec.MinVersions = append(spec.MinVersionStores, code), append(spec.MinVersions, version)
		}
	}
	return nil
}

// isValidSpec reports whether a peer's spec is safe to plan.
func (p *Planner) isValidSpec(spec *querypb.Spec) bool {
	l := p.layout
	isBelow := func(codes []uint32, limit int) bool { return len(codes) == 0 || int(slices.Max(codes)) < limit }
	isAscending := func(codes []uint32, limit int) bool {
		return isBelow(codes, limit) && slices.IsSorted(codes) && len(slices.Compact(slices.Clone(codes))) == len(codes)
	}
	attributes := slices.Clone(spec.GroupedAttributes)
	for _, filter := range spec.AttributeFilters {
		attributes = append(attributes, filter.Name)
	}
	c := l.Catalog
	return min(spec.CompareDays, spec.AlsoCompareDays) >= 0 &&
		slices.IsSorted([]int32{max(spec.CompareDays, spec.AlsoCompareDays), spec.FirstDay, spec.LastDay}) &&
		spec.LastDay <= int32(cell.MaxDay) && p.measures.isValidTop(spec) && spec.Hours < 1<<cell.HoursPerDay &&
		isAscending(spec.Regions, len(c.Regions)) && isAscending(spec.Stores, len(c.Stores)) &&
		isAscending(spec.Departments, len(c.Departments)) && isAscending(spec.Categories, len(c.Products)) &&
		isAscending(spec.StoreGroups, len(c.StoreGroups)) && len(slices.DeleteFunc(attributes, l.HasAttribute)) == 0 &&
		len(spec.MinVersions) == len(spec.MinVersionStores) && isBelow(spec.MinVersionStores, len(c.Stores))
}
