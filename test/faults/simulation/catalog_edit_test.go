package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
)

// editCatalog makes a revision with the same placement, which may add a store.
func (w *world) editCatalog() bool {
	if w.isHealed {
		return false
	}
	next := w.catalog.Clone()
	next.Revision++
	if w.random.IntN(2) == 0 {
		store := next.Stores[w.random.IntN(storeCount)]
		store.ID, store.Code = fmt.Sprint("S", len(next.Stores)), chain.StoreCode(len(next.Stores))
		next.Stores = append(next.Stores, store)
	}
	w.recordEvent("catalog edited", next.Revision)
	w.proposeCatalog(next)
	return true
}

func TestPromisesHoldDuringCatalogEdits(t *testing.T) {
	startEdits := func(w *world) { w.scheduleRepeatedly(3*time.Second, w.editCatalog) }
	runSeeds(t, func(seed uint64) *scheduler { return runWorkload(seed, startEdits).scheduler },
		"catalog edited", "ack", "answer", "move finished", "exclusion saved")
}
