package chain

import (
	"fmt"
	"testing"
)

func TestClosureListWithoutAValueIsAnError(t *testing.T) {
	for _, key := range []string{"stores", "regions"} {
		_, err := compileText(exampleFile+"closures:\n  - from: 2027-01-05\n    "+key+":\n", nil)
		expectError(t, err, "closures[0]."+key+": has no value")
	}
}

func TestRegionalClosuresFollowTheRegionOfTheirDays(t *testing.T) {
	const closures = `closures:
  - {from: 2027-01-02, regions: [north]}
  - {from: 2027-01-04, regions: [south]}
  - {from: 2027-01-06, to: 2027-01-09, regions: [north]}
  - {from: 2027-01-06, stores: [S2]}
  - {from: 2027-01-20, regions: [south]}
  - {from: 2027-01-01, weekdays: [sunday], regions: [south]}
`
	describeClosures := func(catalog *Catalog) string {
		return fmt.Sprint(catalog.Stores[1].Closures, catalog.Stores[1].WeeklyClosures)
	}
	movedFile := editExample("S2, region: south", "S2, region: north") + closures
	expected := mustCompile(t, exampleFile+`closures:
  - {from: 2027-01-04, stores: [S2]}
  - {from: 2027-01-06, stores: [S2]}
  - {from: 2027-01-08, to: 2027-01-09, stores: [S2]}
  - {from: 2027-01-01, to: 2027-01-07, weekdays: [sunday], stores: [S2]}
`, nil)
	original := mustCompile(t, exampleFile+closures, nil)
	moved := mustCompile(t, movedFile, original)
	for _, catalog := range []*Catalog{moved, mustCompile(t, movedFile, moved)} {
		if actual := describeClosures(catalog); actual != describeClosures(expected) {
			t.Errorf("S2 has the closures %s after its move on 2027-01-07, expected %s", actual, describeClosures(expected))
		}
	}
	if format := moved.ForStore(1).Format; format > 3 {
		t.Errorf("the gateway's catalog has format %d, expected at most 3", format)
	}
	reverted := mustCompile(t, exampleFile+closures, moved)
	if actual := describeClosures(reverted); actual != describeClosures(original) {
		t.Errorf("S2 has the closures %s after a move back, expected %s", actual, describeClosures(original))
	}
}

func TestMoveWithoutRegionalClosuresKeepsTheCatalogFormat(t *testing.T) {
	moved := mustCompile(t, editExample("S2, region: south", "S2, region: north"), mustCompile(t, exampleFile, nil))
	if moved.Format != BaseCatalogFormat {
		t.Errorf("format is %d, expected %d", moved.Format, BaseCatalogFormat)
	}
}
