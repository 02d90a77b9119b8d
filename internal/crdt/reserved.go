package crdt

// An announcement or a partial version has a reserved number, which is above that of a release whose cells it lacks.
// So the order of numbers does not show which cells such a state has, and Summary.base_versions does.

import (
	"slices"

	"github.com/storesum/storesum/internal/wire"
)

// GetWholeVersion returns the last version whose released cells the state of summary all has.
func GetWholeVersion(summary *wire.Summary) uint64 {
	if bases := summary.GetBaseVersions(); len(bases) > 0 {
		return bases[0]
	}
	return summary.GetVersion()
}

// IncludesVersion reports whether the state of summary has every cell of version, or a later value of it.
func IncludesVersion(summary *wire.Summary, version uint64) bool {
	bases := summary.GetBaseVersions()
	if len(bases) == 0 {
		return version <= summary.GetVersion()
	}
	return version <= bases[0] || version == summary.Version || slices.Contains(bases, version)
}

// ListBaseVersions returns the Summary.base_versions of a reserved version that builds on the state of base. Beyond
// MaxSummaryRanges entries it drops the oldest reserved number, for which IncludesVersion then errs toward false.
func ListBaseVersions(base *wire.Summary) []uint64 {
	versions := append(slices.Clone(base.GetBaseVersions()), base.GetVersion())
	if len(versions) > MaxSummaryRanges {
		return slices.Delete(versions, 1, 2)
	}
	return versions
}
