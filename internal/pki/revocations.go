package pki

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/vfs"
)

const (
	// revocationsFile, in an installed aggregator's bundle, outlives the data directory and its catalog.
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
}

func (r *Revocations) countEntries() int {
	return len(r.Serials) + len(r.TokenDigests) + len(r.SharedDigests)
}

func (b *Bundle) loadRevocations() error {
	data, err := os.ReadFile(filepath.Join(b.directory, revocationsFile))
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case json.Unmarshal(data, &b.SavedRevocations) != nil || b.SavedRevocations.Format != revocationsFormat:
		return fmt.Errorf("%s is damaged, or not of format %d; delete it, and copy the node's bundle again",
			revocationsFile, revocationsFormat)
	}
	b.durableRevocationCount = b.ListRevocations(b.Catalog).countEntries()
	return nil
}

// ListRevocations returns those of catalog and of SavedRevocations.
func (b *Bundle) ListRevocations(catalog *chain.Catalog) *Revocations {
	var tokenDigests, sharedDigests []string
	for _, token := range catalog.AnalystTokens {
		if token.Revoked {
			tokenDigests = append(tokenDigests, token.Digest)
		}
	}
	if catalog.SharedTokenRevoked {
		sharedDigests = []string{chain.HashToken(b.AnalystToken)}
	}
	saved := &b.SavedRevocations
	return &Revocations{
		Format: revocationsFormat, Serials: computeUnion(saved.Serials, catalog.RevokedSerials),
		TokenDigests:  computeUnion(saved.TokenDigests, tokenDigests),
		SharedDigests: computeUnion(saved.SharedDigests, sharedDigests),
	}
}

func computeUnion(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// SaveRevocations makes the result of ListRevocations durable in an aggregator's bundle. The operator's commands keep
// a bundle in the output directory current. Callers serialize calls, each with a successor of the last catalog.
func (b *Bundle) SaveRevocations(revocations *Revocations) error {
	if revocations.countEntries() <= b.durableRevocationCount || isInOutputDirectory(b.directory) {
		return nil
	}
	data, err := json.Marshal(revocations)
	if err != nil {
		return err
	}
	if err := vfs.ReplaceFile(filepath.Join(b.directory, revocationsFile), append(data, '\n')); err != nil {
		return err
	}
	b.durableRevocationCount = revocations.countEntries()
	return nil
}
