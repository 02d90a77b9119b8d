package enrolment

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain"
)

const (
	peerPollInterval = 10 * time.Second
	// expiryPollCount makes a standby or a relay check its certificate's expiry at its start, and then hourly.
	expiryPollCount = int(time.Hour / peerPollInterval)
)

// FollowPeer is FollowCatalog for a standby. It uses the catalog of peer, which needs the admin token.
func (r *Renewer) FollowPeer(ctx context.Context, peer *client.Gateway, isStandby func() bool) {
	r.FollowCatalog(ctx, func() *chain.Catalog {
		if !isStandby() {
			return nil
		}
		return fetchLatestCatalog(ctx, peer, r.catalog.Load())
	})
}

// FollowCatalog triggers the renewals of a process that hears from no aggregator, by the machine's own clock, until ctx
// ends. It skips a poll if getCatalog returns nil.
func (r *Renewer) FollowCatalog(ctx context.Context, getCatalog func() *chain.Catalog) {
	for pollCount := 0; ctx.Err() == nil; pollCount++ {
		if catalog := getCatalog(); catalog != nil {
			r.SetCatalog(catalog) // The same catalog repeats a failed renewal.
			if pollCount%expiryPollCount == 0 {
				r.ObserveCentralTime(time.Now())
			}
		}
		select {
		case <-ctx.Done():
		case <-time.After(peerPollInterval):
		}
	}
}

// fetchLatestCatalog returns current unless peer answers with a later catalog.
func fetchLatestCatalog(ctx context.Context, peer *client.Gateway, current *chain.Catalog) *chain.Catalog {
	ctx, cancel := context.WithTimeout(ctx, peerPollInterval)
	defer cancel()
	var reply struct{ Catalog []byte }
	if peer.Call(ctx, http.MethodGet, fmt.Sprint("/v1/catalog?after=", current.Revision), nil, &reply) != nil {
		return current
	}
	next, err := chain.DecodeCatalog(reply.Catalog)
	if err == nil {
		next, err = current.BuildGatewaySuccessor(next)
	}
	if err != nil {
		return current
	}
	return next
}
