// Package explain splits a change of sales by its factors, and ranks the regions, stores and categories behind it. It
// reads one batch of ordinary queries and nothing else, so it discloses nothing new. See docs/reference/explain.md.
package explain

import (
	"cmp"
	"slices"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/estimate"
	"github.com/storesum/storesum/internal/refusal"
)

const (
	defaultLimit = 10
	maxLimit     = 1000
)

// The columns of the total comparison, which includes the stores that opened, closed or were shut.
const (
	currentSuffix, previousSuffix = "_current_total", "_previous_total"

	currentColumn  = model.MeasureSalesCents + currentSuffix
	previousColumn = model.MeasureSalesCents + previousSuffix
	changeColumn   = model.MeasureSalesCents + "_total_change"
	lowColumn      = changeColumn + "_low"
	highColumn     = changeColumn + "_high"
)

// The indexes of the batch's queries.
const (
	basketsIndex = iota
	regionsIndex
	storesIndex
	categoriesIndex
)

func buildQueries(request *model.ExplainRequest) []model.Query {
	buildQuery := func(groupBy []string, columns ...string) model.Query {
		return model.Query{
			From: request.From, To: request.To, Range: request.Range, Filter: request.Filter,
			CompareDays: request.CompareDays, GroupBy: groupBy, Columns: columns, AllowPartial: true,
		}
	}
	buildRankingQuery := func(dimension string, extraColumns ...string) model.Query {
		columns := []string{currentColumn, previousColumn, changeColumn, lowColumn, highColumn}
		return buildQuery([]string{dimension}, append(columns, extraColumns...)...)
	}
	const footfall, units = model.MeasureFootfall, model.MeasureUnits
	baskets := buildQuery(nil, footfall+currentSuffix, footfall+previousSuffix)
	baskets.Filter.Department, baskets.Filter.Category = nil, nil
	return []model.Query{
		basketsIndex: baskets,
		regionsIndex: buildRankingQuery(model.DimensionRegion, model.MeasureSalesCents),
		storesIndex:  buildRankingQuery(model.DimensionStore),
		categoriesIndex: buildRankingQuery(model.DimensionCategory,
			footfall+currentSuffix, footfall+previousSuffix, units+currentSuffix, units+previousSuffix),
	}
}

// ExplainChange answers request from one call of execute.
func ExplainChange(execute estimate.ExecuteFunc, request *model.ExplainRequest) (*model.Explanation, error) {
	if request.CompareDays == 0 {
		return nil, refusal.New(refusal.Invalid, "compare_days is required, such as 7 or 364")
	}
	if request.Limit < 0 || request.Limit > maxLimit {
		return nil, refusal.New(refusal.Invalid, "limit is %d; expected 1 to %d", request.Limit, maxLimit)
	}
	batch, err := execute.ReadBatch(buildQueries(request)...)
	if err != nil {
		return nil, err
	}
	regions := batch.Results[regionsIndex]
	reply := &model.Explanation{
		EstimateBasis: estimate.DescribeBasis(batch), From: regions.From, To: regions.To,
		IsExact:       !slices.ContainsFunc(batch.Results, func(result *model.Result) bool { return !result.IsExact }),
		Uncompared:    (&model.Result{Directory: batch.Directory}).ListStoreIDs(batch.LeftOut[0].Uncompared),
		SalesCents:    regions.GetTotal(model.MeasureSalesCents),
		CurrentCents:  convertNull(regions.GetTotal(currentColumn)),
		PreviousCents: convertNull(regions.GetTotal(previousColumn)),
	}
	if regions.GetTotal(changeColumn) == model.Null {
		empty := model.Ranking{Rows: []model.Contribution{}}
		reply.Categories, reply.Regions, reply.Stores = empty, empty, empty
		return reply, nil
	}
	reply.Change = new(readChange(regions.GetTotal))
	buildRanking := func(contributions []model.Contribution) model.Ranking {
		return rankContributions(contributions, reply.Change.Cents, cmp.Or(request.Limit, defaultLimit))
	}
	var categories []model.Contribution
	categories, reply.Parts = splitChange(batch.Results[categoriesIndex], regions, batch.Results[basketsIndex])
	reply.Categories = buildRanking(categories)
	reply.Regions = buildRanking(listContributions(regions))
	reply.Stores = buildRanking(listContributions(batch.Results[storesIndex]))
	return reply, nil
}

