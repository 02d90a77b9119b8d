package gateway

// MayDifferFromCentral reports whether the released cells have never been compared with the central ones. A rebuilt or
// replaced disk folds the same sales again, and its cells can then differ from those by one basket.
func (g *Gateway) MayDifferFromCentral() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return !g.hasClaimed && g.ackedVersion == 0 && g.published.GetDigest() != 0
}
