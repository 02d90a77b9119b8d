package relay

// The relays' key encrypts their outboxes, and so outlasts the theft of a machine. The store's admin token does not,
// and a push needs both.

import (
	"crypto/hmac"
	"crypto/sha256"

	"github.com/storesum/storesum/internal/refusal"
)

func (c *Config) computePeerProof() []byte {
	hash := hmac.New(sha256.New, c.Outbox.Key)
	hash.Write([]byte("storesum relay peer proof 2\x00" + c.AdminToken))
	return hash.Sum(nil)
}

func (r *replicator) checkProof(request push) error {
	if len(request.Proof) == 0 {
		return errOutdatedPeer
	} else if hmac.Equal(request.Proof, r.config.computePeerProof()) {
		return nil
	}
	return refusal.New(refusal.Unauthorized, "the push is not from a relay with this relay's admin.token; "+
		"copy the current bundle to both machines, and restart their relays")
}
