package relay

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/outbox"
)

// catalogGateway is a standby while catalog is nil.
type catalogGateway struct{ catalog *chain.Catalog }

func (g *catalogGateway) Call(_ context.Context, _, _ string, _, response any) error {
	if g.catalog == nil {
		return errors.New("the gateway is a standby")
	}
	encoded, err := chain.EncodeCatalog(g.catalog)
	reply, _ := json.Marshal(map[string][]byte{"catalog": encoded})
	return errors.Join(err, json.Unmarshal(reply, response))
}

func TestFollowerSavesTheLatestCatalogAndNeedsOneReply(t *testing.T) {
	file, readError := chainfile.ReadFile("../../importer/testdata/cases/chain.yaml")
	compiled, err := chainfile.Compile(file, nil)
	if err := errors.Join(readError, err); err != nil {
		t.Fatal(err)
	}
	directory, installed, later := t.TempDir(), compiled.ForStore(0), compiled.ForStore(0)
	later.Revision, later.RevokedSerials = 2, []string{"ab"}
	for start := range uint64(2) {
		follower, err := OpenCatalogFollower(directory, installed)
		if err != nil || follower.GetCatalog().Revision != start+1 {
			t.Fatalf("start %d returned %v, or has another revision than %d", start, err, start+1)
		}
		gateway, changeCount := &catalogGateway{}, start
		follower.Gateways, follower.OnChange = []outbox.Gateway{gateway}, func(*chain.Catalog) { changeCount++ }
		if _, err := follower.Refresh(t.Context()); err == nil {
			t.Error("Refresh returned a catalog that no gateway has confirmed")
		}
		for _, gateway.catalog = range []*chain.Catalog{later, nil, installed} {
			catalog, err := follower.Refresh(t.Context())
			if err != nil || !slices.Equal(catalog.RevokedSerials, later.RevokedSerials) || changeCount != 1 {
				t.Fatalf("Refresh returned %v after %d changes, expected revision 2", err, changeCount)
			}
		}
	}
}
