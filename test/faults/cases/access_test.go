package cases

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/pki"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/transport"
	"github.com/storesum/storesum/internal/wire"
)

// requireInvalid requires every aggregator to refuse request with a message that contains cause.
func (s *scriptedStore) requireInvalid(request *wire.GatewayMessage, cause string) {
	f := s.fixture
	f.t.Helper()
	for _, aggregator := range f.Aggregators {
		reply := f.waitForReply(s.bundle, aggregator, request)
		refusal := reply.GetRefusal()
		if refusal.GetReason() != wire.Refusal_INVALID || !strings.Contains(refusal.Message, cause) {
			f.t.Fatalf("%s replied %v, expected the refusal INVALID with %q", aggregator.ID, reply, cause)
		}
	}
}

func TestCellOfNineShoppersIsRefused(t *testing.T) {
	f := newFixture(t, fixtureOptions{storeCount: 1})
	s := startScriptedStore(f)
	s.pushCells(f.Aggregators[0], buildCell(0, 9, 100))
	for _, view := range []cell.View{cell.ViewPartition, cell.ViewRefundsPaid} {
		small := buildCell(0, cell.NoSlot, 20)
		small.View, small.Values[cell.Shoppers] = view, 9
		_, delta := s.buildDelta(buildCell(0, 10, 3), small)
		s.requireInvalid(buildPush(delta), "min_shoppers=10")
	}
	f.requireAckedState()
	s.pushCells(f.Aggregators[1], buildCell(0, 11, 4000))
	f.requireAckedState()
}

func TestStoreCertificateCoversOnlyItsStore(t *testing.T) {
	f := newFixture(t, fixtureOptions{})
	s, other := startScriptedStore(f), f.stores[1]
	f.requireNoError(other.Restart(f.ctx))
	other.recordHours(2)
	other.settle()

	_, delta := s.buildDelta(buildCell(0, 9, 100))
	delta.Store, delta.Summary.Version = f.loadBundle(other.BundleDirectory).Catalog.Stores[0].Code, 1000
	s.requireInvalid(buildPush(delta), "does not cover")
	restore := &wire.GatewayMessage{Body: &wire.GatewayMessage_Restore{Restore: &wire.Manifest{}}}
	reply := f.waitForReply(s.bundle, f.Aggregators[0], restore)
	if reply.GetState() == nil || len(reply.GetState().Blocks) > 0 {
		t.Fatalf("a store without cells restored %v", reply)
	}

	_, callError := f.dialPeer(s.bundle, f.Aggregators[0], transport.TrafficCalls).Call(f.ctx, transport.MethodPing, nil)
	sendError := f.sendPeerMessages(s.bundle, f.Aggregators[0],
		&wire.PeerMessage{Body: &wire.PeerMessage_Repair{Repair: delta}})
	_, syncError := f.sendRequest(f.loadBundle(f.Aggregators[1].BundleDirectory), f.Aggregators[0], buildPush(delta))
	for index, err := range []error{callError, sendError, syncError} {
		// PermissionDenied comes from a handler, which must not have been reached.
		if err == nil || f.ctx.Err() != nil || status.Code(err) == codes.PermissionDenied {
			t.Fatalf("request %d with a certificate of the other role got %v, expected a closed connection", index, err)
		}
	}
	f.requireAckedState()
}

func TestCertificateOfAnotherChainIsRefused(t *testing.T) {
	f := newFixture(t, fixtureOptions{storeCount: 1})
	s := startScriptedStore(f)
	otherDirectory := filepath.Join(t.TempDir(), "bundles")
	f.runCommand("init", "--chain", f.ChainPath, "--output-dir", otherDirectory)
	foreign := f.loadBundle(filepath.Join(otherDirectory, "stores", s.ID))
	// The client skips its own check, so that the refusal is the aggregator's.
	config := foreign.BuildSyncClientTLS(f.Aggregators[0].ID)
	config.InsecureSkipVerify, config.VerifyConnection = true, nil
	connection, err := dialWithConfig(config, f.Aggregators[0])
	f.requireNoError(err)
	defer connection.Close()
	_, delta := s.buildDelta(buildCell(0, 9, 100))
	if reply, err := f.exchangeRequest(connection, buildPush(delta)); status.Code(err) != codes.Unavailable {
		t.Fatalf("another chain's certificate got %v, %v; expected a failed handshake", reply, err)
	}
	f.requireAckedState()
}

