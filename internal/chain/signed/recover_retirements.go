package signed

import (
	"slices"

	"github.com/storesum/storesum/internal/chain"
)

// mergeRetirements ends each retirement that another branch may have ended. The store can then have had versions that
// a restore has lost, although it promised nothing for the store.
func (m *Merge) mergeRetirements() {
	for _, branch := range m.branches {
		for _, entry := range branch.entries {
			code := entry.store.Code
			mayHaveReadmitted := func(other *Snapshot) bool { return other.mayHaveReadmitted(branch, &entry.store) }
			if entry.isStale || !entry.store.IsRetired() || !slices.ContainsFunc(m.branches, mayHaveReadmitted) {
				continue
			}
			m.Catalog.Stores[code].Retirement = chain.Retirement{}
			m.readmitted = append(m.readmitted, listAdditions(m.readmitted, []chain.StoreCode{code})...)
		}
	}
}

// mayHaveReadmitted reports whether s has changed retired in an edit that holder lacks, and has no entry to show that
// the retirement has remained.
func (s *Snapshot) mayHaveReadmitted(holder *Snapshot, retired *chain.Store) bool {
	if entry := s.getEntry(retired.Code); entry != nil && !entry.isStale && entry.store.Retirement == retired.Retirement {
		return false
	}
	return slices.ContainsFunc(s.history.headers, func(header *decodedHeader) bool {
		return header.changesStore(retired.Code) && !holder.Contains(header.hash)
	})
}
