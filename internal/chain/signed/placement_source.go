package signed

import (
	"slices"

	"github.com/storesum/storesum/internal/chain"
)

// HasSupersededPlacement reports whether the placement of s is a copy of one that the aggregators committed under the
// head of held, before they committed running under it. Such a placement is no move, so running does not merge with it.
func (s *Snapshot) HasSupersededPlacement(held *Snapshot, running chain.Placement) bool {
	return held != nil && s.history.isSupersededCopy(s.GetPlacement(), running, held.isHead)
}

// HasSupersededPlacement is Snapshot.HasSupersededPlacement for the placement of m.Catalog.
func (m *Merge) HasSupersededPlacement(held *Snapshot, running chain.Placement) bool {
	return held != nil && m.union.history.isSupersededCopy(m.Catalog.Placement, running, held.isHead)
}

func (s *Snapshot) isHead(hash Hash) bool { return s.HeadHash() == hash }

// isSupersededCopy reports whether later outranks placement, and a header has copied that from a head that isSource
// accepts.
func (h *history) isSupersededCopy(placement, later chain.Placement, isSource func(Hash) bool) bool {
	hash := newObject(placement).hash
	return placement.Number < later.Number && slices.ContainsFunc(h.headers, func(header *decodedHeader) bool {
		return header.Placement == hash && isSource(header.PlacementSource)
	})
}
