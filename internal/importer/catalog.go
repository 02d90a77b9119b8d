package importer

import (
	"context"
	"fmt"
	"net/http"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain"
)

// FetchCatalog returns the catalog under which to read files for gateway: the gateway's own if that is newer than
// installed, the catalog of the store's bundle, which no revision updates.
func FetchCatalog(ctx context.Context, gateway *client.Gateway, installed *chain.Catalog) (*chain.Catalog, error) {
	s := &sender{gateway: gateway}
	if err := s.readStatus(ctx); err != nil {
		return nil, fmt.Errorf("read the gateway's status: %w", err)
	}
	if store := installed.Stores[0].ID; s.status.Store != store {
		return nil, fmt.Errorf("--gateway is that of store %s, and --bundle that of store %s", s.status.Store, store)
	}
	if s.status.ChainRevision <= installed.Revision {
		return installed, nil
	}
	var reply struct{ Catalog []byte }
	err := s.callGateway(ctx, http.MethodGet, "/v1/catalog", nil, &reply)
	if err != nil {
		return nil, fmt.Errorf("read the gateway's catalog: %w", err)
	}
	return chain.DecodeCatalog(reply.Catalog)
}
