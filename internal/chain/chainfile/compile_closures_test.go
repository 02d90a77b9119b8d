package chainfile

import (
	"slices"
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chaintest"
)

func TestClosureListWithoutAValueIsAnError(t *testing.T) {
	for _, key := range []string{"stores", "regions"} {
		_, err := compileText(exampleFile+"closures:\n  - from: 2027-01-05\n    "+key+":\n", nil)
		expectError(t, err, "closures[0]."+key+": has no value")
	}
}

// S2 changes from south to north on Thursday, 2027-01-07.
func TestChangeOfRegionKeepsOnlyThePastClosuresOfBothRegions(t *testing.T) {
	const closures = `closures:
  - {from: 2026-12-30, to: 2027-01-02, regions: [north]}
  - {from: 2026-12-31, to: 2027-01-01, regions: [south]}
  - {from: 2027-01-04, regions: [south]}
  - {from: 2027-01-06, to: 2027-01-09, regions: [north]}
  - {from: 2027-01-06, stores: [S2]}
  - {from: 2027-01-20, regions: [south]}
  - {from: 2026-12-20, weekdays: [sunday, tuesday], regions: [north]}
  - {from: 2026-12-22, weekdays: [sunday], regions: [south]}
`
	requireClosedDays := func(catalog *chain.Catalog, expected string) {
		t.Helper()
		var days []string
		for day := cell.GetDay(testNow) - 18; day <= cell.GetDay(testNow)+13; day++ {
			if !catalog.Stores[1].IsTradingDay(day) {
				days = append(days, day.String()[len("2027-01-"):])
			}
		}
		if actual := strings.Join(days, " "); actual != expected {
			t.Errorf("S2 is closed on the days %s, expected %s", actual, expected)
		}
	}
	const southDays, changedDays = "27 31 01 03 04 06 10 17 20", "27 31 01 03 06 08 09 10 12 17 19"
	original := mustCompile(t, exampleFile+closures, nil)
	requireClosedDays(original, southDays)
	changedFile := editExample("S2, region: south", "S2, region: north") + closures
	changed := mustCompile(t, changedFile, original)
	requireClosedDays(changed, changedDays)
	requireClosedDays(mustCompile(t, changedFile, changed), changedDays)
	requireClosedDays(mustCompile(t, exampleFile+closures, changed), southDays)
	requireClosedDays(mustCompile(t, strings.ReplaceAll(exampleFile+closures, "south", "gulf"), original), southDays)
	mergedFile := strings.NewReplacer(", {id: south}", "", "south", "north").Replace(exampleFile + closures)
	requireClosedDays(mustCompile(t, mergedFile, original), "06 08 09 10 12 17 19 20")
}

func TestClosuresAreEncodedAsRules(t *testing.T) {
	catalog := mustCompile(t, exampleFile+"closures: [{from: 2027-12-25}, {from: 2027-01-06, regions: [south]}]", nil)
	removed := mustCompile(t, editExample("  - {id: S2", "#"), catalog)
	for expectedCount, original := range map[int]*chain.Catalog{1: catalog, 2: chaintest.BuildUnsignedCatalog(catalog)} {
		encoded, _ := chain.EncodeCatalog(original)
		decoded, err := chain.DecodeCatalog(encoded)
		if count := strings.Count(string(encoded), `"from":"2027-12-25"`); err != nil || count != expectedCount {
			t.Fatalf("format %d has the holiday %d times (error %v), expected %d", original.Format, count, err, expectedCount)
		}
		if err := decoded.UpgradeFormat(); err != nil || decoded.Resolve() != nil {
			t.Fatalf("format %d does not upgrade: %v", original.Format, err)
		}
		closures := [][]cell.DayRange{decoded.Stores[0].Closures, decoded.Stores[1].Closures, removed.Stores[1].Closures}
		if len(closures[0]) != 1 || len(closures[1]) != 2 || !slices.Equal(closures[1], closures[2]) {
			t.Errorf("S1, S2 and the removed S2 have the closures %v, expected 1, 2 and the same 2", closures)
		}
	}
}
