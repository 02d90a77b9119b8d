package alert

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/export"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// maxIncompleteShare is the share of a row's stores that may lack data when its amount is judged. Some stores of a
// large chain are offline on any day. The dashboard's chart draws a point by the same rule.
const maxIncompleteShare = 0.02

const (
	shareStatistic = "_share_bp"
	// foldingCaveat follows from the rule alone, since a shared result's folded cells can be those of other stores.
	foldingCaveat = "Folded sales may also belong to these products or hours. The dashboard has their bounds."
)

func describeColumn(rule *model.Rule, catalog *chain.Catalog) export.Column {
	return export.DescribeColumn(rule.Column, &rule.Query, catalog.GetCurrencyDecimals())
}

func formatCondition(rule *model.Rule, column export.Column) string {
	if rule.Above != nil {
		return column.Header + " is above " + column.FormatValue(*rule.Above)
	}
	return column.Header + " is below " + column.FormatValue(*rule.Below)
}

// needsCompleteRows reports whether missing data can make the rule's condition true. A like-for-like change leaves it
// out of both sides, and a ratio out of both operands.
func needsCompleteRows(rule *model.Rule, column export.Column) bool {
	isLikeForLike := strings.HasPrefix(column.Statistic, "_change")
	return column.Statistic == shareStatistic || rule.Below != nil && !isLikeForLike && !column.IsRatio
}

func checkThresholdRule(rule *model.Rule, catalog *chain.Catalog) error {
	allowed := model.Rule{Query: rule.Query, Column: rule.Column, Above: rule.Above, Below: rule.Below}
	err := cmp.Or(checkFields(rule, allowed, "query, column, and above or below"),
		checkRepeatedQuery(&rule.Query, catalog))
	switch {
	case err != nil:
		return err
	case rule.Column == "" || (rule.Above == nil) == (rule.Below == nil):
		return newInvalidError("a rule of kind threshold needs a column, and either above or below")
	case len(rule.Query.Measures)+len(rule.Query.Columns) > 0 || rule.Query.Bounds:
		return newInvalidError("column replaces the measures, columns and bounds of a threshold's query; remove them")
	}
	if days, _ := catalog.ResolveRange(rule.Query.Range, cell.MaxDay); days.Last == cell.MaxDay &&
		needsCompleteRows(rule, describeColumn(rule, catalog)) {
		return newInvalidError("range %s is never complete, so missing hours would decide %.80s; "+
			"use a range that has ended, or a like-for-like change such as sales_cents_change_bp", rule.Query.Range, rule.Column)
	}
	return nil
}

// listThresholdChecks returns the check of the current period, which is the range's first date. An earlier period has
// one too until it is complete, or for a day, since its last hours and its offline stores arrive later.
func listThresholdChecks(e *evaluation) []check {
	today := e.getToday()
	lastDay := min(e.progress.Day, today)
	first := e.resolveRange(lastDay).First
	for lastDay < today && e.resolveRange(lastDay+1).First == first {
		lastDay++
	}
	maps.DeleteFunc(e.progress.Reported, func(period string, _ []uint64) bool { return period < first.String() })
	checks := []check{buildThresholdCheck(e, today)}
	if lastDay >= today {
		return checks
	}
	earlier := buildThresholdCheck(e, lastDay)
	judgeRows := earlier.judge
	earlier.judge = func(ctx context.Context, r *reading, stores selection) error {
		isComplete := len(stores.filterCodes(r.incomplete)) == 0
		if isComplete || lastDay < today-1 && len(stores.filterCodes(r.Coverage.Unavailable)) == 0 {
			e.progress.Day, e.needsAnotherRound = lastDay+1, lastDay < today-1
		}
		return judgeRows(ctx, r, stores)
	}
	return append(checks, earlier)
}

func buildThresholdCheck(e *evaluation, today cell.Day) check {
	scope, days := e.principal.GetScope(), e.resolveRange(today)
	column := describeColumn(&e.Rule, scope.Catalog)
	query := buildDatedQuery(e.Query, days)
	query.Columns = []string{e.Column}
	// A share depends on the other stores, and so does whether an earlier total is null.
	isRowIndependent := column.Statistic != shareStatistic && !strings.Contains(column.Statistic, "total") &&
		query.OrderBy == "" && query.Limit == 0 && query.Offset == 0
	hasOneStore := len(query.Filter.Store) == 1 || len(scope.ListStoreIDs()) == 1
	if isRowIndependent && hasOneStore && len(query.GroupBy) == 0 {
		query.GroupBy = []string{model.DimensionStore}
	}
	return check{
		query: query, isSeparable: isRowIndependent && slices.Equal(query.GroupBy, []string{model.DimensionStore}),
		judge: func(_ context.Context, r *reading, stores selection) error {
			judgeThreshold(e, days, column, r, stores)
			return nil
		},
	}
}

