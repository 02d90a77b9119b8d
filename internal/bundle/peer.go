package bundle

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/storesum/storesum/internal/pki"
)

// peerDialTimeout covers the TCP and TLS handshakes.
const peerDialTimeout = 6 * time.Second

// ConfigurePeerTransport is the client.Option for calling the HTTP address of the store's other machine. A revocation
// ends open connections too. A certificate of this store may have expired, since an offline store can renew none.
func (b *Bundle) ConfigurePeerTransport(transport *http.Transport) {
	transport.TLSClientConfig = &tls.Config{RootCAs: b.roots}
	transport.DialTLSContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		host, _, err := net.SplitHostPort(address)
		if err != nil {
			return nil, err
		}
		connection := &peerConnection{bundle: b}
		config := transport.TLSClientConfig.Clone() // A later option may have added a check.
		checkState := config.VerifyConnection
		config.InsecureSkipVerify = true // verifyPeer replaces the check.
		config.VerifyConnection = func(state tls.ConnectionState) (err error) {
			state.VerifiedChains, err = connection.verifyPeer(state.PeerCertificates, host)
			if err != nil || checkState == nil {
				return err
			}
			return checkState(state)
		}
		dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: peerDialTimeout}, Config: config}
		connection.Conn, err = dialer.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return connection, nil
	}
}

// peerConnection sends nothing once its server's certificate is revoked.
type peerConnection struct {
	net.Conn
	bundle   *Bundle
	identity pki.Identity
}

func (c *peerConnection) verifyPeer(certificates []*x509.Certificate, host string) ([][]*x509.Certificate, error) {
	leaf := certificates[0]
	identity, err := pki.ParseIdentity(leaf) // Verify authenticates it.
	if err != nil {
		return nil, err
	}
	c.identity = identity
	options := x509.VerifyOptions{DNSName: host, Roots: c.bundle.roots, Intermediates: pki.BuildPool(certificates[1:]...)}
	if identity.GetNode() == c.bundle.GetIdentity().GetNode() && time.Now().After(leaf.NotAfter) {
		options.CurrentTime = leaf.NotAfter
	}
	chains, err := leaf.Verify(options)
	if err != nil {
		return nil, err
	}
	return chains, c.checkRevocation()
}

func (c *peerConnection) checkRevocation() error {
	if c.identity.IsRevoked(*c.bundle.revokedSerials.Load()) {
		return fmt.Errorf("certificate %s of %s is revoked", c.identity.Serial, c.identity.GetNode())
	}
	return nil
}

func (c *peerConnection) Write(data []byte) (int, error) {
	if err := c.checkRevocation(); err != nil {
		return 0, err
	}
	return c.Conn.Write(data)
}
