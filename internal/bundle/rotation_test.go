package bundle

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/chain/signed"
)

// retireSharedToken changes outputDirectory as storesum cluster revoke-token shared does.
func retireSharedToken(t *testing.T, outputDirectory string) {
	directory, err := OpenDirectory(outputDirectory)
	requireNoError(t, err)
	defer directory.Close()
	next := directory.Catalog.Clone()
	next.Revision, next.SharedTokenRevoked = next.Revision+1, true
	next.AnalystTokens = []chain.AnalystToken{{Name: chain.DirectoryTokenName, Digest: chain.HashToken("named")}}
	snapshot, err := signed.Sign(directory.Snapshot, next, directory.GetSigner())
	requireNoError(t, err)
	requireNoError(t, directory.SaveCache(catalogfile.Content{Catalog: next, Snapshot: snapshot}))
	requireNoError(t, directory.SaveAnalystToken("named"))
}

func TestInitFailsIfANewAnalystTokenReplacesNone(t *testing.T) {
	outputDirectory := createChain(t)
	retireSharedToken(t, outputDirectory)
	requireNoError(t, runInit(t, chainText, outputDirectory))
	previous := mustLoad(t, outputDirectory, "aggregators/agg-0").OperatorToken
	for _, name := range []string{AnalystTokenFile, OperatorTokenFile} {
		requireNoError(t, os.Remove(filepath.Join(outputDirectory, name)))
	}
	for range 2 {
		expectError(t, runInit(t, chainText, outputDirectory), "revoke-token chain-dir")
	}
	if mustLoad(t, outputDirectory, "aggregators/agg-0").OperatorToken == previous {
		t.Error("the bundle lacks the new operator token, which revoke-token sends")
	}
}
