package aggregator

import (
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

// ReadDelta returns the delta to a store's visible state.
func (n *Node) ReadDelta(store chain.StoreCode, fromVersion uint64, manifest *wire.Manifest) (*wire.Delta, error) {
	return n.db.ReadPublishedDelta(store, fromVersion, manifest)
}
