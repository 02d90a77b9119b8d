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
	// expiryPollCount makes a standby check its certificate's expiry hourly.
	expiryPollCount = int(time.Hour / peerPollInterval)
)

// FollowPeer triggers the renewals of a standby, which hears from no aggregator, until ctx ends. It uses the catalog of
// peer, which needs the admin token, and the machine's own clock.
func (r *Renewer) FollowPeer(ctx context.Context, peer *client.Gateway, isStandby func() bool) {
	for pollCount := 1; ; pollCount++ {
		select {
		case <-ctx.Done():
			return
		case <-time.After(peerPollInterval):
		}
		if !isStandby() {
			continue
		}
		r.SetCatalog(fetchLatestCatalog(ctx, peer, r.catalog.Load())) // The same catalog repeats a failed renewal.
		if pollCount%expiryPollCount == 0 {
			r.ObserveCentralTime(time.Now())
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
