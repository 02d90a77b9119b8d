package replica

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/wire"
)

func TestPeerUnderAnotherPlacementIsNotSilent(t *testing.T) {
	f := newRepairFixture(t, 1)
	f.now += time.Hour
	f.node.HandlePeerMessage("b", &wire.PeerMessage{CatalogDigest: 2})
	if silences := f.node.ListSilences(); silences["b"] != 0 || silences["c"] != time.Hour {
		t.Errorf("the silences are %v, expected 0 for b and 1h for c", silences)
	}
}
