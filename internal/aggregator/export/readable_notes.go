package export

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/storesum/storesum/client/model"
)

// The codes of foldingNotes.
const (
	noteFolded = iota
	noteBounded
	noteAbsent
)

var foldingNotes = []string{
	noteFolded:  "Amounts with too few shoppers to show in more detail",
	noteBounded: "May lack folded amounts",
	noteAbsent:  absenceWithheld,
}

const returnsNote = "Returns by sale date arrive for weeks, so recent ones compare too low; compare by return date"

const unverifiedNote = "Unverified, usually until the tills' control totals are sent, " +
	"after a replay if data was lost: %s"

// comparesReturnsBySaleDate reports whether result needs returnsNote.
func comparesReturnsBySaleDate(query *model.Query, result *model.Result) bool {
	return query.RefundBasis != "return_date" && slices.ContainsFunc(result.Measures, func(c model.MeasureColumn) bool {
		name := parseMeasureName(c.Name)
		return (strings.Contains(name.statistic, "_change") || strings.Contains(name.statistic, "_previous")) &&
			name.hasReturns()
	})
}

// maxNamedMembers is the number of members that the Selection column names for each list of the filter.
const maxNamedMembers = 10

// listRowsWithAmounts reports for each row whether it has a non-zero figure of the range itself, or a bound of one.
func (b *readableBuilder) listRowsWithAmounts() []bool {
	hasAmounts, hasOwnColumn := make([]bool, b.rowCount), false
	for _, measure := range b.result.Measures {
		if name := parseMeasureName(measure.Name); name.statistic == "" && name.measure != "compared_count" {
			hasOwnColumn = true
			for rowIndex, value := range measure.Values {
				hasAmounts[rowIndex] = hasAmounts[rowIndex] || value != 0 && value != model.Null
			}
		}
	}
	for rowIndex := 0; rowIndex < b.result.RowCount && !hasOwnColumn; rowIndex++ {
		hasAmounts[rowIndex] = true // The columns do not tell.
	}
	return hasAmounts
}

// isUnboundedRow reports whether a row of the result has no amounts of its own, and may have some without any bound.
func (b *readableBuilder) isUnboundedRow(rowIndex int) bool {
	isNull := func(column model.MeasureColumn) bool { return column.Values[rowIndex] == model.Null }
	return b.result.HasUnboundedRows && !b.hasAmounts[rowIndex] && slices.ContainsFunc(b.result.Measures, isNull)
}

func (b *readableBuilder) addFoldingNotes(isBounded []bool) {
	hasBoundedComparison := b.query.CompareDays != 0 && b.requestsBounds()
	if !hasFoldableFilter(&b.query.Filter) && !slices.ContainsFunc(b.query.GroupBy, isFoldable) && !hasBoundedComparison {
		return
	}
	codes := slices.Repeat([]uint32{model.NullCode}, b.rowCount)
	mayBeFolded, hasFoldedCells := b.mayOmitFoldedRows(), b.mayHaveFoldedCells()
	for rowIndex, coverage := range b.coverages {
		switch {
		case !b.hasAmounts[rowIndex] && coverage.absence != absenceZero:
		case rowIndex >= len(isBounded) && mayBeFolded, rowIndex < len(isBounded) && b.isUnboundedRow(rowIndex):
			codes[rowIndex] = noteAbsent
		case rowIndex < len(isBounded) && isBounded[rowIndex] && (hasFoldedCells || !coverage.isUnverified):
			codes[rowIndex] = noteBounded
		}
	}
	for _, dimension := range b.result.Dimensions {
		for rowIndex, code := range dimension.Codes {
			if code == model.NullCode && isFoldable(dimension.Name) {
				codes[rowIndex] = noteFolded
			}
		}
	}
	b.addTextColumn("Folding note", foldingNotes, codes)
}

