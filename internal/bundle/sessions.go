package bundle

import (
	"crypto/tls"
	"fmt"
)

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

// ResumptionKeyExchange gives a resumed session forward secrecy. Its secrecy against a quantum computer comes from the
// session's secret, which checkKeyExchange makes descend from ML-KEM. See journal/decisions/resumption.md.
const ResumptionKeyExchange = tls.CurveP256

// RequireHybridKeyExchange makes a gateway's connection use ML-KEM even if it resumes a session. The secret of its new
// ticket then does not follow from a stolen earlier one.
func RequireHybridKeyExchange(config *tls.Config) {
	config.CurvePreferences = []tls.CurveID{syncKeyExchange}
}

// checkKeyExchange refuses a full handshake without ML-KEM. crypto/tls calls it at both ends before a ticket exists.
func checkKeyExchange(state tls.ConnectionState) error {
	if state.DidResume || state.CurveID == syncKeyExchange || state.CurveID == tls.X25519MLKEM768 {
		return nil
	}
	return fmt.Errorf("the full handshake has the key exchange %s; expected %s", state.CurveID, syncKeyExchange)
}
