package signed

import (
	"fmt"
	"maps"
	"slices"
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

func BenchmarkRenameOneOf24000Stores(b *testing.B) {
	var text strings.Builder
	for index := range 24_000 {
		fmt.Fprintf(&text, "  - {id: T%d, region: north, time_zone: UTC}\n", index)
	}
	first := signFile(nil, exampleFile+text.String())
	next := requireValue(first.BuildCatalog())
	next.Stores[0].Name = "Renamed"
	second := requireValue(Sign(first, next, rootKey))
	update, whole := second.BuildUpdate(first), second.BuildUpdate(nil)
	steps := map[string]func(){
		"sign edit":     func() { requireValue(Sign(first, next, rootKey)) },
		"sign whole":    func() { requireValue(Sign(nil, next, rootKey)) },
		"verify edit":   func() { transferUpdate(first, update) },
		"verify whole":  func() { requireValue(NewSnapshot(whole, &rootKey.PublicKey)) },
		"build catalog": func() { requireValue(second.BuildCatalog()) },
	}
	for _, name := range slices.Sorted(maps.Keys(steps)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				steps[name]()
			}
			b.ReportMetric(float64(len(second.ForStore(1).BuildUpdateSince(first.HeadHash()).Encode())), "B/gateway")
		})
	}
}
