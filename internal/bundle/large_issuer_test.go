package bundle

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// loadChainWithHosts returns a store and an aggregator whose issuer has hostCount name constraints.
func loadChainWithHosts(t *testing.T, hostCount int) (store, aggregator *Bundle) {
	var hosts []string
	for index := range hostCount {
		hosts = append(hosts, fmt.Sprintf("gateway.vireo-franchise-%05d.com", index))
	}
	output := t.TempDir()
	requireNoError(t, runInit(t, strings.Replace(chainText, "till.example", strings.Join(hosts, ","), 1), output))
	return mustLoad(t, output, "stores/S1"), mustLoad(t, output, "aggregators/agg-0")
}

func TestStoreWithLargeIssuerCompletesHandshakes(t *testing.T) {
	store, aggregator := loadChainWithHosts(t, 2400)
	requireNoError(t, renewAt(t, store, aggregator, time.Now()))
	server := aggregator.BuildSyncServerTLS()
	for range 2 { // The second handshake presents the ticket of the first.
		state, err := runHandshake(t, server, store.BuildGatewayTLS("agg-0", nil))
		requireNoError(t, err)
		if !state.PeerCertificates[0].Equal(store.certificate.getCurrent().Leaf) {
			t.Errorf("the aggregator saw certificate %s", state.PeerCertificates[0].Subject)
		}
	}
}

func TestIssuerTooLargeForAHandshakeIssuesNothing(t *testing.T) {
	store, aggregator := loadChainWithHosts(t, 4000)
	expectError(t, renewAt(t, store, aggregator, time.Now()), "gateway_hosts")
	_, err := runHandshake(t, aggregator.BuildSyncServerTLS(), store.BuildGatewayTLS("agg-0", nil))
	requireNoError(t, err)
}
