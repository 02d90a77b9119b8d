package chain

import (
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/cell"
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
	requireClosedDays := func(catalog *Catalog, expected string) {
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
	if format := changed.ForStore(1).Format; format > 3 {
		t.Errorf("the gateway's catalog has format %d, expected at most 3", format)
	}
}

func TestMoveWithoutRegionalClosuresKeepsTheCatalogFormat(t *testing.T) {
	moved := mustCompile(t, editExample("S2, region: south", "S2, region: north"), mustCompile(t, exampleFile, nil))
	if moved.Format != BaseCatalogFormat {
		t.Errorf("format is %d, expected %d", moved.Format, BaseCatalogFormat)
	}
}
