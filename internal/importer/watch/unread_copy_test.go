package watch

import (
	"strings"
	"testing"
	"time"
)

func TestCopyOfAnUnreadContentWithoutAHeaderIsRead(t *testing.T) {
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

func TestUnreadCopyInheritsNoHeaderIfTheFilesHaveSeveral(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		f.writeText("first", f.readText("journal"))
		f.writeText("journal", "")
		f.writeText("other", "Lane,Receipt,Time,Category,Amount,Units\n2,9,2026-01-13 15:09:07,milk,1.00,1\n")
		f.requireGaps(2 * idleTimeout)
		f.stop()
		f.saved = nil
		f.writeText("second", "2,10,2026-01-13 15:10:07,milk,3,2\n")
		f.writeText("journal", formatRows(5))
		f.startWatcher()
		f.requireSaved(2*idleTimeout, "5:100", false)
	})
}
