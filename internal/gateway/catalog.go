package gateway

import "github.com/storesum/storesum/internal/chain"

// GetCatalog returns the catalog under which the gateway records. The caller must not change it.
func (g *Gateway) GetCatalog() *chain.Catalog {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.catalog
}
