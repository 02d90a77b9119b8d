package checker

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"
)

// queryBatch is the body of POST /v1/batch, with the last 200 reply to it, if any.
type queryBatch struct {
	Queries   []query `json:"queries"`
	entityTag string
	answers   []answer
}

// storeRanges is the StoreSet schema of docs/reference/openapi/aggregator.yaml.
type storeRanges [][2]int

type batchReply struct {
	ChainRevision uint64   `json:"chain_revision"`
	StoreIDs      []string `json:"store_ids"`
	Stores        storeRanges
	Versions      []uint64
	Coverage      struct {
		Behind, Withholding, Unavailable storeRanges
		BehindSince                      []*time.Time `json:"behind_since"`
		PostedLate                       storeRanges  `json:"posted_late"`
		Unverified                       storeRanges
		UnverifiedDays                   []storeDays `json:"unverified_days"`
		UnallocatedReplay                storeRanges `json:"unallocated_replay"`
		Gaps                             []struct {
			gap
			Stores storeRanges
		}
	}
	Results []batchResult
}

type batchResult struct {
	Error                json.RawMessage
	Status               string
	IsExact              bool `json:"is_exact"`
	Through              time.Time
	HasEnded             bool `json:"has_ended"`
	RowCount             int  `json:"row_count"`
	Dimensions, Measures map[string][]json.RawMessage
	Total, Unallocated   json.RawMessage
}

func generateQueryBatch(random *rand.Rand, chain *catalog, currentDay int) (result queryBatch) {
	allowPartial, isPage := random.IntN(2) == 0, random.IntN(2) == 0
	for index := range 1 + random.IntN(3) {
		next := generateQuery(random, chain, currentDay)
		next.AllowPartial = allowPartial
		result.Queries = append(result.Queries, next)
		if isPage {
			result.Queries[index].copyScope(&result.Queries[0], random)
		}
	}
	return result
}

// pageGroupings have no dimension that splits a shard.
var pageGroupings = [][]string{nil, {"region"}, {"category"}, {"department"}, {"region", "department", "category"}}

// copyScope gives q the days, stores and first comparison of source. Such queries of a batch can share a scan.
func (q *query) copyScope(source *query, random *rand.Rand) {
	q.From, q.To, q.Filter.Store, q.Filter.Region = source.From, source.To, source.Filter.Store, source.Filter.Region
	q.GroupBy = pageGroupings[random.IntN(len(pageGroupings))]
	q.CompareDays, q.AlsoCompareDays = source.CompareDays, random.IntN(2)*source.AlsoCompareDays
	q.chooseColumns(random)
}

// sendBatch records each result as an answer. After a 304 it records the previous results with the new times, so they
// must pass every check as if the aggregator had sent them again.
func (l *answerLog) sendBatch(ctx context.Context, aggregator *endpoint, request queryBatch) {
	body, _ := json.Marshal(request) // The type always encodes.
	start := time.Now()
	received, err := aggregator.fetchResponse(ctx, http.MethodPost, "/v1/batch", body, request.entityTag)
	end := time.Now()
	if err == nil && !received.isNotModified {
		request.entityTag = received.entityTag
		l.checkEntityTag(aggregator.id, body, received)
		request.answers, err = decodeBatch(request.Queries, received.body)
		request.answers = l.resolveRanking(request.answers)
	}
	if err != nil {
		l.recordFailure(body, err)
		return
	}
	if received.isNotModified {
		l.report.addEvents("query_batches_304", 1)
	} else {
		l.report.addEvents("query_batches_200", 1)
		l.lastBatch.Store(&request)
	}
	for _, result := range request.answers {
		result.Node, result.Start, result.End = aggregator.id, start, end
		l.recordAnswer(&result)
	}
}

// decodeBatch converts each result to the form that POST /v1/query has.
func decodeBatch(queries []query, body []byte) (answers []answer, err error) {
	var reply batchReply
	if err := json.Unmarshal(body, &reply); err != nil {
		return nil, err
	}
	storeIDs, behindIDs := reply.listIDs(reply.Stores), reply.listIDs(reply.Coverage.Behind)
	if len(reply.Results) != len(queries) || len(reply.Versions) != len(storeIDs) ||
		len(reply.Coverage.BehindSince) != len(behindIDs) {
		return nil, fmt.Errorf("results, versions or behind_since has the wrong length in %.600s", body)
	}
	for index, result := range reply.Results {
		rows, err := result.encodeRows()
		if err != nil {
			return nil, fmt.Errorf("result %d: %w", index, err)
		}
		next := answer{
			Query: queries[index], IsBatched: true, Status: result.Status, IsExact: result.IsExact,
			Rows: rows, Total: result.Total, Unallocated: result.Unallocated,
			Versions: map[string]uint64{}, ChainRevision: reply.ChainRevision, Coverage: reply.buildCoverage(result),
		}
		for position, id := range storeIDs {
			next.Versions[id] = reply.Versions[position]
		}
		answers = append(answers, next)
	}
	return answers, nil
}

func (r *batchReply) listIDs(ranges storeRanges) (ids []string) {
	for code, id := range r.StoreIDs {
		if slices.ContainsFunc(ranges, func(codes [2]int) bool { return codes[0] <= code && code <= codes[1] }) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (r *batchReply) buildCoverage(result batchResult) coverage {
	built := coverage{
		Through: result.Through, HasEnded: result.HasEnded, BehindSince: map[string]*time.Time{},
		Behind: r.listIDs(r.Coverage.Behind), Withholding: r.listIDs(r.Coverage.Withholding),
		Unavailable: r.listIDs(r.Coverage.Unavailable), PostedLate: r.listIDs(r.Coverage.PostedLate),
		Unverified: r.listIDs(r.Coverage.Unverified), UnverifiedDays: r.Coverage.UnverifiedDays,
		UnallocatedReplay: r.listIDs(r.Coverage.UnallocatedReplay),
	}
	for index, id := range built.Behind {
		built.BehindSince[id] = r.Coverage.BehindSince[index]
	}
	for _, shared := range r.Coverage.Gaps {
		for _, id := range r.listIDs(shared.Stores) {
			built.Gaps = append(built.Gaps, gap{storeDays{id, shared.daySpan}, shared.Reason})
		}
	}
	return built
}

func (r *batchResult) encodeRows() ([]byte, error) {
	if r.Error != nil {
		return nil, fmt.Errorf("error %s", r.Error)
	}
	rows := make([]map[string]json.RawMessage, r.RowCount)
	for index := range rows {
		rows[index] = map[string]json.RawMessage{}
	}
	for _, columns := range []map[string][]json.RawMessage{r.Dimensions, r.Measures} {
		for name, values := range columns {
			if len(values) != r.RowCount {
				return nil, fmt.Errorf("column %s has %d values, but row_count is %d", name, len(values), r.RowCount)
			}
			for index, value := range values {
				rows[index][name] = value
			}
		}
	}
	return json.Marshal(rows)
}
