// Package chaintest builds catalogs for tests.
package chaintest

import "github.com/storesum/storesum/internal/chain"

// BuildUnsignedCatalog returns catalog in format 5, as 0.4.0 stored it: with expanded closures. It omits the tokens.
func BuildUnsignedCatalog(catalog *chain.Catalog) *chain.Catalog {
	projected := catalog.Clone()
	projected.Format, projected.Currency, projected.Format6Sections = chain.SignedFormat-1, "", chain.Format6Sections{}
	projected.BoundsFrom, projected.UserSections = 0, chain.UserSections{}
	projected.AnalystTokens = nil
	projected.Placement.Replaced, projected.RevokedUserDigests = nil, nil
	for code := range projected.Placement.Shards {
		projected.Placement.Shards[code].IsMerge = false
	}
	for index := range projected.Aggregators {
		projected.Aggregators[index].Spare = false
	}
	for index := range projected.Stores {
		store := &projected.Stores[index]
		store.OwnClosures, store.IsMissing, store.TillsRetry, store.Lanes = nil, false, false, nil
		store.Retirement, store.LaneEdits, store.HasSimilarID = chain.Retirement{}, nil, false
	}
	return projected
}
