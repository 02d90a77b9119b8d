package checker

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
)

// pageStepInterval replaces DefaultStepInterval in a run with pages. A reader loads its sums for each new day, and
// would spend most of a faster run loading.
const pageStepInterval = 500 * time.Millisecond

// maxPageReadInterval replaces maxReadInterval. It keeps the history of such a run as large as that of another.
const maxPageReadInterval = 150 * time.Millisecond

// movedStoreIndex is that of the store which changes its region. Neither of movedStoreRegions has a closure of its own,
// so a move changes only the rows and filters that have the store.
const movedStoreIndex = 3

var movedStoreRegions = [2]string{"south", "west"}

// The indexes of the queries of a page that depend on each other.
const (
	allStoresIndex = iota
	rankingIndex
)

// pagePanels has the groupings that follow the stores of a page.
var pagePanels = [][]string{nil, {"day"}, {"region"}, {"department"}, {"category"}, {"hour"}}

// enablePages adds the region that a store moves to. It also keeps last year's hours on an aggregator whose clock is
// 60 days fast, since the model has no expiry.
func enablePages(file *chainfile.File) {
	file.HourlyRetentionDays = 500
	file.Regions = append(file.Regions, chain.Named{ID: movedStoreRegions[1]})
}

// moveStore edits the chain file, and returns the store's id.
func moveStore(file *chainfile.File) string {
	store := &file.Stores[movedStoreIndex]
	store.Region = movedStoreRegions[1-slices.Index(movedStoreRegions[:], store.Region)]
	return store.ID
}

// generatePresetRange returns one of the dashboard's preset ranges. Weeks start on Sunday.
func generatePresetRange(random *rand.Rand, today int) query {
	midnight := time.Unix(int64(today)*secondsPerDay, 0).UTC()
	weekStart := today - int(midnight.Weekday())
	presets := [][2]int{
		{today, today}, {today, today}, {today - 1, today - 1}, {today - 6, today}, {today - 27, today},
		{weekStart, today}, {weekStart - 7, weekStart - 1}, {today + 1 - midnight.Day(), today},
	}
	days := presets[random.IntN(len(presets))]
	return newQuery(days[0], days[1], nil)
}

// generatePage returns a batch like the dashboard's, which the readers' cohorts and store image can serve: all stores,
// a ranking of them, the hours of the ranked stores, and pagePanels.
func generatePage(random *rand.Rand, chain *catalog, today int) queryBatch {
	scope := generatePresetRange(random, today)
	dayCount := int(scope.To-scope.From) + 1
	scope.CompareDays = []int{0, 7, 7, 7, (dayCount + 6) / 7 * 7, 364}[random.IntN(6)]
	if scope.CompareDays == 7 && random.IntN(4) == 0 {
		scope.AlsoCompareDays = 364
	}
	scope.Filter, scope.AllowPartial = generateFilter(random, chain), random.IntN(4) > 0
	scope.Filter.HourOfDay = nil
	scope.RefundBasis = []string{"return_date", "sale_date"}[random.IntN(2)]
	scope.chooseColumns(random)

	stores := scope
	stores.GroupBy = []string{"store"}
	ranking, orders := stores, []string{"sales_cents", "units", "refund_cents"}
	if scope.CompareDays != 0 {
		orders = append(orders, "sales_cents_change", "sales_cents_current", "sales_cents_previous_total")
	}
	ranking.OrderBy, ranking.Limit = []string{"-", ""}[random.IntN(2)]+orders[random.IntN(len(orders))], 1+random.IntN(3)
	hours := scope
	hours.From, hours.GroupBy, hours.StoresOf = hours.To, []string{"store", "hour_of_day"}, new(rankingIndex)
	page := queryBatch{Queries: []query{allStoresIndex: stores, rankingIndex: ranking, hours}}
	for _, groupBy := range pagePanels {
		scope.GroupBy = groupBy
		if !scope.isHourly() || dayCount <= 7 {
			page.Queries = append(page.Queries, scope)
		}
	}
	return page
}

