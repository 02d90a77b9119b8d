package signed

import (
	"bytes"
	"flag"
	"os"
	"testing"

	"github.com/storesum/storesum/internal/chain"
)

var shouldUpdate = flag.Bool("update", false, "rewrite the golden catalog")

func signExampleHistory() *Snapshot {
	return signFile(signFile(nil, exampleFile), exampleFile+storeS2, revokeSerial("a1"))
}

func TestSignedEncodingIsPinned(t *testing.T) {
	const path = "../testdata/catalog-v6-signed.json"
	encoded := signExampleHistory().BuildUpdate(nil).Encode()
	if *shouldUpdate {
		requireValue(0, os.WriteFile(path, encoded, 0o644))
	}
	expectEqual(t, "the encoding", string(encoded), string(requireValue(os.ReadFile(path))))
}

func TestRenameOrRevocationCostsOtherGatewaysOneHeader(t *testing.T) {
	first := signFile(nil, exampleFile)
	second := signFile(first, editExample("S1,", "S1, name: Renamed,"), revokeSerial("a1"))
	update := second.ForStore(0).BuildUpdateSince(first.HeadHash())
	if size := len(update.Encode()); len(update.Headers) != 1 || size > 700 {
		t.Errorf("the update has %d bytes, expected one header of up to 700: %s", size, update.Encode())
	}
	for code := range chain.StoreCode(2) {
		received := transferUpdate(first.ForStore(code), second.ForStore(code).BuildUpdateSince(first.HeadHash()))
		expectEqual(t, "the gateway's digest", received.Digest(), second.ForStore(code).Digest())
	}
}

func TestAnotherKeyOrAChangedByteIsRefused(t *testing.T) {
	snapshot := signExampleHistory()
	if _, err := NewSnapshot(snapshot.BuildUpdate(nil), &otherKey.PublicKey); err == nil {
		t.Error("another key verifies the catalog")
	}
	encoded := snapshot.BuildUpdate(nil).Encode()
	for index := range encoded {
		encoded[index] ^= 1
		requireOnlySignedObjects(t, snapshot, encoded)
		encoded[index] ^= 1
	}
}

// requireOnlySignedObjects requires that data is refused, or adds nothing to original.
func requireOnlySignedObjects(t *testing.T, original *Snapshot, data []byte) {
	update, err := DecodeUpdate(data)
	if err != nil {
		return
	}
	received, err := NewSnapshot(update, &rootKey.PublicKey)
	if err != nil {
		return
	}
	joined := requireValue(Join(received, original))
	if !bytes.Equal(joined.BuildUpdate(nil).Encode(), original.BuildUpdate(nil).Encode()) {
		t.Fatalf("accepted %s", data)
	}
}

func FuzzDecodeUpdate(f *testing.F) {
	snapshot := signExampleHistory()
	f.Add(snapshot.BuildUpdate(nil).Encode())
	f.Add(snapshot.ForStore(2).BuildUpdate(nil).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		requireOnlySignedObjects(t, snapshot, data)
		// A holder reads its own disk without the key, which lets the fuzzer past the signatures.
		update, _ := DecodeUpdate(data)
		for _, base := range []*Snapshot{nil, snapshot} {
			if received, err := base.Apply(update, nil); err == nil {
				_, _ = received.BuildCatalog()
				_, _ = received.BuildStoreCatalog()
				copied := requireValue(NewSnapshot(received.BuildUpdate(nil), nil))
				expectEqual(t, "the digest of a copy", copied.Digest(), received.Digest())
			}
		}
	})
}
