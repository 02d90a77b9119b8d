package operator

import (
	"testing"

	"github.com/storesum/storesum/internal/chain"
)

// newForkedCluster returns a cluster whose agg-0 has other content under the revision of the output directory.
func newForkedCluster(t *testing.T, edit func(*chain.Catalog)) *mockCluster {
	m := newMockCluster(t, 3)
	m.nodes["agg-0"].catalog = m.newest.Clone()
	edit(m.nodes["agg-0"].catalog)
	return m
}

func TestApplyEndsTwoCatalogsWithOneRevision(t *testing.T) {
	m := newForkedCluster(t, func(catalog *chain.Catalog) { catalog.Stores[0].Name = "Other" })
	requireNoError(t, m.applyFile())
	for id, node := range m.nodes {
		if node.catalog.Revision != 2 || node.catalog.Stores[0].Name != "" {
			t.Errorf("%s has revision %d and the name %q, expected revision 2 of the chain file",
				id, node.catalog.Revision, node.catalog.Stores[0].Name)
		}
	}
}

func TestApplyDoesNotUndoTheRevocationOfAFork(t *testing.T) {
	m := newForkedCluster(t, func(catalog *chain.Catalog) { catalog.RevokedSerials = []string{"ab"} })
	expectError(t, m.applyFile(), "does not accept the output directory's catalog")
}
