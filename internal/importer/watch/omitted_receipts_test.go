package watch

import (
	"fmt"
	"os"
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
		f.appendText("journal", strings.Replace(formatRows(3), "2026-01-13", f.GetTime().Format(time.DateOnly), 1))
		f.writeText("copy", f.readText("journal"))
		f.writeText("journal", header)
		time.Sleep(2*idleTimeout + 3*rotationDelay)
		f.stop()
		if saved := strings.Join(f.saved, " "); strings.Contains(saved, "gap") {
			f.Errorf("the rotation makes a gap: saved %q", saved)
		}
	})
}

func TestRotationOfAJournalWithoutACurrentReceiptMakesNoGap(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.clockLead.Store(int64(100 * oneDay))
		f.appendText("journal", header+formatRows(1, 2, 3))
		f.startWatcher()
		f.requireSaved(0, "", true)
		f.writeText("copy", f.readText("journal"))
		f.writeText("journal", header)
		f.requireSaved(2*idleTimeout+3*rotationDelay, "", true)
	})
}

func TestRollingExportRepeatsNoOmittedReceipt(t *testing.T) {
	for _, age := range []time.Duration{50 * oneDay, 200 * oneDay} {
		runFixture(t, func(f *fixture) {
			f.clockLead.Store(int64(age))
			f.appendText("export", header+formatRows(1, 2, 3, 4))
			f.startWatcher()
			f.requireSaved(idleTimeout, "", true)
			for _, numbers := range [][]int{{2, 3, 4}, {3, 4}, {4}} {
				f.clockLead.Add(int64(20 * oneDay))
				f.requireSaved(0, "", true)
				f.writeText(fmt.Sprint("export", numbers[0]), header+formatRows(numbers...))
				f.requireSaved(idleTimeout, "", true)
			}
			f.clockLead.Add(int64(100 * oneDay))
			f.requireSaved(0, "", true)
			if entries, err := os.ReadDir(f.stateDirectory); err != nil || len(entries) > 0 {
				t.Errorf("the fingerprints are %v and %v after the last repeat, expected none", entries, err)
			}
		})
	}
}
