package bundle

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/storesum/storesum/internal/chain/catalogfile"
)

func TestDataDirectoryReplacesADamagedCatalog(t *testing.T) {
	outputDirectory, otherChain := createChain(t), createChain(t)
	for _, node := range []string{"aggregators/agg-0", "stores/S1"} {
		intact, path, dataDirectory := mustLoad(t, outputDirectory, node), filepath.Join(outputDirectory, node), t.TempDir()
		requireNoError(t, os.Truncate(filepath.Join(path, catalogfile.FileName), 100))
		_, err := LoadForNode(path, dataDirectory)
		expectError(t, err, "is damaged")

		requireNoError(t, mustLoad(t, otherChain, node).Save(dataDirectory))
		_, err = LoadForNode(path, dataDirectory)
		expectError(t, err, "is damaged")

		requireNoError(t, intact.Save(dataDirectory))
		loaded, err := LoadForNode(path, dataDirectory)
		requireNoError(t, err)
		if !loaded.Catalog.Equal(intact.Catalog) {
			t.Errorf("%s has not loaded the data directory's catalog", node)
		}
	}
}
