package backup

import (
	"testing"

	"github.com/storesum/storesum/internal/chain"
)

func TestOnlyAnUnbrokenRetirementSparesAStoreTheRestoresPromise(t *testing.T) {
	none, first, second := chain.Retirement{}, chain.Retirement{Revision: 2}, chain.Retirement{Revision: 5}
	for _, example := range []struct {
		saved, current chain.Retirement
		expected       bool
	}{
		{none, none, false},
		{first, first, true},
		{first, none, false},
		{none, first, false},
		{first, second, false},
		{none, chain.Retirement{Revision: 5, IsPurged: true}, true},
	} {
		b := &Backup{}
		b.Catalog = &chain.Catalog{Stores: []chain.Store{{Retirement: example.saved}}}
		if actual := b.isRetired(&chain.Store{Retirement: example.current}, nil); actual != example.expected {
			t.Errorf("isRetired is %v for %+v", actual, example)
		}
	}
}
