package operator

import (
	"cmp"
	"context"
	"net/http"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/pki"
)

// retireStore records that store gets no further version, which a restore relies on. The caller revokes its
// certificates in the same edit.
func retireStore(next *chain.Catalog, store *chain.Store) {
	store.Retirement.Revision = cmp.Or(store.Retirement.Revision, next.Revision)
}

// renewRetirement replaces the retirement of store, if it has one, for a certificate that the retirement did not cover.
// A backup from under the earlier retirement may lack the versions of that certificate.
func renewRetirement(next *chain.Catalog, store *chain.Store) {
	if store.IsRetired() {
		store.Retirement.Revision = max(next.Revision, store.Retirement.Revision+1)
	}
}

// addCertificates lists the output directory's certificates in next. It ends the retirement of each store that has a
// valid one, and renews that of a store with a new one that is already revoked.
func (o *Operator) addCertificates(next *chain.Catalog) {
	listedCount, hasNewCertificate := len(next.Certificates), map[pki.Node]bool{}
	revokeSerials(next, o.directory.ListMissedSerials(next)...)
	o.directory.AddCertificates(next)
	for _, certificate := range next.Certificates[listedCount:] {
		hasNewCertificate[pki.Node{IsAggregator: certificate.IsAggregator, ID: certificate.ID}] = true
	}
	isRevoked := bundle.ListRevokedCatalogNodes(next)
	for code, store := range next.Stores {
		node := pki.Node{ID: store.ID}
		if areAllRevoked, hasCertificate := isRevoked[node]; hasCertificate && !areAllRevoked {
			next.Stores[code].Retirement = chain.Retirement{}
		} else if hasNewCertificate[node] {
			renewRetirement(next, &next.Stores[code])
		}
	}
}

// markRemovedSales sets HasHistory of each removed store that has sales. Earlier releases have removed and purged
// stores whose gateways could still send some. If the query fails, the next apply repeats it.
func (o *Operator) markRemovedSales(ctx context.Context, next *chain.Catalog) {
	for code, store := range next.Stores {
		if store.Removed && !store.HasHistory && !store.Retirement.IsPurged {
			history, _ := o.queryHistory(ctx, store.ID)
			next.Stores[code].HasHistory = history.hasSales()
		}
	}
}

// storeHistory is the answer to a query of one store over all dates.
type storeHistory struct {
	Total    client.Totals
	Versions map[string]uint64
	Coverage struct{ Withholding []string }
}

// hasSales reports whether the store has released or withheld sales.
func (h storeHistory) hasSales() bool {
	return h.Total != client.Totals{} || len(h.Coverage.Withholding) > 0
}

func (o *Operator) queryHistory(ctx context.Context, storeID string) (history storeHistory, err error) {
	query := client.Query{
		From: cell.Day(0).String(), To: cell.MaxDay.String(), Filter: client.Filter{Store: []string{storeID}},
	}
	err = o.callAny(ctx, http.MethodPost, queryPath, query, &history)
	return history, err
}
