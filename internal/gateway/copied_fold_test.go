package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

// The aggregators have exactly the copy's version, so only its running mark shows the loss.
func TestCopyFoldsNoHourThatItsOriginalMayHaveSent(t *testing.T) {
	s := newTestStore(t)
	s.advanceTo(10*time.Hour + 10*time.Minute)
	journal := append(newSales("a", 30, 9*time.Hour), newSales("b", 30, 10*time.Hour)...)
	s.send(journal...)
	s.advanceTo(10*time.Hour + 20*time.Minute)
	s.syncCentral()
	files, sent := s.disk.CopyFiles(), s.listDetailedCells()

	journal = append(journal, newSales("c", 30, 11*time.Hour)...)
	s.send(append(newSales("lone", 1, 10*time.Hour), journal[60:]...)...)
	s.advanceTo(13 * time.Hour)
	_, err := s.ReadDelta(0, nil) // An aggregator sees this version, and no majority saves it.
	s.requireNoError(err)

	s.startOnFileCopy(files)
	s.syncCentral()
	s.send(journal...)
	s.advanceTo(oneDay + 7*time.Hour)
	s.requireExact(journal)
	for _, c := range s.listDetailedCells() {
		if c.Slot != cell.NoSlot && c.Slot > 9 {
			t.Errorf("cell %+v is a second fold of its hour; the copy had sent %+v", c, sent)
		}
	}
}
