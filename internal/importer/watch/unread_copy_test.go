package watch

import (
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
)

func TestCopyOfAnUnreadContentWithoutAHeaderIsRead(t *testing.T) {
	if knownbug.ExpectFailure(t, `expected the receipt 3`) {
		return
	}
	runWatcher(t, func(f *fixture) {
		f.writeText("first", f.readText("journal"))
		f.writeText("journal", "")
		f.requireGaps(2 * idleTimeout)
		f.stop()
		f.writeText("second", formatRows(3, 4))
		f.writeText("journal", formatRows(5))
		f.startWatcher()
		time.Sleep(2 * idleTimeout)
		f.stop()
		if saved := strings.Join(f.saved, " "); !strings.Contains(saved, "3:100") {
			f.Fatalf("saved %q, expected the receipt 3", saved)
		}
	})
}
