package analyst_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
)

func listParts(parts *client.ChangeParts) []int64 {
	return []int64{parts.BasketsCents, parts.PenetrationCents, parts.UnitsCents, parts.PriceCents, parts.UnsplitCents}
}

func getLargestPart(parts *client.ChangeParts) int64 {
	return slices.MaxFunc(listParts(parts), func(a, b int64) int { return int(max(a, -a) - max(b, -b)) })
}

// explainWeek requires that the change is that of a query, and that every split of it adds up.
func (c *plantedChain) explainWeek(t *testing.T, firstDay int, filter client.Filter) *client.Explanation {
	t.Helper()
	from, to := fmt.Sprintf("2027-01-%02d", firstDay), fmt.Sprintf("2027-01-%02d", firstDay+6)
	explanation, err := c.analyst.ExplainChange(t.Context(),
		&client.ExplainRequest{From: from, To: to, Filter: filter, CompareDays: 7, Limit: 3})
	requireNoError(t, err)
	result, err := c.analyst.Query(t.Context(), &client.Query{
		From: from, To: to, Filter: filter, CompareDays: 7, Columns: []string{"sales_cents_total_change"},
	})
	requireNoError(t, err)
	changeCents := result.GetTotal("sales_cents_total_change")
	if explanation.Change == nil || explanation.Change.Cents != changeCents || explanation.Status != result.Status {
		t.Fatalf("filter %+v: got %+v, expected the change %d and status %s", filter, explanation, changeCents, result.Status)
	}
	requireSum := func(amounts []int64, expected int64) {
		t.Helper()
		var sum int64
		for _, cents := range amounts {
			sum += cents
		}
		if sum != expected {
			t.Errorf("filter %+v: %d sum to %d, expected %d", filter, amounts, sum, expected)
		}
	}
	requireSum(listParts(&explanation.Parts), changeCents)
	for _, ranking := range []client.Ranking{explanation.Regions, explanation.Stores, explanation.Categories} {
		amounts := []int64{ranking.OtherCents, ranking.UnattributedCents}
		for _, row := range ranking.Rows {
			amounts = append(amounts, row.Change.Cents)
			if row.Parts != nil {
				requireSum(listParts(row.Parts), row.Change.Cents)
			}
		}
		requireSum(amounts, changeCents)
	}
	return explanation
}

func TestExplanation(t *testing.T) {
	t.Parallel()
	c := startPlantedChain(t)
	t.Run("price rise", func(t *testing.T) {
		explanation := c.explainWeek(t, 10, client.Filter{})
		first := explanation.Categories.Rows[0]
		if explanation.Change.Cents != c.weeklyCents[1]-c.weeklyCents[0] || explanation.Parts.BasketsCents != 0 ||
			explanation.Status != client.StatusComplete || !explanation.IsExact ||
			first.ID != c.priceCategory.ID || getLargestPart(first.Parts) != first.Parts.PriceCents {
			t.Errorf("got %+v, first %+v; expected the price of %s first", explanation, first.Parts, c.priceCategory.ID)
		}
		parts := c.explainWeek(t, 10, client.Filter{Category: []string{c.priceCategory.ID}}).Parts
		share := float64(parts.PriceCents) / float64(*first.PreviousCents)
		if parts != *first.Parts || share < 0.22 || share > 0.28 {
			t.Errorf("the category has the parts %+v, expected %+v and a price part of about 25%%", parts, *first.Parts)
		}
	})
	t.Run("regional loss", func(t *testing.T) {
		explanation := c.explainWeek(t, 17, client.Filter{})
		stores, change := explanation.Stores.Rows, explanation.Change.Cents
		parts := explanation.Parts
		share := float64(parts.BasketsCents) / float64(c.weeklyCents[1]) // Half of the stores lose 30%.
		firstStores := []string{min(stores[0].ID, stores[1].ID), max(stores[0].ID, stores[1].ID)}
		if change != c.weeklyCents[2]-c.weeklyCents[1] || explanation.Regions.Rows[0].ID != lossRegion ||
			!slices.Equal(firstStores, []string{"S0002", "S0004"}) || explanation.Stores.UnattributedCents != 0 ||
			getLargestPart(&parts) != parts.BasketsCents || share < -0.16 || share > -0.14 {
			t.Errorf("got %+v, expected the baskets of %s first", explanation, lossRegion)
		}
	})
	t.Run("filters", func(t *testing.T) {
		for _, filter := range []client.Filter{
			{Department: []string{c.priceCategory.Department}}, {Store: []string{"S0002"}}, {HourOfDay: []int{17, 18}},
			{Region: []string{lossRegion}, Category: []string{c.priceCategory.ID}},
		} {
			c.explainWeek(t, 17, filter)
		}
		c.explainWeek(t, 20, client.Filter{}) // The range has an open day.
	})
	t.Run("panel", func(t *testing.T) {
		tab := openPage(t)
		tab.signIn(c.Cluster)
		tab.runChecks(t, []namedCheck{
			{"1440 px", c.checkPanel},
			{"390 px", func(p *page) { p.usePhoneViewport(); c.checkPanel(p) }},
		})
	})
}

func (c *plantedChain) checkPanel(p *page) {
	const requestCount = `performance.getEntriesByType('resource').filter((e) => e.name.includes('v1/explain')).length`
	p.openPage(priceWeek)
	p.waitForElement("#heat table")
	p.waitForValue(requestCount+" === 0", "true")
	p.click("#explain h2 button")
	p.waitForText("#explain-category tr", c.priceCategory.Name+" price +")
	p.click("#explain-category tr button")
	p.waitForText("#explain-parts tr", "Price per unit +")
	p.waitForText("#explain-note", c.priceCategory.Name)

	p.openPage(lossWeek + "&explain=open")
	p.waitForText("#explain-summary", "from a week earlier is -$")
	p.waitForText("#explain-parts tr", "Baskets")
	p.waitForText("#explain-region tr", "Midwest -")
	p.waitForAll("#explain table", fmt.Sprintf(`[...e.querySelectorAll('td')].reduce(
		(sum, cell) => sum + Number(cell.innerText.replace(/[^-0-9]/g, '')), 0) === %d`, c.weeklyCents[2]-c.weeklyCents[1]))
	p.waitForAll("html, #explain, #explain th, #explain th span", fitsWidth)

	p.openPage("from=2027-01-20&to=2027-01-26&explain=open")
	p.waitForText("#explain-note", "A day is open, missing or unverified")
	p.openPage(lossWeek + "&explain=open&compare=364")
	p.waitForText("#explain-summary", "so there is no change to explain")
}

// BenchmarkExplanation times the Go client on the stores of -preset.
func BenchmarkExplanation(b *testing.B) {
	cluster := startPresetCluster(b)
	analyst := client.NewAnalyst(cluster.ListHTTPAddresses(), cluster.AnalystToken)
	defer analyst.Close()
	for _, rangeName := range []string{"yesterday", "last_7_days"} {
		b.Run(rangeName, func(b *testing.B) {
			var milliseconds []float64
			for b.Loop() {
				start := time.Now()
				explanation, err := analyst.ExplainChange(b.Context(), &client.ExplainRequest{Range: rangeName, CompareDays: 7})
				if err != nil || explanation.Change == nil {
					b.Fatalf("got %+v and error %v, expected a change", explanation, err)
				}
				milliseconds = append(milliseconds, time.Since(start).Seconds()*1000)
			}
			slices.Sort(milliseconds)
			b.ReportMetric(milliseconds[len(milliseconds)/2], "median-ms")
			b.ReportMetric(slices.Max(milliseconds), "max-ms")
		})
	}
}
