package importer

import (
	"net/http"
	"testing"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/lane"
)

func TestImportIntoAStoreWithLanesIsHistory(t *testing.T) {
	catalog := testCatalog.Clone()
	catalog.Stores[0].Lanes = []chain.Lane{{ID: "a"}}
	s := newTestStore(t, catalog)
	must(0, s.gateway.Call(t.Context(), http.MethodPost, "/v1/days/unverified",
		map[string]any{"dates": []string{"2027-01-04"}}, nil))
	var reply lane.Reply
	for range 2 { // The second heartbeat shows that the outbox has the day's mark.
		header := lane.Header{Version: lane.Version, Lane: "a", Outbox: "a1", IsRestart: true, Doubts: reply.Doubts}
		must(0, s.gateway.Call(t.Context(), http.MethodPost, "/v1/transactions?"+header.Encode().Encode(), []byte{}, &reply))
	}
	s.checkImport("900", "", readSample("cases/till.yaml"), tillHeader+"1,2,2027-01-04 10:00,,milk,1,9.00,sale\n")
	s.checkExactness("2027-01-04", false)
}
