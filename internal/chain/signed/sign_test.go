package signed

import (
	"fmt"
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/chain"
)

func TestUnchangedCatalogGetsNoHeader(t *testing.T) {
	first := signFile(signFile(nil, exampleFile), exampleFile+storeS2, revokeSerial("a1"))
	expectEqual(t, "the snapshot", signFile(first, exampleFile+storeS2), first)
}

func TestRevocationsAndMinEpochNeverFall(t *testing.T) {
	first := signFile(nil, exampleFile, revokeSerial("a1"), func(catalog *chain.Catalog) { catalog.MinEpoch = 9 })
	second := requireValue(signFile(first, exampleFile, func(catalog *chain.Catalog) {
		catalog.RevokedSerials, catalog.MinEpoch = []string{"b2"}, 0
	}).BuildCatalog())
	expectEqual(t, "the result", fmt.Sprint(second.RevokedSerials, second.MinEpoch), "[a1 b2] 9")
}

func TestHeaderOfAScatteredEditStaysSmall(t *testing.T) {
	var text strings.Builder
	for index := range 1000 {
		fmt.Fprintf(&text, "  - {id: T%d, name: N%d, region: north, time_zone: UTC}\n", index, index%2)
	}
	first := signFile(nil, exampleFile+text.String())
	second := signFile(first, exampleFile+strings.ReplaceAll(text.String(), "N1", "Renamed"))
	expectEqual(t, "changed_stores", fmt.Sprint(second.Head().ChangedStores), "[[3 1001]]")
	expectEqual(t, "completeness", transferUpdate(first, second.BuildUpdate(first)).IsComplete(), true)
}
