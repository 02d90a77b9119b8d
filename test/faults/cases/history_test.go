package cases

import (
	"context"
	"maps"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/localcluster"
)

const monitorInterval = 20 * time.Millisecond

// answer is the JSON reply of POST /v1/query.
type answer struct {
	Status  string
	IsExact bool `json:"is_exact"`
	Rows    []struct {
		Store, Region, Category, Hour string
		client.Totals
	}
	Versions      map[string]uint64
	ChainRevision uint64 `json:"chain_revision"`
	Coverage      struct {
		Unavailable []string
		Gaps        []client.Gap
	}
}

// getTotals returns a store's row in the answer to buildQuery.
func (a *answer) getTotals(storeID string) client.Totals {
	for _, row := range a.Rows {
		if row.Store == storeID {
			return row.Totals
		}
	}
	return client.Totals{}
}

// buildQuery returns a query for each store's totals over all the days that a test uses.
func buildQuery() client.Query {
	return client.Query{From: formatDate(-1), To: formatDate(90), GroupBy: []string{client.DimensionStore}}
}

func buildPartialQuery() client.Query {
	query := buildQuery()
	query.AllowPartial = true
	return query
}

type storeVersion struct {
	storeID string
	version uint64
}

// history checks that versions never fall in real time, and that a version has one set of totals, whether a gateway
// or an aggregator reports it.
type history struct {
	t           *testing.T
	mutex       sync.Mutex
	minVersions map[string]uint64
	totals      map[storeVersion]client.Totals
	// monitorLock is held for reading from the start of a monitor's query until its answer is checked.
	monitorLock sync.RWMutex
}

func newHistory(t *testing.T) *history {
	return &history{t: t, minVersions: map[string]uint64{}, totals: map[storeVersion]client.Totals{}}
}

// recordAck makes version the oldest that a later query may report.
func (h *history) recordAck(storeID string, version uint64, totals client.Totals) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	key := storeVersion{storeID, version}
	if known, isKnown := h.totals[key]; isKnown && known != totals {
		h.t.Errorf("version %d of store %s has two totals: %+v and %+v", version, storeID, known, totals)
	}
	h.totals[key], h.minVersions[storeID] = totals, max(h.minVersions[storeID], version)
}

// startQuery returns the function that checks the answer to a buildQuery query that starts now.
func (h *history) startQuery(nodeID string) func(*answer) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	minVersions, queryStart := maps.Clone(h.minVersions), time.Now().UTC()
	return func(result *answer) {
		for storeID, version := range result.Versions {
			if version < minVersions[storeID] {
				h.t.Errorf("%s answered version %d of store %s after version %d was acked or answered; "+
					"the query started at %s and took %s", nodeID, version, storeID, minVersions[storeID],
					queryStart.Format(time.RFC3339Nano), time.Since(queryStart))
			}
			h.recordAck(storeID, version, result.getTotals(storeID))
		}
	}
}

// resetMinVersions permits older versions after the loss of every aggregator's disk, which is outside the fault model
// of monotonic reads. It waits for the monitor's queries while no aggregator runs, so that each answer is checked
// against the versions of the disks that it came from.
func (f *fixture) resetMinVersions() {
	f.t.Helper()
	for _, aggregator := range f.Aggregators {
		if aggregator.GetPID() != 0 {
			f.t.Fatalf("resetMinVersions was called while %s is running", aggregator.ID)
		}
	}
	f.history.monitorLock.Lock()
	defer f.history.monitorLock.Unlock()
	f.history.mutex.Lock()
	defer f.history.mutex.Unlock()
	clear(f.history.minVersions)
}

// startMonitor queries every aggregator until the test ends, and checks each answer against the history.
func (f *fixture) startMonitor() {
	ctx, cancel := context.WithCancel(f.ctx)
	var group sync.WaitGroup
	f.t.Cleanup(func() {
		cancel()
		group.Wait()
	})
	for _, aggregator := range f.Aggregators {
		nodeID, endpoint := aggregator.ID, client.NewEndpoint(aggregator.HTTPAddress, f.AnalystToken)
		group.Go(func() {
			defer endpoint.Close()
			for ; ctx.Err() == nil; time.Sleep(monitorInterval) {
				var result answer
				f.history.monitorLock.RLock()
				checkAnswer := f.history.startQuery(nodeID)
				if endpoint.Call(ctx, http.MethodPost, "/v1/query", buildPartialQuery(), &result) == nil {
					checkAnswer(&result)
				}
				f.history.monitorLock.RUnlock()
			}
		})
	}
}

func (f *fixture) runQuery(aggregator *localcluster.Aggregator, query client.Query) (*answer, error) {
	var result answer
	return &result, f.callEndpoint(aggregator.Node, f.AnalystToken, http.MethodPost, "/v1/query", query, &result)
}

// waitForAnswer returns the aggregator's first answer that is not a refusal.
func (f *fixture) waitForAnswer(aggregator *localcluster.Aggregator, query client.Query) (result *answer) {
	f.t.Helper()
	f.waitUntil(func() (err error) {
		result, err = f.runQuery(aggregator, query)
		return err
	})
	return result
}
