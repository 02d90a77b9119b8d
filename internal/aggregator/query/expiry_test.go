package query

import (
	"errors"
	"fmt"
	"testing"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
)

// Store S0 has expired hours, or no cells, in one shard with four stores that send the same day afterward.
func TestAnswersIgnoreExpiryOfUnselectedStores(t *testing.T) {
	const oldDay, today = "2020-01-07", "2022-01-04"
	others := model.Filter{Store: []string{"S1", "S2", "S3", "S4"}}
	othersAtNine := model.Filter{Store: others.Store, HourOfDay: []int{9}}
	queries := []model.Query{
		{From: oldDay, To: oldDay, GroupBy: []string{"hour", "category"}, Filter: others},
		{From: oldDay, To: oldDay, GroupBy: []string{"store"}, Filter: othersAtNine},
		{From: oldDay, To: oldDay, GroupBy: []string{"hour_of_day"}, Filter: model.Filter{Store: []string{"S2"}}},
		{From: today, To: today, CompareDays: 728, Filter: others},
	}
	var answers [2][]string
	for expiredStoreCount := range answers {
		c := newSmallCluster(t, 1, nil)
		catalog := c.catalog
		placeShards(catalog, 1, 1, func(int) int { return 0 })
		c = newTestCluster(t, t.TempDir(), catalog, 1)
		publishDays := func(code chain.StoreCode) {
			c.publish(code, buildSummary(t, today+"T16:00:00Z"), map[cell.Key]cell.Values{
				c.buildKey(oldDay, 9, "milk"): buildSale(3), c.buildKey(oldDay, 12, "milk"): buildSale(4),
				c.buildKey(today, 9, "milk"): buildSale(10),
			})
		}
		if expiredStoreCount > 0 {
			publishDays(0)
			assertEqual(t, errors.Join(c.db.Checkpoint(), c.db.Checkpoint()), nil)
			_, err := c.nodes[0].Execute(t.Context(), &model.Query{From: oldDay, To: oldDay, GroupBy: []string{"hour"}})
			assertRefusal(t, err, 400, "expired", oldDay)
		}
		for code := range chain.StoreCode(4) {
			publishDays(1 + code)
		}
		for _, query := range queries {
			result := c.execute(0, &query)
			answers[expiredStoreCount] = append(answers[expiredStoreCount], fmt.Sprintf("%v", result.Measures))
		}
		hourly := queries[0]
		hourly.Measures = salesOnly
		assertRows(t, c.execute(0, &hourly), "[2020-01-07T09 milk 12]", "[2020-01-07T12 milk 16]")
	}
	for index := range queries {
		assertEqual(t, answers[1][index], answers[0][index])
	}
}

func TestComparisonBeyondRetentionIsTheSameBeforeAndAfterExpiry(t *testing.T) {
	c := newSmallCluster(t, 1, nil)
	c.publish(0, buildRecordedSummary(t, "2022-01-04T16:00:00Z"), cellMap{
		c.buildKey("2020-01-06", 9, "milk"): buildSale(3), c.buildKey("2022-01-03", 9, "milk"): buildSale(10),
		c.buildKey("2020-01-07", 9, "milk"): buildSale(3), c.buildKey("2022-01-04", 9, "milk"): buildSale(10),
	})
	query := buildComparison("sales_cents_current", "sales_cents_previous")
	query.From, query.To, query.CompareDays = "2022-01-03", "2022-01-04", 728
	assertRows(t, c.execute(0, query), "[10 3]")
	assertEqual(t, errors.Join(c.db.Checkpoint(), c.db.Checkpoint()), nil)
	hourly := &model.Query{From: "2020-01-07", To: "2020-01-07", GroupBy: []string{"hour"}}
	_, err := c.nodes[0].Execute(t.Context(), hourly)
	assertRefusal(t, err, 400, "expired", "2020-01-07")
	assertRows(t, c.execute(0, query), "[10 3]")
}

func TestComparisonAfterARaisedRetentionIsTheSameWithAndWithoutExpiry(t *testing.T) {
	for _, isExpired := range []bool{true, false} {
		var file *chainfile.File
		c := newSmallCluster(t, 1, func(edited *chainfile.File) { file = edited })
		c.publish(0, buildRecordedSummary(t, "2022-01-04T16:00:00Z"), cellMap{
			c.buildKey("2020-01-06", 9, "milk"): buildSale(3), c.buildKey("2022-01-03", 9, "milk"): buildSale(10),
			c.buildKey("2020-01-07", 9, "milk"): buildSale(3), c.buildKey("2022-01-04", 9, "milk"): buildSale(10),
		})
		if isExpired {
			assertEqual(t, errors.Join(c.db.Checkpoint(), c.db.Checkpoint()), nil)
		}
		file.HourlyRetentionDays = 800
		catalog := compileFile(t, file, c.catalog)
		placeShards(catalog, 1, len(file.Stores), func(code int) int { return code })
		c.installCatalog(catalog)
		query := buildComparison("sales_cents_current", "sales_cents_previous")
		query.From, query.To, query.CompareDays = "2022-01-03", "2022-01-04", 728
		assertRows(t, c.execute(0, query), "[10 3]")
	}
}

// Each replica expires the hours at its own checkpoint. The answer is partial, since the store is behind.
func TestComparisonOfADayThatStaysOpenUntilItExpiresDoesNotChange(t *testing.T) {
	c := newSmallCluster(t, 1, nil)
	placeShards(c.catalog, 1, 1, func(int) int { return 0 })
	c = newTestCluster(t, t.TempDir(), c.catalog, 1)
	c.publish(0, buildRecordedSummary(t, "2020-01-14T16:00:00Z"), cellMap{
		c.buildKey("2020-01-07", 9, "milk"): buildSale(3), c.buildKey("2020-01-14", 9, "milk"): buildSale(10),
	})
	for code := range uint32(4) {
		c.publish(1+code, buildRecordedSummary(t, "2022-01-04T16:00:00Z"), nil)
	}
	query := buildComparison("sales_cents_previous")
	query.From, query.To = "2020-01-14", "2020-01-14"
	expected := formatTotals(c.execute(0, query))
	assertEqual(t, errors.Join(c.db.Checkpoint(), c.db.Checkpoint()), nil)
	assertEqual(t, formatTotals(c.execute(0, query)), expected)
}
