package cases

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/client"
)

var rankingHourCount = flag.Int("ranking-hour-count", 3, "the hours that stores release while rankings are checked")

const (
	rankingLimit    = 3
	rankingDayCount = 9
	// preparationDelay exceeds the time without a release after which an aggregator prepares its sums.
	preparationDelay = 1600 * time.Millisecond
)

// recordedAnswer is one aggregator's reply to query.
type recordedAnswer struct {
	query        client.Query
	Rows, Totals json.RawMessage
	Versions     map[string]uint64
}

// listRankingQueries returns preset ranges that end on dayOffset. Those of 28 days cover the whole history.
func listRankingQueries(dayOffset int) (queries []client.Query) {
	for _, dayCount := range []int{1, 7, 28} {
		query := client.Query{From: formatDate(dayOffset + 1 - dayCount), To: formatDate(dayOffset), CompareDays: 7}
		query.GroupBy = []string{client.DimensionCategory}
		queries = append(queries, query)
		for _, order := range []string{"-sales_cents", "sales_cents", "-net_cents", "-return_rate_bp"} {
			query.GroupBy, query.OrderBy, query.Limit = []string{client.DimensionStore}, order, rankingLimit
			queries = append(queries, query)
		}
	}
	return queries
}

// recordAnswers queries every aggregator continuously while run runs.
func (f *fixture) recordAnswers(queries []client.Query, run func()) []recordedAnswer {
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	var group errgroup.Group
	answers := make([][]recordedAnswer, len(f.Aggregators))
	for index, node := range f.Aggregators {
		group.Go(func() error {
			endpoint := client.NewEndpoint(node.HTTPAddress, f.AnalystToken)
			defer endpoint.Close()
			for isLast := false; !isLast; {
				isLast = ctx.Err() != nil
				for _, query := range queries {
					result := recordedAnswer{query: query}
					if err := endpoint.Call(f.ctx, http.MethodPost, "/v1/query", query, &result); err != nil {
						return err
					}
					answers[index] = append(answers[index], result)
				}
			}
			return nil
		})
	}
	run()
	cancel()
	f.requireNoError(group.Wait())
	return slices.Concat(answers...)
}

// checkRanking compares a ranking by descending net sales of the whole history with the gateways' totals. It reports
// whether those are known for each version of result.
func (f *fixture) checkRanking(result recordedAnswer) bool {
	expected := map[string]client.Totals{}
	for id, version := range result.Versions {
		totals, isKnown := f.history.totals[storeVersion{id, version}]
		if !isKnown {
			return false
		}
		expected[id] = totals
	}
	getNet := func(id string) int64 { return expected[id].SalesCents - expected[id].RefundCents }
	ids := slices.SortedFunc(maps.Keys(expected), func(a, b string) int {
		return cmp.Or(cmp.Compare(getNet(b), getNet(a)), cmp.Compare(a, b))
	})
	var actual answer
	f.requireNoError(json.Unmarshal(result.Rows, &actual.Rows))
	for index, id := range ids[:rankingLimit] {
		if len(actual.Rows) != rankingLimit || actual.Rows[index].Store != id || actual.Rows[index].Totals != expected[id] {
			f.t.Fatalf("the ranking is %+v, expected the order %v of %+v", actual.Rows, ids, expected)
		}
	}
	return true
}

func TestAnswersAtEqualVersionsAreEqualWhileReleasesArrive(t *testing.T) {
	skipIfShort(t)
	f := newFixture(t, fixtureOptions{storeCount: 8, aggregatorCount: 4, hasManualAggregatorClock: true})
	f.requireNoError(f.Start(f.ctx))
	for _, s := range f.stores {
		s.sellDays(rankingDayCount)
		s.waitUntilAcked()
	}
	var answerCount, repeatCount, rankingCount int
	for hour := range *rankingHourCount {
		f.requireNoError(f.SetAggregatorClock(f.ctx, f.stores[0].now.Add(time.Hour)))
		if hour%8 == 0 {
			time.Sleep(preparationDelay)
		}
		contents, queries := map[string]string{}, listRankingQueries(rankingDayCount+(hour+1)/24)
		for _, result := range f.recordAnswers(queries, func() { f.sellAndSync(1) }) {
			key, content := fmt.Sprint(result.query, result.Versions), string(result.Rows)+string(result.Totals)
			if known, isKnown := contents[key]; isKnown && known != content {
				t.Fatalf("%s has two answers:\n%s\n%s", key, known, content)
			} else if isKnown {
				repeatCount++
			}
			contents[key], answerCount = content, answerCount+1
			if result.query.From <= formatDate(0) && result.query.OrderBy == "-net_cents" && f.checkRanking(result) {
				rankingCount++
			}
		}
	}
	t.Logf("%d answers, %d at repeated versions, %d checked rankings", answerCount, repeatCount, rankingCount)
	if repeatCount == 0 || rankingCount == 0 {
		t.Error("no answer was compared")
	}
	f.requireOracleTotals()
}
