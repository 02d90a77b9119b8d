package bundle

import "github.com/storesum/storesum/internal/chain"

const (
	// revocationsFile, in an installed aggregator's bundle, is where a node with an unsigned catalog kept its
	// revocations. It is only read: after a loss, it can have some that no signed header has.
	revocationsFile   = "revocations.json"
	revocationsFormat = 1
)

// Revocations lists revoked credentials. No revision undoes a revocation, and no two credentials share a serial or a
// digest, so the union of any such lists holds under every catalog.
type Revocations struct {
	Format int `json:"format"`
	// Serials are as in chain.Catalog.RevokedSerials, and TokenDigests as in chain.AnalystToken.
	Serials      []string `json:"serials"`
	TokenDigests []string `json:"token_digests"`
	// SharedDigests has the bundle's analyst token once the shared one is revoked. A catalog can still name that token.
	SharedDigests []string `json:"shared_digests"`
	// Users has the user revocations of forks. No file has it.
	Users []chain.UserRevocationDigest `json:"-"`
}