func convertNull(value int64) *int64 {
	if value == model.Null {
		return nil
	}
	return new(value)
}

func readChange(getValue func(column string) int64) model.Change {
	return model.Change{
		Cents: getValue(changeColumn), LowCents: convertNull(getValue(lowColumn)),
		HighCents: convertNull(getValue(highColumn)),
	}
}

// readContribution returns false for a folded row, and for one with neither a change nor a proven direction.
func readContribution(row model.Row, dimension string) (model.Contribution, bool) {
	id, isMember := row.GetLabel(dimension)
	contribution := model.Contribution{
		ID: id, CurrentCents: convertNull(row.GetValue(currentColumn)),
		PreviousCents: convertNull(row.GetValue(previousColumn)), Change: readChange(row.GetValue),
	}
	switch change := &contribution.Change; {
	case change.Cents != model.Null:
	case change.LowCents != nil && *change.LowCents > 0:
		change.Cents, contribution.IsBound = *change.LowCents, true
	case change.HighCents != nil && *change.HighCents < 0:
		change.Cents, contribution.IsBound = *change.HighCents, true
	default:
		return contribution, false
	}
	return contribution, isMember
}

func listContributions(result *model.Result) []model.Contribution {
	contributions := make([]model.Contribution, 0, result.RowCount)
	for row := range result.IterateRows() {
		if contribution, isKnown := readContribution(row, result.Dimensions[0].Name); isKnown {
			contributions = append(contributions, contribution)
		}
	}
	return contributions
}

// splitChange splits the change in the total of totals category by category, so that a shift between cheap and
// expensive categories does not count as a change of price.
func splitChange(categories, totals, baskets *model.Result) ([]model.Contribution, model.ChangeParts) {
	var sum model.ChangeParts
	contributions := make([]model.Contribution, 0, categories.RowCount)
	// remainders holds the previous and the current sales that no split category has.
	var remainders [2]side
	suffixes := [2]string{previousSuffix, currentSuffix}
	for index, suffix := range suffixes {
		remainders[index].allBaskets = baskets.GetTotal(model.MeasureFootfall + suffix)
		remainders[index].salesCents = totals.GetTotal(model.MeasureSalesCents + suffix)
	}
	for row := range categories.IterateRows() {
		contribution, isKnown := readContribution(row, model.DimensionCategory)
		if !isKnown {
			continue
		}
		contribution.Parts = &model.ChangeParts{UnsplitCents: contribution.Change.Cents}
		if !contribution.IsBound {
			sides := remainders
			for index, suffix := range suffixes {
				sides[index].baskets = row.GetValue(model.MeasureFootfall + suffix)
				sides[index].units = row.GetValue(model.MeasureUnits + suffix)
				sides[index].salesCents = row.GetValue(model.MeasureSalesCents + suffix)
				remainders[index].salesCents -= sides[index].salesCents
			}
			*contribution.Parts = splitCategory(sides[0], sides[1])
			addParts(&sum, *contribution.Parts)
		}
		contributions = append(contributions, contribution)
	}
	addParts(&sum, splitByBaskets(remainders[0], remainders[1]))
	return contributions, sum
}

// rankContributions reorders contributions. It omits one without a change, unless its parts offset each other.
func rankContributions(contributions []model.Contribution, changeCents int64, limit int) model.Ranking {
	contributions = slices.DeleteFunc(contributions, func(c model.Contribution) bool {
		return c.Change.Cents == 0 && (c.Parts == nil || *c.Parts == model.ChangeParts{})
	})
	slices.SortFunc(contributions, func(a, b model.Contribution) int {
		if order := compareMagnitudes(b.Change.Cents, a.Change.Cents); order != 0 {
			return order
		}
		return cmp.Compare(a.ID, b.ID)
	})
	rowCount := min(limit, len(contributions))
	ranking := model.Ranking{
		Rows: contributions[:rowCount], OtherCount: len(contributions) - rowCount, UnattributedCents: changeCents,
	}
	for index, contribution := range contributions {
		ranking.UnattributedCents -= contribution.Change.Cents
		if index >= rowCount {
			ranking.OtherCents += contribution.Change.Cents
		}
	}
	return ranking
}
