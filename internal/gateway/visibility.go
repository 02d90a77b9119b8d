package gateway

// MayDifferFromCentral reports whether some released cells have never been compared with the central ones, and may be
// a second fold, which can differ from the first by one basket. A rebuilt or replaced disk folds its sales again, and a
// backup its pending ones. Only a claim tells a backup from the current disk. In a store with lanes, a standby may fold
// whatever is not announced yet.
func (g *Gateway) MayDifferFromCentral() (mayDiffer bool) {
	err := g.readState(func(e *engine) error {
		digests, firstUnsent := e.state.Digests, e.state.FirstUnsent
		hasUnsentCells := firstUnsent != 0 && len(digests) > 0 && digests[len(digests)-1].First >= firstUnsent
		mayDiffer = !g.hasClaimed && (g.ackedVersion == 0 || hasUnsentCells) && g.published.GetDigest() != 0
		hasUnackedCells := len(digests) > 0 && digests[len(digests)-1].First > g.ackedVersion
		mayDiffer = mayDiffer || len(g.store.Lanes) > 0 && hasUnackedCells && g.published.GetDigest() != 0
		return nil
	})
	return mayDiffer || err != nil
}
