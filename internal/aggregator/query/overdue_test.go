package query

import (
	"fmt"
	"testing"

	"github.com/storesum/storesum/internal/chain/chainfile"
)

func TestOfflineStoreIsListedOnTheDaysThatItCanStillRevise(t *testing.T) {
	editChain := func(file *chainfile.File) { file.CorrectionWindowDays, file.Stores[1].Closed = 2, "2027-01-04" }
	f := newCoverageFixture(t, editChain, "09 14:20", "07 14:00", "07 14:00", "09 14:00", "09 14:00", "09 14:00")
	for day, expected := range map[int]string{3: "[]", 4: "[S0]", 6: "[S0]"} {
		result := f.assertCoverage(buildJanuaryQuery(day, day), "complete exact")
		assertEqual(t, fmt.Sprint(result.ListStoreIDs(result.Coverage.Overdue)), expected)
	}
	assertEqual(t, f.assertCoverage(buildJanuaryQuery(6, 6, "S2"), "complete exact").Coverage.Overdue.Count(), 0)
	assertEqual(t, f.assertCoverage(buildJanuaryQuery(6, 7), "partial behind=[S0]").Coverage.Overdue.Count(), 0)
}
