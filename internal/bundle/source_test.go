package bundle

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/pki"
)

// A change of owner or mode keeps the inode, the size and the modification time, as the second write does here.
func TestCertificateIsReadAgainAfterAFailedRead(t *testing.T) {
	outputDirectory := createChain(t)
	store, path := mustLoad(t, outputDirectory, "stores/S1"), filepath.Join(outputDirectory, "stores/S1", CertificateFile)
	previous := store.GetIdentity().Serial
	directory, err := OpenDirectory(outputDirectory)
	requireNoError(t, err)
	defer directory.Close()
	requireNoError(t, directory.ReissueBundles([]pki.Node{{ID: "S1"}}, time.Now()))
	renewed, err := os.ReadFile(path)
	requireNoError(t, err)
	for index, content := range [][]byte{make([]byte, len(renewed)), renewed} {
		requireNoError(t, os.WriteFile(path, content, fileMode))
		requireNoError(t, os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
		if isRenewed := store.GetIdentity().Serial != previous; isRenewed != (index == 1) {
			t.Errorf("after write %d, isRenewed is %t", index, isRenewed)
		}
	}
}