// addCoverageNotes says what has not arrived from each row's stores and days, after the reason for an empty row.
func (b *readableBuilder) addCoverageNotes() {
	type noteKey struct {
		*rowCoverage
		hasAmounts bool
		returnNote string
	}
	var notes []string
	codes, codesByKey := make([]uint32, b.rowCount), map[noteKey]uint32{}
	for rowIndex, coverage := range b.coverages {
		key := noteKey{coverage, b.hasAmounts[rowIndex], b.returnNotes[rowIndex]}
		code, found := codesByKey[key]
		if !found {
			note := coverage.note
			if !key.hasAmounts && !strings.HasPrefix(note, coverage.absence) {
				note = strings.Replace(coverage.absence+"; "+note, "; All received", "", 1)
			}
			if key.returnNote != "" {
				note += "; " + key.returnNote
			}
			if b.isSelectionEmpty {
				note = b.filterNote
			} else if b.filterNote != "" {
				note += "; " + b.filterNote
			}
			code, notes = uint32(len(notes)), append(notes, note)
			codesByKey[key] = code
		}
		codes[rowIndex] = code
	}
	b.addTextColumn("Coverage note", notes, codes)
}

// describeLeftOutStores names those of stores of which a comparison leaves out a day of the range.
func (b *readableBuilder) describeLeftOutStores(stores []*coveredStore) string {
	var notes []string
	addNote := func(format string, offset int, set model.StoreSet) {
		var names []string
		for index := 0; index < len(stores) && len(set) > 0; index++ {
			if set.Contains(stores[index].code) {
				names = append(names, cmp.Or(stores[index].Name, stores[index].ID))
			}
		}
		if len(names) > 0 {
			notes = append(notes, fmt.Sprintf(format, formatCount(offset, "day"), formatMembers(names, nil)))
		}
	}
	for index, offset := range []int{b.query.CompareDays, b.query.AlsoCompareDays} {
		leftOut := b.result.Coverage.LeftOut[index]
		addNote("The comparison with %s earlier leaves out days of %s", offset, leftOut.Uncompared)
		addNote("Like for like with %s earlier leaves out days of %s", offset, leftOut.NotLikeForLike)
	}
	return strings.Join(notes, "; ")
}

func (b *readableBuilder) addComparisonNotes() {
	var notes []string
	codes, codesByNote := make([]uint32, b.rowCount), map[string]uint32{"": model.NullCode}
	for rowIndex, coverage := range b.coverages {
		if _, found := codesByNote[coverage.comparisonNote]; !found {
			codesByNote[coverage.comparisonNote], notes = uint32(len(notes)), append(notes, coverage.comparisonNote)
		}
		codes[rowIndex] = codesByNote[coverage.comparisonNote]
	}
	b.addTextColumn("Comparison note", notes, codes)
}

func (b *readableBuilder) addRowStatuses() {
	codes := make([]uint32, b.rowCount)
	for rowIndex, coverage := range b.coverages {
		if coverage.isPartial {
			codes[rowIndex] = 1
		}
	}
	b.addTextColumn("Row status", []string{model.StatusComplete, model.StatusPartial}, codes)
}

// formatMembers lists up to maxNamedMembers of ids, by name where namesByID has one.
func formatMembers(ids []string, namesByID map[string]string) string {
	var names []string
	for _, id := range ids[:min(len(ids), maxNamedMembers)] {
		names = append(names, cmp.Or(namesByID[id], id))
	}
	text := strings.Join(names, ", ")
	if len(ids) > len(names) {
		text += fmt.Sprintf(" and %d more", len(ids)-len(names))
	}
	return text
}

// addSelection names the query's filter, if it has one. That includes the regions of a limited token.
func (b *readableBuilder) addSelection() {
	var parts []string
	addList := func(dimension string, ids []string) {
		if len(ids) > 0 {
			parts = append(parts, formatDimension(dimension)+": "+formatMembers(ids, indexNames(b.catalog, dimension)))
		}
	}
	filter := &b.query.Filter
	addList(model.DimensionRegion, filter.Region)
	addList(model.DimensionStoreGroup, filter.StoreGroup)
	for _, name := range slices.Sorted(maps.Keys(filter.Attribute)) {
		addList(model.DimensionAttributePrefix+name, filter.Attribute[name])
	}
	addList(model.DimensionStore, filter.Store)
	addList(model.DimensionDepartment, filter.Department)
	addList(model.DimensionCategory, filter.Category)
	var hours []string
	for _, hour := range filter.HourOfDay {
		hours = append(hours, fmt.Sprint(hour))
	}
	addList(model.DimensionHourOfDay, hours)
	if len(parts) > 0 {
		b.addTextColumn("Selection", []string{strings.Join(parts, "; ")}, make([]uint32, b.rowCount))
	}
}
