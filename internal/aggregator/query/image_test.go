package query

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// countReaderQueries returns the number of queries that the nodes have answered without owners.
func (c *testCluster) countReaderQueries() (count int) {
	for _, node := range c.nodes {
		count += int(testutil.ToFloat64(node.metrics.readerQueries))
	}
	return count
}

// waitForImage returns once every node's store image has all shards, and the hours of the last day with cells.
func (g *generator) waitForImage() {
	query := &model.Query{
		From: g.last.String(), To: g.last.String(), GroupBy: []string{model.DimensionStore, model.DimensionHourOfDay},
	}
	for index := 0; index < len(g.nodes); {
		count := g.countReaderQueries()
		g.execute(index, query)
		if g.countReaderQueries() > count {
			index++
		} else {
			time.Sleep(10 * time.Millisecond)
		}
	}
}

func (g *generator) drawQueryWithoutProducts() *model.Query {
	for {
		query := g.drawQuery()
		query.Filter.Department, query.Filter.Category = nil, nil
		if !slices.Contains(query.GroupBy, model.DimensionDepartment) &&
			!slices.Contains(query.GroupBy, model.DimensionCategory) {
			return query
		}
	}
}

// compareWithOwners compares the first node's answer with the one that it gives without its Parts.
func (g *generator) compareWithOwners(query *model.Query) {
	describeAnswer := func() string {
		result := g.execute(0, query)
		return fmt.Sprint(formatRows(result), formatTotals(result), result.Coverage)
	}
	actual, parts := describeAnswer(), g.nodes[0].parts
	g.nodes[0].parts = nil
	assertEqual(g.t, actual, describeAnswer())
	g.nodes[0].parts = parts
}

func TestStoreImageMatchesReference(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			g := newGenerator(t, seed)
			g.hasNoSpanCells = true
			g.publishHistory()
			g.maintainParts()
			const roundCount, queryCount = 5, 16
			servedCount := 0
			// Each keeps its index of left-out stores through the rounds.
			var repeated []*model.Query
			for len(repeated) < 6 {
				if query := g.drawQuery(); query.CompareDays != 0 {
					query.GroupBy = nil
					repeated = append(repeated, query)
				}
			}
			for round := range roundCount {
				g.waitForImage()
				count := g.countReaderQueries()
				for range queryCount {
					g.checkQuery(g.drawQueryWithoutProducts())
				}
				servedCount += g.countReaderQueries() - count
				for _, query := range repeated {
					g.compareWithOwners(query)
				}
				g.publishChanges(round == 1)
				if round == 2 {
					g.changeCatalog(func(c *chain.Catalog) {
						c.Stores[1].Closures = []cell.DayRange{{First: g.last - 9, Last: g.last - 8}}
						c.Stores[2].Opened, c.Stores[4].Closed = new(g.first+9), new(g.last-9)
					})
				}
			}
			if servedCount < roundCount*queryCount/4 {
				t.Errorf("the image has served only %d of %d queries", servedCount, roundCount*queryCount)
			}
		})
	}
}

// The left-out stores and the flags are those of the owners too.
func TestRankingAndHeatMapNeedNoOwner(t *testing.T) {
	t.Parallel()
	g := newGeneratorWithNodes(t, 6, 3)
	g.now = g.last.Time().Add(20 * time.Hour)
	g.hasNoSpanCells = true
	g.publishHistory()
	g.maintainParts()
	g.waitForImage()
	g.nodes[1].parts = nil
	page := []model.Query{
		{
			From: (g.last - 27).String(), To: g.last.String(), CompareDays: 7, AlsoCompareDays: 364,
			GroupBy: []string{model.DimensionStore}, OrderBy: "-sales_cents_change_bp_low", Limit: 5,
			Columns: []string{"sales_cents_share_bp", "sales_cents_change_bp_low", "footfall_total_change_high_2"},
		},
		{
			From: (g.last - 1).String(), To: (g.last - 1).String(), GroupBy: []string{model.DimensionStore},
			OrderBy: "-net_cents", Limit: 3,
		},
		{
			From: (g.last - 1).String(), To: (g.last - 1).String(), StoresOf: new(1), Bounds: true,
			GroupBy: []string{model.DimensionStore, model.DimensionHourOfDay},
		},
	}
	describePage := func(node *testNode) (text string) {
		batch, err := node.ExecuteBatch(t.Context(), node.admitRequest(), page, 0)
		assertEqual(t, errors.Join(append(batch.Errors, err)...), nil)
		for _, result := range batch.Results {
			text += fmt.Sprintln(formatRows(result), formatTotals(result), result.Coverage)
		}
		return fmt.Sprint(text, batch.StoreLists)
	}
	for range 4 {
		// The generator's stores stop on any day, so the image may have to load the hours of their pairs first.
		for count := -len(page) - 1; g.countReaderQueries() != count+len(page); time.Sleep(10 * time.Millisecond) {
			count = g.countReaderQueries()
			assertEqual(t, describePage(g.nodes[0]), describePage(g.nodes[1]))
		}
		for code := range chain.StoreCode(len(g.stores) - 1) {
			g.advanceStore(code, []cell.Day{g.last})
		}
	}
}
