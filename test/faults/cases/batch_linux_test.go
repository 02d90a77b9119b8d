package cases

import (
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/storesum/storesum/client"
)

func TestOversizedBatchesAreRefusedInBoundedMemory(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1})
	aggregator := f.Aggregators[0]
	body := []byte(`{"queries":[` + strings.Repeat("{},", 2_700_000) + "{}]}")
	var group sync.WaitGroup
	errs := make([]error, 3)
	for index := range errs {
		group.Go(func() {
			errs[index] = f.callEndpoint(aggregator.Node, f.AnalystToken, http.MethodPost, "/v1/batch", body, nil)
		})
	}
	group.Wait()
	for _, err := range errs {
		f.requireRefusal(err, http.StatusBadRequest, client.CodeInvalid)
		if !strings.Contains(err.Error(), "more than 16 entries") {
			t.Errorf("the refusal is %q, expected the limit", err)
		}
	}
	f.requireBoundedMemory(aggregator.Node, maxAggregatorMemory, "3 batches of 2.7 million queries")
	f.sellAndSync(1)
	f.requireOracleTotals()
}
