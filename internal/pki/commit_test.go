package pki

import (
	"fmt"
	"testing"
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
	expectError(t, directory.Commit(next), "list entries")
	requireNoError(t, directory.Close())
	directory, err = OpenDirectory(path)
	requireNoError(t, err)
	requireNoError(t, directory.Close())
}
