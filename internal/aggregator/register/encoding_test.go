package register

import (
	"encoding/json"
	"testing"
)

func FuzzDecodeMessage(f *testing.F) {
	directory := initDirectory(f, f.TempDir())
	defer directory.Close()
	base, err := newSignedValue(directory.Snapshot, nil)
	requireNoError(f, err)
	next, err := base.buildAdoption(base.Snapshot, 0)
	requireNoError(f, err)
	seed, err := json.Marshal(&message{Installed: encodeValue(next, base)})
	requireNoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := decodeMessage(data)
		if err != nil || decoded.Installed == nil {
			return
		}
		decoded.Installed.Base = base.version // Each worker process has another chain.
		value, err := decoded.Installed.decode([]*Value{base}, directory.GetRootKey())
		if err == nil && value.Snapshot.HeadHash() != base.Snapshot.HeadHash() {
			t.Error("a message without the root key has changed the head")
		}
	})
}
