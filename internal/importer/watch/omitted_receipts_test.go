package watch

import (
	"strings"
	"testing"
	"time"
)

func TestRotationOfAJournalWithOnlyOmittedReceiptsMakesNoGap(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.clockLead.Store(int64(100 * oneDay))
		f.appendText("journal", header+formatRows(1, 2))
		f.startWatcher()
		f.requireSaved(idleTimeout, "", true)
		f.appendText("journal", formatRows(3))
		f.writeText("copy", f.readText("journal"))
		f.writeText("journal", header)
		time.Sleep(2*idleTimeout + 3*rotationDelay)
		f.stop()
		if saved := strings.Join(f.saved, " "); strings.Contains(saved, "gap") {
			f.Errorf("the rotation makes a gap: saved %q", saved)
		}
	})
}
