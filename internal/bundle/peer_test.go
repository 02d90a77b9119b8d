package bundle

import (
	"crypto/tls"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/pki"
)

// servePeer returns a function that calls a server with the certificate of served, as the holder of caller.
func servePeer(t *testing.T, served, caller *Bundle) (callPeer func() error, requestCount *atomic.Int64) {
	requestCount = &atomic.Int64{}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		requestCount.Add(1)
	}))
	server.Listener = tls.NewListener(server.Listener, served.buildHTTPServerTLS())
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.Start()
	t.Cleanup(server.Close)
	peer := client.NewGateway("https://"+server.Listener.Addr().String(), "token", caller.ConfigurePeerTransport)
	t.Cleanup(peer.Close)
	return func() error { return peer.Call(t.Context(), http.MethodPost, "/v1/peer", []byte("sales"), nil) }, requestCount
}

func TestRevocationEndsAnOpenConnectionToThePeer(t *testing.T) {
	store := mustLoad(t, createChain(t), "stores/S1")
	callPeer, requestCount := servePeer(t, store, store)
	requireNoError(t, callPeer())
	store.SetRevokedSerials([]string{store.GetIdentity().Serial})
	for range 2 { // The second call needs a new connection.
		if err := callPeer(); err == nil || requestCount.Load() != 1 {
			t.Fatalf("the revoked peer has got %d requests, expected 1; the error is %v", requestCount.Load(), err)
		}
	}
}

func TestOnlyItsOwnStoreAcceptsAnExpiredPeer(t *testing.T) {
	path := createChain(t)
	issuedAt := time.Now().Add(-pki.BundleValidity - pki.OneDay)
	requireNoError(t, openDirectory(t, path).ReissueBundles([]pki.Node{{ID: "S1"}}, issuedAt))
	store := mustLoad(t, path, "stores/S1")
	callPeer, _ := servePeer(t, store, store)
	requireNoError(t, callPeer())
	callPeer, _ = servePeer(t, store, mustLoad(t, path, "stores/agg-0"))
	expectError(t, callPeer(), "certificate has expired")
}

func TestPeerNeedsAStoreCertificateOfTheChain(t *testing.T) {
	path := createChain(t)
	store := mustLoad(t, path, "stores/S1")
	callPeer, _ := servePeer(t, mustLoad(t, createChain(t), "stores/S1"), store)
	expectError(t, callPeer(), "unknown authority")
	callPeer, _ = servePeer(t, mustLoad(t, path, "aggregators/agg-1"), store)
	expectError(t, callPeer(), "expected the role")
}

// Limit: a till checks no revocation. See docs/limits.md, and journal/bugs/stolen-issuer-outlasts-its-revocation.md.
func TestOnlyATillAcceptsACertificateOfARevokedIssuer(t *testing.T) {
	output, path := createChain(t), t.TempDir()
	token := createToken(t, openDirectory(t, output), "S1", time.Hour)
	requireNoError(t, enrolStore(t, token, mustLoad(t, output, "aggregators/agg-1"), path))
	store := mustLoad(t, path, "")
	store.SetRevokedSerials([]string{store.GetIdentity().IssuerSerial})
	requireNoError(t, connectHTTPS(t, store, store.roots, "localhost"))
	callPeer, _ := servePeer(t, store, store)
	expectError(t, callPeer(), "is revoked")
}
