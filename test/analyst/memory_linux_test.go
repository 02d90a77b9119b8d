package analyst_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/measure"
)

const largeChainStoreCount, storeListCount = 1200, 100

// requestGenerator draws valid requests whose sizes are at or near the documented limits.
type requestGenerator struct {
	*rand.Rand
	listIDs []string
}

func pickOne[Value any](g requestGenerator, values ...Value) Value {
	return values[g.IntN(len(values))]
}

func (g requestGenerator) drawFilter() client.Filter {
	return pickOne(g, client.Filter{}, client.Filter{StoreGroup: g.listIDs}, client.Filter{Store: []string{"N1"}},
		client.Filter{StoreGroup: g.listIDs, Category: []string{"c1"}})
}

func (g requestGenerator) drawQuery() client.Query {
	query := client.Query{
		From: "2027-01-01", To: pickOne(g, "2027-01-03", "2027-01-03", "2099-12-31"), Filter: g.drawFilter(),
		Bounds: g.IntN(2) == 0, CoverageDetails: g.IntN(2) == 0, RefundBasis: "sale_date",
		GroupBy: pickOne(g, nil, []string{"store"}, []string{"hour", "category"}, []string{"store", "day", "category"}),
	}
	if g.IntN(2) == 0 {
		query.CompareDays = pickOne(g, 1, 364, 20_000)
		query.AlsoCompareDays = query.CompareDays + 1 + g.IntN(30)
	}
	return query
}

func (g requestGenerator) drawRequest() (method, path string, body any) {
	estimate := client.EstimateRequest{From: "2027-01-03", To: "2027-01-03", Filter: g.drawFilter()}
	var queries []client.Query
	switch g.IntN(6) {
	case 0:
		return http.MethodGet, "/v1/" + pickOne(g, "store-lists", "stores", "catalog", "replica/totals", "changes"), nil
	case 1:
		estimate.Filter.Category = []string{"c1"}
		return http.MethodPost, "/v1/estimates/" + pickOne(g, "stock-outs", "hourly-sales"), estimate
	case 2:
		return http.MethodPost, "/v1/" + pickOne(g, "query", "query?format=parquet", "export"), g.drawQuery()
	case 3:
		for range 16 {
			queries = append(queries, g.drawQuery())
		}
	default:
		queries = slices.Repeat([]client.Query{{Range: "today", Filter: client.Filter{StoreGroup: g.listIDs}}}, 16)
	}
	return http.MethodPost, "/v1/batch", client.BatchRequest{Queries: queries}
}

func TestRandomRequestsAtTheLimitsStayWithinMemory(t *testing.T) {
	const clientCount, requestsPerClient = 48, 3
	t.Setenv("GOMAXPROCS", "16") // The aggregator has a scanner for each processor, on any machine.
	cluster := startWideChain(t)
	var storeIDs, listIDs []string
	for index := range largeChainStoreCount {
		store := chainfile.FileStore{ID: fmt.Sprint("S", index), Region: "north", TimeZone: "UTC"}
		cluster.Chain.Stores, storeIDs = append(cluster.Chain.Stores, store), append(storeIDs, store.ID)
	}
	requireNoError(t, cluster.ApplyChain(t.Context()))
	endpoint := client.NewEndpoint(cluster.Aggregators[0].HTTPAddress, cluster.AnalystToken)
	for index := range storeListCount {
		listIDs = append(listIDs, fmt.Sprintf("list:%016d", index))
		list := map[string]any{"id": listIDs[index], "name": listIDs[index], "stores": append(storeIDs, "N1")}
		requireNoError(t, endpoint.Call(t.Context(), http.MethodPost, "/v1/store-lists", list, nil))
	}
	var group sync.WaitGroup
	var statusCounts [clientCount]map[int]int
	for seed := range uint64(clientCount) {
		group.Go(func() {
			generator := requestGenerator{rand.New(rand.NewPCG(seed, 0)), listIDs}
			statusCounts[seed] = map[int]int{}
			for range requestsPerClient {
				method, path, body := generator.drawRequest()
				err, status := endpoint.Call(t.Context(), method, path, body, nil), http.StatusOK
				if refusal, isRefusal := errors.AsType[*client.Error](err); isRefusal && refusal.Code != "invalid" {
					status = refusal.Status
				} else if err != nil {
					t.Errorf("seed %d, %s %s: %v", seed, method, path, err)
				}
				statusCounts[seed][status]++
			}
		})
	}
	group.Wait()
	totals := map[int]int{}
	for _, counts := range statusCounts {
		for status, count := range counts {
			totals[status] += count
		}
	}
	status, err := measure.ReadProcess(cluster.Aggregators[0].GetPID())
	requireNoError(t, err)
	t.Logf("statuses %v, peak memory %d MiB", totals, status.VmHWM>>20)
	if status.VmHWM>>20 > memoryLimitMebibytes*5/4 || totals[http.StatusOK] == 0 || totals[500] > 0 {
		t.Errorf("expected answers and no 500, within a quarter over %d MiB", memoryLimitMebibytes)
	}
}
