package signed

import (
	"encoding/binary"

	"github.com/storesum/storesum/internal/chain"
)

// ListRevocations returns all that the headers of s revoke, and whether it revokes the shared analyst token.
func (s *Snapshot) ListRevocations() (serials, tokenDigests []string, isSharedTokenRevoked bool) {
	serials, tokenDigests = s.history.listRevocations()
	return serials, tokenDigests, s.shared.value.SharedTokenRevoked
}

// ListUserDigests returns the user revocations of all headers of s.
func (s *Snapshot) ListUserDigests() []chain.UserRevocationDigest { return s.history.listUserDigests() }

// AddsStoresTo reports whether a header of s that base lacks has added a store.
func (s *Snapshot) AddsStoresTo(base *Snapshot) bool {
	return s.history.findLastIndex(func(header *decodedHeader) bool {
		return len(header.NewStoreShards) > 0 && !base.Contains(header.hash)
	}) >= 0
}

// Includes reports whether Join would add nothing of other to s. s may be nil.
func (s *Snapshot) Includes(other *Snapshot) bool {
	if !s.Contains(other.HeadHash()) {
		return false
	}
	joined := *s
	joined.addObjects(other)
	return joined.Digest() == s.Digest()
}

// GetPrefix returns the first 8 bytes, which identify a header among trusted peers.
func (h Hash) GetPrefix() uint64 { return binary.LittleEndian.Uint64(h[:]) }

// IndexHeaderPrefixes returns the set of the prefixes of the head and its ancestors.
func (s *Snapshot) IndexHeaderPrefixes() map[uint64]bool {
	prefixes := make(map[uint64]bool, len(s.history.headers))
	for _, header := range s.history.headers {
		prefixes[header.hash.GetPrefix()] = true
	}
	return prefixes
}
