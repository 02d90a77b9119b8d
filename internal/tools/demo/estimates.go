package demo

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/tools/simulate"
)

// On stockOutDay, each store runs out of stockOutsPerStore of the first stockOutRankLimit categories, between 08:00 and
// 16:00. The list is read each hour, also on the days before.
var stockOutDay = measuredWeek.Last + 1

const stockOutsPerStore, stockOutRankLimit, largestStockOutCount = 4, 60, 5

const largeStoreBaskets = 10_000

// StockOutSummary compares the lists of stock-outs with those that were planted.
type StockOutSummary struct {
	// ListedCount counts the distinct days, stores and categories of all lists, and RealCount those that were planted.
	ListedCount  int `json:"listed_count"`
	RealCount    int `json:"real_count"`
	PlantedCount int `json:"planted_count"`
	// LargeStoreCount counts those planted in stores of largeStoreBaskets or more, and LargeStoreListedCount the listed
	// ones.
	LargeStoreCount       int `json:"large_store_planted_count"`
	LargeStoreListedCount int `json:"large_store_listed_count"`
	// LargestListedCount counts those of the five planted ones with the most lost sales that the last list has.
	LargestListedCount int `json:"largest_five_listed_count"`
}

type stockOutKey struct{ day, store, category string }

// stockOutTrial plants stock-outs, and collects the lists.
type stockOutTrial struct {
	*session
	// startHours has the planted ones.
	startHours       map[stockOutKey]int
	listed, lastList map[stockOutKey]bool
}

func plantStockOuts(s *session, seed uint64) *stockOutTrial {
	trial := &stockOutTrial{session: s, startHours: map[stockOutKey]int{}, listed: map[stockOutKey]bool{}}
	random := rand.New(rand.NewPCG(seed, 0))
	for _, store := range s.Stores {
		for _, rank := range random.Perm(stockOutRankLimit)[:stockOutsPerStore] {
			hour := 8 + random.IntN(8)
			trial.startHours[stockOutKey{stockOutDay.String(), store.ID, s.chain.Categories[rank].ID}] = hour
			s.chain.DemandChanges = append(s.chain.DemandChanges, simulate.DemandChange{
				StoreID: store.ID, CategoryIndex: rank,
				Start: store.GetDayStart(stockOutDay).Add(time.Duration(hour) * time.Hour), End: store.GetDayStart(stockOutDay + 1),
			})
		}
	}
	return trial
}

// readList reads the stock-outs of the first store's current day, from measuredWeek on.
func (t *stockOutTrial) readList(ctx context.Context) error {
	day := cell.GetDay(t.Now.In(t.Stores[0].Location))
	if day < measuredWeek.First {
		return nil
	}
	if err := waitUntilAcked(ctx, t.Stores); err != nil {
		return err
	}
	reply, err := t.analyst.ListStockOuts(ctx, &client.EstimateRequest{From: day.String(), To: day.String()})
	if err != nil {
		return err
	}
	t.lastList = map[stockOutKey]bool{}
	for _, found := range reply.StockOuts {
		key := stockOutKey{reply.Day, found.Store, found.Category}
		t.listed[key], t.lastList[key] = true, true
	}
	return nil
}

func (t *stockOutTrial) summarizeLists() StockOutSummary {
	summary := StockOutSummary{ListedCount: len(t.listed), PlantedCount: len(t.startHours)}
	// The lost sales are measured by those of the same hours in measuredWeek.
	usual := t.sumTillSales(measuredWeek, client.DimensionStore, client.DimensionCategory, client.DimensionHourOfDay)
	var planted []stockOutKey
	lostCents := map[stockOutKey]int64{}
	for key, startHour := range t.startHours {
		planted = append(planted, key)
		for hour := startHour; hour < cell.HoursPerDay; hour++ {
			lostCents[key] += usual[rowLabels{key.store, key.category, strconv.Itoa(hour)}]
		}
	}
	slices.SortFunc(planted, func(a, b stockOutKey) int { return cmp.Compare(lostCents[b], lostCents[a]) })
	for index, key := range planted {
		isLarge := slices.ContainsFunc(t.Stores, func(store *Store) bool {
			return store.ID == key.store && store.BasketsPerDay >= largeStoreBaskets
		})
		for count, isCounted := range map[*int]bool{
			&summary.RealCount: t.listed[key], &summary.LargestListedCount: t.lastList[key] && index < largestStockOutCount,
			&summary.LargeStoreCount: isLarge, &summary.LargeStoreListedCount: isLarge && t.listed[key],
		} {
			if isCounted {
				*count++
			}
		}
	}
	return summary
}

// HourlyErrors holds the absolute errors of the chain's sales by hour and category, as fractions of the tills' sales.
type HourlyErrors struct {
	Released  float64 `json:"released"`
	Estimated float64 `json:"estimated"`
}

// measureHourlyErrors covers every category on the last day of measuredWeek.
func (s *session) measureHourlyErrors(ctx context.Context) (HourlyErrors, error) {
	day := measuredWeek.Last
	expected := s.sumTillSales(cell.DayRange{First: day, Last: day}, client.DimensionCategory, client.DimensionHourOfDay)
	var totalCents, releasedError, estimatedError int64
	for _, category := range s.chain.Categories {
		reply, err := s.analyst.EstimateHourlySales(ctx, &client.EstimateRequest{
			From: day.String(), To: day.String(), Filter: client.Filter{Category: []string{category.ID}},
		})
		if err != nil {
			return HourlyErrors{}, err
		}
		var hours [cell.HoursPerDay]client.HourlyEstimate
		for _, estimate := range reply.Hours {
			hour, _ := strconv.Atoi(estimate.Hour[len(time.DateOnly+"T"):])
			hours[hour] = estimate
		}
		for hour, estimate := range hours {
			cents := expected[rowLabels{category.ID, strconv.Itoa(hour)}]
			totalCents += max(cents, -cents)
			releasedError += max(cents-estimate.SalesCents, estimate.SalesCents-cents)
			estimatedError += max(cents-estimate.EstimatedSalesCents, estimate.EstimatedSalesCents-cents)
		}
	}
	divisor := float64(max(totalCents, 1))
	return HourlyErrors{float64(releasedError) / divisor, float64(estimatedError) / divisor}, nil
}
