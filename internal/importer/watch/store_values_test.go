package watch

import (
	"testing"

	"github.com/storesum/storesum/internal/knownbug"
)

// The file equals that of a store that is renumbered. A relay's catalog has no other store.
func TestExportOfTwoStoresThatTradeInTurnIsRecorded(t *testing.T) {
	if knownbug.ExpectFailure(t, `saved "1:100" and claimed`) {
		return
	}
	runFixture(t, func(f *fixture) {
		f.startWithStoreColumn()
		f.appendText("export", "Store,"+header+formatStoreRow("Main", 1, 1)+formatStoreRow("North", 2, 2))
		f.requireSaved(2*idleTimeout, "1:100", true)
	})
}
