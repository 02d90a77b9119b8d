package gateway

// MayDifferFromCentral reports whether some released cells are not known to be the central ones, and so may be a second
// fold, which can differ from the first by one basket. A rebuilt or replaced disk folds its sales again, a backup its
// pending ones, and a standby or a copy of this directory whatever is unacked. Only a claim tells a backup from the
// current disk, and only an ack shows that no other gateway has taken over since.
func (g *Gateway) MayDifferFromCentral() (mayDiffer bool) {
	err := g.readState(func(e *engine) error {
		digests, firstUnsent := e.state.Digests, e.state.FirstUnsent
		hasUnsentCells := firstUnsent != 0 && len(digests) > 0 && digests[len(digests)-1].First >= firstUnsent
		hasUnackedCells := len(digests) > 0 && digests[len(digests)-1].First > g.ackedVersion
		mayDiffer = g.published.GetDigest() != 0 &&
			(hasUnackedCells || !g.hasClaimed && (g.ackedVersion == 0 || hasUnsentCells))
		return nil
	})
	return mayDiffer || err != nil
}
