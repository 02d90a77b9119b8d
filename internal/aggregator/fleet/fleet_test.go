package fleet

import (
	"context"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/pki"
	"github.com/storesum/storesum/internal/wire"
)

// mockNode connects services in one process. It has no storage.
type mockNode struct {
	Node
	catalog  *chain.Catalog
	services map[string]*Service
}

func (n *mockNode) GetCatalog() *chain.Catalog { return n.catalog }

func (n *mockNode) CallFleetPeer(_ context.Context, id string, request *wire.FleetRequest) (*wire.FleetReply, error) {
	return n.services[id].HandleRequest(request)
}

func newMockNode() *mockNode {
	return &mockNode{catalog: &chain.Catalog{Stores: []chain.Store{{}}}, services: map[string]*Service{}}
}

func (n *mockNode) openService(t *testing.T, id, path string) *Service {
	service, err := Open(n, &bundle.Bundle{ID: id}, path, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { service.Close() })
	n.services[id] = service
	n.catalog.Aggregators = append(n.catalog.Aggregators, chain.Aggregator{ID: id})
	return service
}

func TestExpiryFollowsStoreToAnotherAggregator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newMockNode()
		first, second := node.openService(t, "first", t.TempDir()), node.openService(t, "second", t.TempDir())
		ctx, cancel := context.WithCancel(t.Context())
		defer synctest.Wait()
		defer cancel()
		go first.Run(ctx)
		expectExpiry := func(expected float64) {
			t.Helper()
			if actual := first.GetEarliestExpiry(); actual != expected {
				t.Errorf("earliest expiry = %g, expected %g", actual, expected)
			}
		}
		expectExpiry(math.Inf(1))
		first.NewSession(0, pki.Identity{Expiry: time.Unix(100, 0)}, nil).RecordHello(nil)
		expectExpiry(100)

		time.Sleep(sessionTimeout)
		if sessions := first.listLiveSessions(); len(sessions) > 0 {
			t.Error("a stream without heartbeats counts as connected")
		}
		second.NewSession(0, pki.Identity{}, nil).RecordHello(&wire.GatewayInfo{CertificateExpiry: 200})
		second.mergeContacts(map[chain.StoreCode]*wire.Contact{0: {Time: time.Now().AddDate(1, 0, 0).UnixMilli()}})
		time.Sleep(64 * gossipInterval)
		expectExpiry(200)

		node.catalog.Stores[0].Closed = new(cell.Day(1))
		expectExpiry(math.Inf(1))
	})
}

func TestDamagedBindingDoesNotFreeToken(t *testing.T) {
	path := t.TempDir()
	service := newMockNode().openService(t, "only", path)
	if err := service.consumeToken(t.Context(), &wire.TokenBinding{Serial: "ab", PublicKey: []byte{1}}, true); err != nil {
		t.Fatal(err)
	}
	if err := os.Truncate(filepath.Join(path, "token-6162"), 0); err != nil {
		t.Fatal(err)
	}
	if service.consumeToken(t.Context(), &wire.TokenBinding{Serial: "ab", PublicKey: []byte{2}}, true) == nil {
		t.Error("a second key used the token")
	}
}
