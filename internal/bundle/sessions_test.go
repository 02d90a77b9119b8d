package bundle

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"github.com/storesum/storesum/internal/pki"
)

func TestResumedSessionKeepsEveryCheck(t *testing.T) {
	path := createChain(t)
	aggregator, store := mustLoad(t, path, "aggregators/agg-0"), mustLoad(t, path, "stores/S1")
	server := aggregator.BuildSyncServerTLS()
	checkHandshake := func(shouldResume bool) {
		t.Helper()
		state, err := runHandshake(t, server, store.BuildGatewayTLS("agg-0", nil))
		requireNoError(t, err)
		if state.DidResume != shouldResume || !state.PeerCertificates[0].Equal(store.certificate.getCurrent().Leaf) {
			t.Errorf("resumed: %t; expected %t, with the store's current certificate", state.DidResume, shouldResume)
		}
	}
	checkHandshake(false)
	checkHandshake(true)

	directory, err := OpenDirectory(path)
	requireNoError(t, err)
	defer directory.Close()
	requireNoError(t, directory.ReissueBundles([]pki.Node{{ID: "S1"}}, time.Now()))
	checkHandshake(false)
	checkHandshake(true)

	store.SetRevokedSerials([]string{aggregator.certificate.getCurrent().Leaf.SerialNumber.Text(16)})
	_, err = runHandshake(t, server, store.BuildGatewayTLS("agg-0", nil))
	expectError(t, err, "is revoked")
	store.SetRevokedSerials(nil)

	requireNoError(t, directory.ReissueBundles([]pki.Node{{ID: "S1"}}, time.Now().Add(time.Hour-pki.BundleValidity)))
	checkHandshake(false)
	checkHandshake(true)
	server.Time = func() time.Time { return time.Now().Add(2 * time.Hour) }
	_, err = runHandshake(t, server, store.BuildGatewayTLS("agg-0", nil))
	expectError(t, err, "expired")
}

func TestEachEndRefusesAFullHandshakeWithoutMLKEM(t *testing.T) {
	path := createChain(t)
	for _, isClientChecking := range []bool{false, true} {
		server := mustLoad(t, path, "aggregators/agg-0").BuildSyncServerTLS()
		client := mustLoad(t, path, "stores/S1").BuildGatewayTLS("agg-0", nil)
		server.CurvePreferences = []tls.CurveID{ResumptionKeyExchange}
		if isClientChecking {
			server.VerifyConnection = nil
		} else {
			client.VerifyConnection = nil
		}
		_, err := runHandshake(t, server, client)
		expectError(t, err, "has the key exchange CurveP256")
		if _, hasTicket := client.ClientSessionCache.Get(""); hasTicket {
			t.Errorf("with isClientChecking=%t, the refused handshake has issued a ticket", isClientChecking)
		}
	}
}

// idleTimer sums the time that a connection's owner waits for the other side.
type idleTimer struct {
	net.Conn
	idle *time.Duration
}

func (c idleTimer) Read(buffer []byte) (int, error) {
	defer func(start time.Time) { *c.idle += time.Since(start) }(time.Now())
	return c.Conn.Read(buffer)
}

// BenchmarkHandshake reports the median time that an aggregator computes for one gateway's handshake.
func BenchmarkHandshake(b *testing.B) {
	path := createChain(b)
	for _, curve := range []tls.CurveID{tls.X25519MLKEM768, tls.SecP256r1MLKEM768, tls.CurveP256} {
		for _, shouldResume := range []bool{false, true} {
			b.Run(fmt.Sprint(curve, ",resume=", shouldResume), func(b *testing.B) {
				server := mustLoad(b, path, "aggregators/agg-0").BuildSyncServerTLS()
				client := mustLoad(b, path, "stores/S1").BuildGatewayTLS("agg-0", nil)
				server.SessionTicketsDisabled, client.CurvePreferences = !shouldResume, []tls.CurveID{curve}
				server.VerifyConnection, client.VerifyConnection = nil, nil // The first handshake is a full one.
				listener := bufconn.Listen(64 << 10)
				var durations []time.Duration
				for b.Loop() {
					go func() {
						connection, _ := listener.Dial()
						_, _ = io.Copy(io.Discard, tls.Client(connection, client))
					}()
					connection, err := listener.Accept()
					requireNoError(b, err)
					start, idle := time.Now(), time.Duration(0)
					requireNoError(b, tls.Server(idleTimer{connection, &idle}, server).Handshake())
					durations = append(durations, time.Since(start)-idle)
					connection.Close()
				}
				slices.Sort(durations)
				b.ReportMetric(float64(durations[len(durations)/2].Microseconds()), "server-µs")
			})
		}
	}
}