func judgeThreshold(e *evaluation, days cell.DayRange, column export.Column, r *reading, stores selection) {
	values, rows := r.Measures[0].Values, r.listNamedRows(stores)
	var incompleteRows []bool
	if needsCompleteRows(&e.Rule, column) {
		incompleteRows = r.findIncompleteRows(column.Statistic == shareStatistic)
	}
	var passedRows []int
	for _, row := range rows {
		value := values[row]
		hasPassed := e.Above != nil && value > *e.Above || e.Below != nil && value < *e.Below && value != model.Null
		if hasPassed && (incompleteRows == nil || !incompleteRows[row]) {
			passedRows = append(passedRows, row)
		}
	}
	period := days.First.String()
	indexes, keys, newKeys := selectNewFindings(e.progress.Reported[period], len(passedRows), func(index int) uint64 {
		return xxh3.HashString(r.joinLabels(passedRows[index], func(string) bool { return true }))
	})
	if len(indexes) == 0 {
		return
	}
	e.progress.setReported(period, mergeKeys(e.progress.Reported[period], keys))
	sign := 1
	if e.Above != nil {
		sign = -1
	}
	slices.SortStableFunc(indexes, func(a, b int) int {
		return sign * cmp.Compare(values[passedRows[a]], values[passedRows[b]])
	})
	summary := formatCondition(&e.Rule, column) + ", " + formatDays(days)
	notification := buildNotification(days, summary, indexes, func(index int) model.Finding {
		row := passedRows[index]
		finding, names := model.Finding{Labels: map[string]string{}, Value: new(values[row])}, []string{}
		for _, dimension := range r.Dimensions {
			label, _ := dimension.GetLabel(row)
			finding.Labels[dimension.Name], names = label, append(names, r.index.formatLabel(dimension.Name, label))
		}
		finding.Text = cmp.Or(strings.Join(names, ", "), "Total") + ": " + column.FormatValue(values[row])
		return finding
	})
	notification.Caveats = r.listCaveats(stores)
	if column.MayOmitFoldedCells {
		notification.Caveats = append(notification.Caveats, foldingCaveat)
	}
	e.addNotification(notification, stores, period, newKeys)
}

// listNamedRows returns the rows of stores that have a label in each dimension, which leaves out the folded ones.
func (r *reading) listNamedRows(stores selection) (rows []int) {
	if !stores.isWhole {
		rowsByCode := deriveOnce(r, "rows by store", func() map[uint32]int {
			rowsByCode := make(map[uint32]int, r.RowCount)
			for row := range r.RowCount {
				id, _ := r.Dimensions[0].GetLabel(row)
				rowsByCode[r.index.Stores[id]] = row
			}
			return rowsByCode
		})
		for _, code := range stores.codes {
			if row, found := rowsByCode[code]; found {
				rows = append(rows, row)
			}
		}
		return rows
	}
	return deriveOnce(r, "named rows", func() []int {
		for row := range r.RowCount {
			if !slices.ContainsFunc(r.Dimensions, func(d model.DimensionColumn) bool { return d.Codes[row] == model.NullCode }) {
				rows = append(rows, row)
			}
		}
		return rows
	})
}

// joinLabels returns a key of the row's labels in the dimensions that pass isIncluded.
func (r *reading) joinLabels(row int, isIncluded func(dimension string) bool) (key string) {
	for index := range r.Dimensions {
		if dimension := &r.Dimensions[index]; isIncluded(dimension.Name) {
			label, _ := dimension.GetLabel(row)
			key += label + "\x00"
		}
	}
	return key
}

// findIncompleteRows marks each row of which over maxIncompleteShare of the stores lack data or, with isShare, each row
// if that holds for the total.
func (r *reading) findIncompleteRows(isShare bool) []bool {
	return deriveOnce(r, "incomplete rows", func() []bool {
		isIncomplete, storeLabels := make([]bool, r.RowCount), r.listStoreLabels()
		storeCounts, incompleteCounts := map[string]int{}, map[string]int{}
		for _, code := range r.getWholeSelection().codes {
			key := ""
			for _, dimension := range r.Dimensions {
				if getLabel := storeLabels[dimension.Name]; getLabel != nil {
					key += getLabel(&r.index.catalog.Stores[code]) + "\x00"
				}
			}
			storeCounts[key]++
			if r.incomplete.Contains(code) {
				incompleteCounts[key]++
			}
		}
		for _, row := range r.IncompleteRows {
			if row < r.RowCount {
				key := r.joinLabels(row, func(dimension string) bool { return storeLabels[dimension] != nil })
				isIncomplete[row] = float64(incompleteCounts[key]) > maxIncompleteShare*float64(storeCounts[key])
			}
		}
		if isShare && float64(r.incomplete.Count()) > maxIncompleteShare*float64(len(r.getWholeSelection().codes)) {
			return slices.Repeat([]bool{true}, r.RowCount)
		}
		return isIncomplete
	})
}

// listStoreLabels returns a store's label, for each dimension of the result that divides the stores.
func (r *reading) listStoreLabels() map[string]func(*chain.Store) string {
	catalog := r.index.catalog
	labels := map[string]func(*chain.Store) string{
		model.DimensionStore:  func(store *chain.Store) string { return store.ID },
		model.DimensionRegion: func(store *chain.Store) string { return catalog.Regions[store.Region].ID },
	}
	groupIDs := map[chain.StoreCode]string{}
	labels[model.DimensionStoreGroup] = func(store *chain.Store) string { return groupIDs[store.Code] }
	for _, group := range catalog.StoreGroups {
		if slices.Contains(r.query.Filter.StoreGroup, group.ID) {
			for _, code := range group.Stores {
				groupIDs[code] = group.ID
			}
		}
	}
	for _, dimension := range r.query.GroupBy {
		if name, isAttribute := strings.CutPrefix(dimension, model.DimensionAttributePrefix); isAttribute {
			labels[dimension] = func(store *chain.Store) string { return store.Attributes[name] }
		}
	}
	return labels
}
