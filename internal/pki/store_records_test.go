package pki

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestDamagedStoreRecordsAreRefused(t *testing.T) {
	bundle := &Bundle{directory: t.TempDir()}
	for _, content := range []string{"", `{"format":1,"stores":{"S1":`, `{"format":1}`, `{"format":2,"stores":{}}`} {
		if err := os.WriteFile(filepath.Join(bundle.directory, StoreRecordsFile), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := bundle.ReadStoreRecords(); err == nil || !strings.Contains(err.Error(), "delete it") {
			t.Errorf("content %q gives error %v, expected a refusal", content, err)
		}
	}
}
