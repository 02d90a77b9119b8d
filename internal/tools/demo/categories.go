package demo

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/tools/oracle"
	"github.com/storesum/storesum/internal/tools/simulate"
)

// measuredWeek is Sunday, February 7, 2027 to Saturday. The replay starts a week earlier.
var measuredWeek = cell.GetWeek(cell.GetDay(time.Date(2027, 2, 7, 0, 0, 0, 0, time.UTC)))

// promotedRanks holds the ranks by popularity of the categories whose demand rises in measuredWeek.
var promotedRanks = []int{10, 50, 150, 250, 350}

const (
	promotionFactor = 1.25
	// A row is bounded if its bounds differ by at most 1/boundedRatio of the lower one.
	boundedRatio = 50
)

// BoundsSummary describes the bounds of the sales in the rows of one query, apart from its folded rows.
type BoundsSummary struct {
	RowCount int `json:"row_count"`
	// BoundedCount counts the rows whose bounds are within 2%, and BoundedShare is their fraction of the tills' sales.
	BoundedCount int     `json:"bounded_count"`
	BoundedShare float64 `json:"bounded_share"`
	NullCount    int     `json:"null_count"`
}

// Promotion holds the like-for-like change of a promoted category: that of the tills, and its bounds.
type Promotion struct {
	Category string `json:"category"`
	Rank     int    `json:"rank"`
	ChangeBP int64  `json:"change_bp"`
	LowBP    int64  `json:"low_bp"`
	HighBP   int64  `json:"high_bp"`
	// IsCertain means that the bounds prove a rise.
	IsCertain bool `json:"is_certain"`
}

// CategoryReport holds the results of RunCategories. Each summary is of the whole chain, unless it is by store.
type CategoryReport struct {
	Seed             uint64          `json:"seed"`
	TransactionCount int             `json:"transaction_count"`
	WeekCategories   BoundsSummary   `json:"week_categories"`
	WeekDepartments  BoundsSummary   `json:"week_departments"`
	WeekByStore      BoundsSummary   `json:"week_categories_by_store"`
	DayCategories    BoundsSummary   `json:"day_categories"`
	Promotions       []Promotion     `json:"promotions"`
	StockOuts        StockOutSummary `json:"stock_outs"`
	HourlyErrors     HourlyErrors    `json:"hourly_category_errors"`
}

// RunCategories replays two weeks and a day hour by hour, with no settle, and measures the category figures of the
// second week against the tills. A bound that excludes the tills' figure is an error.
func RunCategories(ctx context.Context, options ClusterOptions) (CategoryReport, error) {
	report := CategoryReport{Seed: options.Chain.Seed}
	// 03:00 UTC precedes midnight in every simulated zone.
	start := (measuredWeek.First - cell.DaysPerWeek).Time().Add(3*time.Hour + ReleaseDelay)
	err := runSession(ctx, options, start, func(s *session) (err error) {
		s.skipPartialDay()
		for _, store := range s.Stores {
			store.categorySales = oracle.CategorySales{}
			for _, rank := range promotedRanks {
				s.chain.DemandChanges = append(s.chain.DemandChanges, simulate.DemandChange{
					StoreID: store.ID, CategoryIndex: rank, Factor: promotionFactor,
					Start: store.GetDayStart(measuredWeek.First), End: store.GetDayStart(measuredWeek.Last + 1),
				})
			}
		}
		trial := plantStockOuts(s, options.Chain.Seed)
		for end := s.Stores[0].GetDayStart(stockOutDay).Add(22 * time.Hour); s.Now.Before(end); {
			if err := s.advanceHours(ctx, 1); err != nil {
				return err
			}
			if err := trial.readList(ctx); err != nil {
				return err
			}
		}
		report.TransactionCount, report.StockOuts = s.CountUploads(), trial.summarizeLists()
		report.HourlyErrors, err = s.measureHourlyErrors(ctx)
		if err != nil {
			return err
		}
		for summary, groupBy := range map[*BoundsSummary][]string{
			&report.WeekCategories:  {client.DimensionCategory},
			&report.WeekDepartments: {client.DimensionDepartment},
			&report.WeekByStore:     {client.DimensionCategory, client.DimensionStore},
			&report.DayCategories:   {client.DimensionCategory, client.DimensionDay},
		} {
			*summary, err = s.summarizeBounds(ctx, groupBy)
			if err != nil {
				return err
			}
		}
		report.Promotions, err = s.measurePromotions(ctx)
		return err
	})
	return report, err
}

