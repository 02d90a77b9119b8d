package cases

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/aggregator"
	"github.com/storesum/storesum/internal/tools/localcluster"
)

func TestRevokedAggregatorRejoinsAfterRenewalWithoutRestart(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	renewed, peer := f.Aggregators[0], f.Aggregators[1]
	f.sellAndSync(1)
	f.runClusterCommand("revoke", "--aggregator", renewed.ID)
	f.waitForExclusion(f.Aggregators[1:], renewed.ID)
	f.runClusterCommand("renew", "--aggregator", renewed.ID)
	ctx, cancel := context.WithTimeout(f.ctx, 20*time.Second)
	defer cancel()
	f.requireNoError(localcluster.WaitUntil(ctx, func() error {
		var status aggregator.Status
		err := f.callEndpoint(peer.Node, f.AnalystToken, http.MethodGet, "/v1/status", nil, &status)
		if err == nil && !status.Peers[0].IsResponsive {
			err = fmt.Errorf("%s has no answer from %s", peer.ID, status.Peers[0].ID)
		}
		return err
	}))
	f.waitForExclusion(f.Aggregators[1:])
	peer.Kill()
	f.sellAndSync(1)
	f.requireOracleTotals()
}