// resolveRanking checks the ranking of a page against its result of all stores, which the model checks. It returns the
// other answers, in which a filter has replaced stores_of.
func (l *answerLog) resolveRanking(answers []answer) []answer {
	if len(answers) <= rankingIndex || answers[rankingIndex].Query.Limit == 0 {
		return answers
	}
	l.report.addEvents("rankings", 1)
	storeIDs, err := compareRanking(&answers[rankingIndex], &answers[allStoresIndex])
	if err != nil {
		l.report.addViolation(checkRanking, "%v, in %v", err, &answers[rankingIndex])
	}
	var resolved []answer
	for index, next := range answers {
		if next.Query.StoresOf != nil {
			next.Query.StoresOf, next.Query.Filter.Store = nil, storeIDs
			if len(storeIDs) == 0 {
				continue
			}
		}
		if index != rankingIndex {
			resolved = append(resolved, next)
		}
	}
	return resolved
}

// compareRanking returns the stores of ranking, or an error unless it is the start of allStores in its order.
func compareRanking(ranking, allStores *answer) (storeIDs []string, _ error) {
	actual, actualTotal, actualErr := ranking.decodeColumns()
	expected, expectedTotal, expectedErr := allStores.decodeColumns()
	if err := cmp.Or(actualErr, expectedErr); err != nil {
		return nil, err
	}
	column, isDescending := strings.CutPrefix(ranking.Query.OrderBy, "-")
	slices.SortStableFunc(expected, func(a, b map[string]any) int {
		left, hasLeft := a[column].(float64)
		right, hasRight := b[column].(float64)
		switch {
		case hasLeft != hasRight: // Nulls come last.
			return map[bool]int{true: -1, false: 1}[hasLeft]
		case isDescending:
			return cmp.Compare(right, left)
		}
		return cmp.Compare(left, right)
	})
	expected = expected[:min(len(expected), ranking.Query.Limit)]
	if !slices.EqualFunc(actual, expected, maps.Equal) || !maps.Equal(actualTotal, expectedTotal) ||
		ranking.Status != allStores.Status || ranking.IsExact != allStores.IsExact {
		return nil, fmt.Errorf("the ranking has rows %v and total %v, expected %v and %v with status %s and is_exact %t",
			actual, actualTotal, expected, expectedTotal, allStores.Status, allStores.IsExact)
	}
	for _, row := range actual {
		storeIDs = append(storeIDs, fmt.Sprint(row["store"]))
	}
	return storeIDs, nil
}

// maxTaggedReplyCount bounds answerLog.taggedReplies. Only recent batches are repeated.
const maxTaggedReplyCount = 1000

// taggedReply is the first 200 reply that had an entity tag.
type taggedReply struct {
	node string
	body []byte
}

// checkEntityTag requires that all replies to request with one tag are equal. They come from any node, and so from a
// reader's sums as well as from the owners.
func (l *answerLog) checkEntityTag(node string, request []byte, received *response) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	key := received.entityTag + string(request)
	first, isKnown := l.taggedReplies[key]
	if !isKnown {
		if l.taggedReplies == nil || len(l.taggedReplies) == maxTaggedReplyCount {
			l.taggedReplies = map[string]taggedReply{}
		}
		l.taggedReplies[key] = taggedReply{node, received.body}
		return
	}
	l.report.addEvents("repeated_entity_tags", 1)
	if !bytes.Equal(first.body, received.body) {
		offset := 0
		for offset < min(len(first.body), len(received.body)) && first.body[offset] == received.body[offset] {
			offset++
		}
		start := max(0, offset-300)
		l.report.addViolation(checkEntityTag, "with tag %s of %.600s, %s replied %.600s at byte %d, and %s at %s %.600s",
			received.entityTag, request, first.node, first.body[start:], start, node, formatTimestamp(time.Now()),
			received.body[start:])
	}
}

// runSourceCounter adds up, across an aggregator's restarts, the queries that its reader and the owners have served.
func (s *session) runSourceCounter(ctx context.Context, aggregator *endpoint) {
	lastCounts := map[string]int{}
	for sleepFor(ctx, pageStepInterval) {
		var metrics []byte
		if aggregator.sendRequest(ctx, http.MethodGet, "/metrics", nil, &metrics) != nil {
			continue
		}
		for lines := bufio.NewScanner(bytes.NewReader(metrics)); lines.Scan(); {
			sample, isSource := strings.CutPrefix(lines.Text(), `storesum_query_sums_total{source="`)
			source, value, _ := strings.Cut(sample, `"} `)
			if count, err := strconv.Atoi(value); isSource && err == nil {
				if count < lastCounts[source] {
					lastCounts[source] = 0
				}
				s.report.addEvents("queries_from_"+source, count-lastCounts[source])
				lastCounts[source] = count
			}
		}
	}
}
