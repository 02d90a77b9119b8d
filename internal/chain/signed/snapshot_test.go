package signed

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
)

const exampleFile = `regions: [{id: north}, {id: south}]
departments: [{id: dairy}, {id: bakery}]
categories: [{id: milk, department: dairy}]
aggregators: [{id: agg-0, sync_address: "127.0.0.1:7400", http_address: "127.0.0.1:7500"}]
closures: [{from: 2027-12-25}, {from: 2027-01-06, regions: [south]}]
stores:
  - {id: S0, region: north, time_zone: UTC}
  - {id: S1, region: south, time_zone: Asia/Kolkata, opened: 2020-02-01}
`

const (
	storeS2 = "  - {id: S2, region: north, time_zone: Asia/Tokyo, opened: 2027-01-01}\n"
	storeS3 = "  - {id: S3, region: south, time_zone: UTC}\n"
)

var rootKey, otherKey = buildKey(1), buildKey(2)

func buildKey(seed byte) *ecdsa.PrivateKey {
	return requireValue(ecdsa.ParseRawPrivateKey(elliptic.P256(), bytes.Repeat([]byte{seed}, 32)))
}

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// editExample applies (old, new) replacement pairs to exampleFile.
func editExample(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(exampleFile) }

// signFile compiles text against parent, which may be nil, applies edits, and signs the result.
func signFile(parent *Snapshot, text string, edits ...func(*chain.Catalog)) *Snapshot {
	var previous *chain.Catalog
	if parent != nil {
		previous = requireValue(parent.BuildCatalog())
	}
	next := requireValue(chainfile.Compile(requireValue(chainfile.ParseFile([]byte(text))), previous))
	next.ChainID = "GOLDEN"
	for _, edit := range edits {
		edit(next)
	}
	return requireValue(Sign(parent, next, rootKey))
}

func revokeSerial(serial string) func(*chain.Catalog) {
	return func(catalog *chain.Catalog) { catalog.RevokedSerials = append(catalog.RevokedSerials, serial) }
}

// transferUpdate applies update to base as another process would.
func transferUpdate(base *Snapshot, update *Update) *Snapshot {
	return requireValue(base.Apply(requireValue(DecodeUpdate(update.Encode())), &rootKey.PublicKey))
}

// formatStores lists the ids of a snapshot's stores, with "?" after each missing one.
func formatStores(snapshot *Snapshot) string {
	var ids []string
	for _, store := range requireValue(snapshot.BuildCatalog()).Stores {
		ids = append(ids, store.ID+map[bool]string{true: "?"}[store.IsMissing])
	}
	return strings.Join(ids, " ")
}

func expectEqual[Value comparable](t *testing.T, subject string, actual, expected Value) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s is %v, expected %v", subject, actual, expected)
	}
}

func TestBuildCatalogReturnsWhatWasSigned(t *testing.T) {
	var compiled *chain.Catalog
	snapshot := signFile(nil, exampleFile+"store_groups: [{id: all, stores: [S0, S1]}]", revokeSerial("a1"),
		func(catalog *chain.Catalog) { compiled = catalog })
	received := transferUpdate(nil, snapshot.BuildUpdate(nil))
	expectEqual(t, "the digest", received.Digest(), snapshot.Digest())
	expectEqual(t, "equality of the catalogs", requireValue(received.BuildCatalog()).Equal(compiled), true)
	scoped := requireValue(transferUpdate(nil, snapshot.ForStore(1).BuildUpdate(nil)).BuildStoreCatalog())
	expectEqual(t, "equality of the gateway's catalogs", scoped.Equal(compiled.ForStore(1)), true)
	expectEqual(t, "the gateway's closure count", len(scoped.Stores[0].Closures), 2)
}
