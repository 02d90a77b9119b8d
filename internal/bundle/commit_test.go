package bundle

import (
	"fmt"
	"testing"

	"github.com/storesum/storesum/internal/chain/catalogfile"
)

func TestCatalogThatNoReaderAcceptsIsNotCommitted(t *testing.T) {
	path := createChain(t)
	directory, err := OpenDirectory(path)
	requireNoError(t, err)
	next := directory.Catalog.Clone()
	next.Revision++
	for serial := range 1 << 20 {
		next.RevokedSerials = append(next.RevokedSerials, fmt.Sprint(serial))
	}
	expectError(t, directory.SaveCache(catalogfile.Content{Catalog: next}), "list entries")
	requireNoError(t, directory.Close())
	directory, err = OpenDirectory(path)
	requireNoError(t, err)
	requireNoError(t, directory.Close())
}