// rowLabels holds the labels of a row, in the order of its dimensions.
type rowLabels [3]string

// sumTillSales returns the cents that the tills sold on days, by groupBy.
func (s *session) sumTillSales(days cell.DayRange, groupBy ...string) map[rowLabels]int64 {
	departments := map[string]string{}
	for _, category := range s.chain.Categories {
		departments[category.ID] = category.Department
	}
	sums, from, to := map[rowLabels]int64{}, days.First.String(), days.Last.String()
	for _, store := range s.Stores {
		for key, cents := range store.categorySales {
			if key.Date < from || key.Date > to {
				continue
			}
			byDimension := map[string]string{
				client.DimensionCategory: key.Category, client.DimensionDepartment: departments[key.Category],
				client.DimensionStore: store.ID, client.DimensionDay: key.Date, client.DimensionHourOfDay: fmt.Sprint(key.Hour),
			}
			var labels rowLabels
			for index, dimension := range groupBy {
				labels[index] = byDimension[dimension]
			}
			sums[labels] += cents
		}
	}
	return sums
}

// readLabels reports false for a folded row.
func readLabels(row client.Row, groupBy []string) (labels rowLabels, found bool) {
	for index, dimension := range groupBy {
		labels[index], _ = row.GetLabel(dimension)
	}
	return labels, !slices.Contains(labels[:len(groupBy)], "")
}

func buildWeekQuery(groupBy ...string) *client.Query {
	return &client.Query{From: measuredWeek.First.String(), To: measuredWeek.Last.String(), GroupBy: groupBy}
}

func (s *session) summarizeBounds(ctx context.Context, groupBy []string) (summary BoundsSummary, err error) {
	query := buildWeekQuery(groupBy...)
	query.Measures, query.Bounds = []string{client.MeasureSalesCents}, true
	result, err := s.analyst.Query(ctx, query)
	if err != nil {
		return summary, err
	}
	unlisted := s.sumTillSales(measuredWeek, groupBy...)
	var totalCents, boundedCents int64
	for _, cents := range unlisted {
		totalCents += max(cents, -cents)
	}
	for row := range result.IterateRows() {
		labels, found := readLabels(row, groupBy)
		if !found {
			continue
		}
		cents, low, high := unlisted[labels], row.GetValue("sales_cents_low"), row.GetValue("sales_cents_high")
		delete(unlisted, labels)
		summary.RowCount++
		switch {
		case low == client.Null || high == client.Null:
			summary.NullCount++
		case cents < low || cents > high:
			return summary, fmt.Errorf("the tills sold %d cents in row %q, outside %d to %d", cents, labels, low, high)
		case (high-low)*boundedRatio <= max(low, -high):
			summary.BoundedCount++
			boundedCents += max(cents, -cents)
		}
	}
	for labels, cents := range unlisted {
		if cents != 0 {
			return summary, fmt.Errorf("the tills sold %d cents in row %q, which the result lacks", cents, labels)
		}
	}
	summary.BoundedShare = float64(boundedCents) / float64(max(totalCents, 1))
	return summary, nil
}

func (s *session) measurePromotions(ctx context.Context) (promotions []Promotion, err error) {
	current := s.sumTillSales(measuredWeek, client.DimensionCategory)
	previous := s.sumTillSales(measuredWeek.Shift(-cell.DaysPerWeek), client.DimensionCategory)
	for _, rank := range promotedRanks {
		id, query := s.chain.Categories[rank].ID, buildWeekQuery()
		query.CompareDays, query.Filter.Category = cell.DaysPerWeek, []string{id}
		query.Columns = []string{"sales_cents_change_bp_low", "sales_cents_change_bp_high"}
		result, err := s.analyst.Query(ctx, query)
		if err != nil {
			return nil, err
		}
		low, high := result.GetTotal(query.Columns[0]), result.GetTotal(query.Columns[1])
		changeBP := 10_000*current[rowLabels{id}]/max(previous[rowLabels{id}], 1) - 10_000
		promotions = append(promotions, Promotion{id, rank, changeBP, low, high, low > 0})
	}
	return promotions, nil
}
