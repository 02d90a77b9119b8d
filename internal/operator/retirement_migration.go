package operator

import (
	"context"
	"slices"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/pki"
)

// retireRevokedStores gives a Retirement to each closed or removed store that an earlier release has revoked. Revoked
// certificates prove nothing if the record of a later one is lost. So it skips a store that has synced with an unknown
// certificate, or that has not synced since a restore. If the request fails, the next apply repeats it.
func (o *Operator) retireRevokedStores(ctx context.Context, next *chain.Catalog) {
	isRevoked := bundle.ListRevokedCatalogNodes(next)
	isCandidate := func(store chain.Store) bool {
		return isRevoked[pki.Node{ID: store.ID}] && (store.Closed != nil || store.Removed) && !store.IsRetired()
	}
	if !slices.ContainsFunc(next.Stores, isCandidate) {
		return
	}
	list, err := o.listStores(ctx)
	if err != nil {
		return
	}
	isDoubtful := map[string]bool{}
	for _, health := range list.Stores {
		serial := health.Certificate.Serial
		isUnknown := serial != "" && !o.directory.HasIssued(serial) && !slices.Contains(next.RevokedSerials, serial)
		isDoubtful[health.Store] = isUnknown || health.RestoredEpoch > 0 ||
			slices.Contains(health.Problems, client.ProblemUnavailable)
	}
	for code, store := range next.Stores {
		if isCandidate(store) && !isDoubtful[store.ID] {
			retireStore(next, &next.Stores[code])
		}
	}
}
