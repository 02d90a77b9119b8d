package bundle

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"time"

	"github.com/storesum/storesum/internal/httpapi"
	"github.com/storesum/storesum/internal/pki"
)

// BuildSyncServerTLS returns the configuration of an aggregator's sync listener. It admits any unexpired certificate
// of the chain; the caller checks the peer's ParseIdentity against its current catalog.
func (b *Bundle) BuildSyncServerTLS() *tls.Config {
	sessions := newSessionTable()
	return &tls.Config{
		MinVersion:       tls.VersionTLS13,
		GetCertificate:   b.getServerCertificate,
		ClientAuth:       tls.RequireAndVerifyClientCert,
		ClientCAs:        b.roots,
		VerifyConnection: checkKeyExchange,
		WrapSession:      sessions.addSession,
		UnwrapSession:    sessions.findSession,
	}
}

// BuildSyncClientTLS returns the configuration for dialing one aggregator. It verifies the aggregator's id instead of
// its address, so the connection may pass through a TCP proxy.
func (b *Bundle) BuildSyncClientTLS(aggregatorID string) *tls.Config {
	return b.buildClientTLS(aggregatorID, nil)
}

// BuildGatewayTLS is BuildSyncClientTLS for one connection of a gateway. It resumes the last session. A certificate
// whose only fault is that it has expired by this machine's clock passes, with a call of onExpired. The caller must
// send no data after such a call.
func (b *Bundle) BuildGatewayTLS(aggregatorID string, onExpired func(notAfter time.Time)) *tls.Config {
	config := b.buildClientTLS(aggregatorID, onExpired)
	config.ClientSessionCache = b.newSessionCache(aggregatorID)
	// The hello has a key share for each, so an unknown ticket costs no round trip.
	config.CurvePreferences = []tls.CurveID{syncKeyExchange, ResumptionKeyExchange}
	return config
}

func (b *Bundle) buildClientTLS(aggregatorID string, onExpired func(time.Time)) *tls.Config {
	return &tls.Config{
		MinVersion:       tls.VersionTLS13,
		CurvePreferences: []tls.CurveID{syncKeyExchange},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &b.certificate.getCurrent().Certificate, nil
		},
		InsecureSkipVerify: true, // VerifyConnection replaces the check by host name.
		VerifyConnection: func(state tls.ConnectionState) error {
			if err := checkKeyExchange(state); err != nil {
				return err
			}
			return b.verifyAggregator(state.PeerCertificates[0], aggregatorID, onExpired)
		},
	}
}

// SetRevokedSerials makes client handshakes and peer connections refuse those certificates. Call it with each catalog.
func (b *Bundle) SetRevokedSerials(serials []string) { b.revokedSerials.Store(&serials) }

func (b *Bundle) verifyAggregator(certificate *x509.Certificate, aggregatorID string, onExpired func(time.Time)) error {
	options := x509.VerifyOptions{Roots: b.roots}
	// A store whose clock is wrong must still connect, because an aggregator tells it the time.
	isExpired := onExpired != nil && time.Now().After(certificate.NotAfter)
	if isExpired {
		onExpired(certificate.NotAfter)
	}
	if isExpired || time.Now().Before(certificate.NotBefore) {
		options.CurrentTime = certificate.NotBefore
	}
	if _, err := certificate.Verify(options); err != nil {
		return fmt.Errorf("verify aggregator %q: %w", aggregatorID, err)
	}
	identity, err := pki.ParseIdentity(certificate)
	expected := pki.Node{IsAggregator: true, ID: aggregatorID}
	switch {
	case err != nil:
		return err
	case identity.GetNode() != expected:
		return fmt.Errorf("the server is %s; expected %s", identity.GetNode(), expected)
	case identity.IsRevoked(*b.revokedSerials.Load()):
		return fmt.Errorf("certificate %s of %s is revoked", identity.Serial, expected)
	}
	return nil
}

// BuildHTTPClientTLS returns the configuration for calling a node's HTTP address. It refuses a revoked certificate,
// whose holder would otherwise receive the tokens that replaced its own. The client package checks the role.
func BuildHTTPClientTLS(roots *x509.CertPool, revokedSerials []string) *tls.Config {
	return &tls.Config{RootCAs: roots, VerifyConnection: func(state tls.ConnectionState) error {
		identity, err := pki.ParseIdentity(state.PeerCertificates[0]) // A proxy's certificate has no identity.
		if err == nil && identity.IsRevoked(revokedSerials) {
			return fmt.Errorf("certificate %s of %s is revoked", identity.Serial, identity.GetNode())
		}
		return nil
	}}
}

// ListenHTTP listens on address: in plain text if it is a loopback address, and with TLS otherwise.
func (b *Bundle) ListenHTTP(address string) (net.Listener, error) {
	listener, err := httpapi.Listen(address)
	if err != nil {
		return nil, err
	}
	if listener.Addr().(*net.TCPAddr).IP.IsLoopback() {
		return listener, nil
	}
	return tls.NewListener(listener, b.buildHTTPServerTLS()), nil
}

func (b *Bundle) buildHTTPServerTLS() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: b.getServerCertificate}
}

// GetIdentity describes the node's current certificate.
func (b *Bundle) GetIdentity() pki.Identity { return b.certificate.getCurrent().Identity }

// GetCertificateExpiry returns the end of the current certificate's validity.
func (b *Bundle) GetCertificateExpiry() time.Time { return b.GetIdentity().Expiry }

func (b *Bundle) getServerCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return &b.certificate.getCurrent().Certificate, nil
}
