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
	saved := &Revocations{}
	data, err := os.ReadFile(filepath.Join(b.directory, revocationsFile))
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case json.Unmarshal(data, saved) != nil || saved.Format != revocationsFormat:
		return fmt.Errorf("%s is damaged, or not of format %d; delete it, and copy the node's bundle again",
			revocationsFile, revocationsFormat)
	}
	b.revocations.Store(saved)
	b.durableRevocationCount = b.ListRevocations(b.Catalog).countEntries()
	return nil
}

// GetRevocations returns an aggregator's revocations that hold under any catalog. The pointer changes with them.
func (b *Bundle) GetRevocations() *Revocations { return b.revocations.Load() }

// AddRevocations adds a peer's to those of GetRevocations. Callers serialize calls.
func (b *Bundle) AddRevocations(received *Revocations) {
	b.revocations.Store(b.GetRevocations().mergeWith(received))
}

// ExceedsCatalog reports whether r, the result of ListRevocations for catalog, has a revocation that catalog lacks.
func (r *Revocations) ExceedsCatalog(catalog *chain.Catalog) bool {
	return len(r.Serials) > len(catalog.RevokedSerials) || len(r.TokenDigests) > len(listRevokedDigests(catalog)) ||
		len(r.SharedDigests) > 0 && !catalog.SharedTokenRevoked
}

func listRevokedDigests(catalog *chain.Catalog) (digests []string) {
	for _, token := range catalog.AnalystTokens {
		if token.Revoked {
			digests = append(digests, token.Digest)
		}
	}
	return digests
}

// ListRevocations returns those of catalog and of GetRevocations.
func (b *Bundle) ListRevocations(catalog *chain.Catalog) *Revocations {
	listed := &Revocations{Serials: catalog.RevokedSerials, TokenDigests: listRevokedDigests(catalog)}
	if catalog.SharedTokenRevoked {
		listed.SharedDigests = []string{chain.HashToken(b.AnalystToken)}
	}
	return b.GetRevocations().mergeWith(listed)
}

func (r *Revocations) mergeWith(other *Revocations) *Revocations {
	return &Revocations{
		Format: revocationsFormat, Serials: computeUnion(r.Serials, other.Serials),
		TokenDigests:  computeUnion(r.TokenDigests, other.TokenDigests),
		SharedDigests: computeUnion(r.SharedDigests, other.SharedDigests),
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
