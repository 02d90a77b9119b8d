package bundle

import "crypto/tls"

// syncKeyExchange is post-quantum like Go's default, X25519MLKEM768, and costs an aggregator less: Go has assembly for
// P-256. See journal/decisions/ingest-cost.md.
const syncKeyExchange = tls.SecP256r1MLKEM768

// sessionCache lets a gateway resume its TLS session with one aggregator, which saves both the certificates and their
// signatures. Revocation and expiry still apply, because each side checks the certificate that the session recorded.
// It serves one connection.
type sessionCache struct {
	sessions tls.ClientSessionCache
	key      string
}

// newSessionCache keys the session by the gateway's certificate too, so that a renewed one takes effect at once.
func (b *Bundle) newSessionCache(aggregatorID string) sessionCache {
	return sessionCache{b.sessions, aggregatorID + " " + b.certificate.getCurrent().Leaf.SerialNumber.String()}
}

func (c sessionCache) Get(string) (*tls.ClientSessionState, bool) { return c.sessions.Get(c.key) }

func (c sessionCache) Put(_ string, session *tls.ClientSessionState) { c.sessions.Put(c.key, session) }

// maxTicketBytes leaves room in the 65,535 bytes that TLS has for the extensions of a hello.
const maxTicketBytes = 48 << 10

// limitTicketSize makes a server send a ticket that resumes nothing in place of one over maxTicketBytes, which would
// fail the handshake. A ticket holds the client's issuer twice, and crypto/tls has no way to send none.
func limitTicketSize(config *tls.Config) {
	config.UnwrapSession = config.DecryptTicket // A clone of config has other ticket keys.
	config.WrapSession = func(connection tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
		ticket, err := config.EncryptTicket(connection, session)
		if len(ticket) > maxTicketBytes {
			return []byte{0}, nil
		}
		return ticket, err
	}
}
