package signed

import (
	"slices"

	"github.com/storesum/storesum/internal/chain"
)

// HasSupersededPlacement reports whether the placement of s is a copy of one that the aggregators committed under the
// head of held, before they committed running under it. Such a placement is no move, so running does not merge with it.
func (s *Snapshot) HasSupersededPlacement(held *Snapshot, running chain.Placement) bool {
	return held != nil && s.history.isSupersededCopy(s.GetPlacement(), held.HeadHash(), running)
}

// HasSupersededPlacement is Snapshot.HasSupersededPlacement for the placement of m.Catalog.
func (m *Merge) HasSupersededPlacement(held *Snapshot, running chain.Placement) bool {
	return held != nil && m.union.history.isSupersededCopy(m.Catalog.Placement, held.HeadHash(), running)
}

func (h *history) isSupersededCopy(placement chain.Placement, source Hash, running chain.Placement) bool {
	hash := newObject(placement).hash
	return placement.Number < running.Number && slices.ContainsFunc(h.headers, func(header *decodedHeader) bool {
		return header.PlacementSource == source && header.Placement == hash
	})
}
