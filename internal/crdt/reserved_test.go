package crdt

import (
	"testing"

	"github.com/storesum/storesum/internal/wire"
)

func TestBaseVersionsAreBoundedAndKeepTheWholeVersion(t *testing.T) {
	summary := &wire.Summary{Version: 10}
	for range 2 * MaxSummaryRanges {
		summary = &wire.Summary{Version: summary.Version + 2, BaseVersions: ListBaseVersions(summary)}
	}
	if len(summary.BaseVersions) != MaxSummaryRanges || GetWholeVersion(summary) != 10 {
		t.Fatalf("%d base versions start at %d, expected %d from 10",
			len(summary.BaseVersions), GetWholeVersion(summary), MaxSummaryRanges)
	}
	last := summary.Version
	isIncluded := map[uint64]bool{0: true, 10: true, 11: false, last - 2: true, last - 1: false, last: true}
	for version, expected := range isIncluded {
		if actual := IncludesVersion(summary, version); actual != expected {
			t.Errorf("IncludesVersion of %d is %t, expected %t", version, actual, expected)
		}
	}
}