func TestRevokedCertificateIsRefusedUntilRenewal(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	s, wasDown := f.stores[0], f.Aggregators[2]
	f.sellAndSync(2)
	revoked := f.loadBundle(f.copyDirectory(s.BundleDirectory))
	wasDown.Kill()
	f.runClusterCommand("revoke", "--store", s.ID)
	f.requireNoError(wasDown.Restart(f.ctx))
	s.waitForStatus("disconnected", func(status gatewayStatus) bool { return !status.Connected })
	s.recordHours(2)
	f.requireAckedState()

	f.runClusterCommand("renew", "--store", s.ID)
	f.requireOracleTotals()
	for _, aggregator := range f.Aggregators {
		f.requireRevoked(revoked, aggregator)
	}
}

func (f *fixture) requireRevoked(store *bundle.Bundle, aggregator *localcluster.Aggregator) {
	f.t.Helper()
	claim := &wire.GatewayMessage{Body: &wire.GatewayMessage_Claim{Claim: &wire.Claim{Claimant: 1}}}
	if reply, err := f.sendRequest(store, aggregator, claim); status.Code(err) != codes.PermissionDenied {
		f.t.Fatalf("%s replied %v, %v to the revoked certificate; expected PermissionDenied", aggregator.ID, reply, err)
	}
}

func TestCertificateThatExpiredOfflineIsRenewedWithoutRestart(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1})
	s := f.stores[0]
	f.sellAndSync(2)
	directory, err := bundle.OpenDirectory(f.BundleDirectory)
	f.requireNoError(err)
	f.requireNoError(directory.ReissueBundles([]pki.Node{{ID: s.ID}}, time.Now().AddDate(-6, 0, 0)))
	f.requireNoError(directory.Close())
	issuedPath := filepath.Join(s.BundleDirectory, bundle.CertificateFile)
	s.BundleDirectory = f.copyDirectory(s.BundleDirectory)
	f.requireNoError(s.Restart(f.ctx))
	s.sellDays(2)
	s.waitForStatus("refused", func(status gatewayStatus) bool { return status.SyncError != "" && !status.Connected })
	f.requireAckedState()

	if output := f.runClusterCommand("renew"); !strings.Contains(output, issuedPath) {
		t.Fatalf("renew did not print %s:\n%s", issuedPath, output)
	}
	certificate, err := os.ReadFile(issuedPath)
	f.requireNoError(err)
	f.requireNoError(os.WriteFile(filepath.Join(s.BundleDirectory, bundle.CertificateFile), certificate, 0o600))
	f.requireOracleTotals()
}

// endpoint is an HTTP route that needs a token.
type endpoint struct {
	isGateway    bool
	method, path string
}

var endpoints = []endpoint{
	{true, http.MethodPost, "/v1/transactions"},
	{true, http.MethodPost, "/v1/settle"},
	{true, http.MethodPost, "/v1/clock"},
	{true, http.MethodPost, "/v1/clock/confirm"},
	{true, http.MethodPost, "/v1/rejected/resubmit"},
	{true, http.MethodPost, "/v1/rejected/resolve"},
	{true, http.MethodPost, "/v1/rejected"},
	{true, http.MethodPost, "/v1/transactions/list"},
	{true, http.MethodPost, "/v1/days/2020-01-01/close"},
	{true, http.MethodGet, "/v1/rejected"},
	{true, http.MethodGet, "/v1/status"},
	{true, http.MethodGet, "/v1/totals"},
	{true, http.MethodGet, "/v1/cells"},
	{true, http.MethodDelete, "/v1/gaps"},
	{false, http.MethodPost, "/v1/query"},
	{false, http.MethodPost, "/v1/batch"},
	{false, http.MethodPost, "/v1/clock"},
	{false, http.MethodPost, "/v1/admin/gaps/clear"},
	{false, http.MethodGet, "/v1/stores"},
	{false, http.MethodGet, "/v1/status"},
	{false, http.MethodGet, "/v1/catalog"},
	{false, http.MethodGet, "/v1/replica/totals"},
	{false, http.MethodGet, "/v1/admin/catalog"},
	{false, http.MethodPut, "/v1/admin/record"},
	{false, http.MethodPost, "/v1/admin/barrier"},
}

func TestMissingOrForeignTokenIsRefused(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	s, other := f.stores[0], f.stores[1]
	for _, route := range endpoints {
		node, tokens := f.Aggregators[0].Node, []string{"", s.POSToken, s.AdminToken}
		if route.isGateway {
			node, tokens = s.Node, []string{"", other.POSToken, other.AdminToken, f.AnalystToken}
		}
		for _, token := range tokens {
			f.requireRefusal(f.callEndpoint(node, token, route.method, route.path, nil, nil),
				http.StatusUnauthorized, client.CodeUnauthorized)
		}
		if strings.HasPrefix(route.path, "/v1/admin/") {
			f.requireRefusal(f.callEndpoint(node, f.AnalystToken, route.method, route.path, nil, nil),
				http.StatusForbidden, client.CodeForbidden)
		}
	}
}
