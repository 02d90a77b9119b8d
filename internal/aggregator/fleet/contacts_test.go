package fleet

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/calendar"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/pki"
	"github.com/storesum/storesum/internal/wire"
)

func TestOnlyAStoreWithLanesAndOneCopyIsAProblem(t *testing.T) {
	node := newMockNode()
	service := node.openService(t, "only", t.TempDir())
	session, store := service.NewSession(
		0,
		pki.Identity{},
		nil,
	), &chain.Store{
		Calendar: calendar.Calendar{{TimeZone: "UTC"}},
	}
	for copyCount, expectedCount := range []int{0, 1, 0} {
		session.RecordHello(&wire.GatewayInfo{CopyCount: uint32(copyCount)})
		state := storeState{catalog: node.catalog, store: store, contact: service.listContacts()[0], isConnected: true}
		problems, count := state.listProblems(time.Now()), service.CountOneCopyStores()
		if count != expectedCount || slices.Contains(problems, client.ProblemOneCopy) != (expectedCount == 1) {
			t.Errorf("copy_count %d gives the count %d and the problems %v", copyCount, count, problems)
		}
	}
}
