package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/knownbug"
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

// lostFold is a store whose hour 10 has left in a version that no majority has saved.
type lostFold struct {
	*testStore
	// files precede that version, and mark follows them.
	files map[string][]byte
	mark  []byte
}

// newLostFold takes the files with copyFiles, when hour 9 is released and hour 10 is pending.
func newLostFold(t *testing.T, copyFiles func(*testStore) map[string][]byte) lostFold {
	s := newTestStore(t)
	s.advanceTo(9*time.Hour + 50*time.Minute)
	s.send(append(newSales("first", 30, 8*time.Hour), newSales("a", 30, 9*time.Hour)...)...)
	s.runProtocol(uplink.NewProtocol(0, s.Gateway, 1))
	s.advanceTo(10*time.Hour + 10*time.Minute)
	s.send(newSales("b", 30, 10*time.Hour)...)
	lost := lostFold{testStore: s, files: copyFiles(s)}
	s.syncCentral()
	s.send(newSales("lone", 1, 10*time.Hour)...)
	lost.mark = s.GetLogMark()
	s.send(newSales("c", 30, 11*time.Hour)...)
	s.advanceTo(12*time.Hour + 10*time.Minute)
	_, err := s.ReadDelta(0, nil)
	s.requireNoError(err)
	return lost
}

func copySyncedFiles(s *testStore) map[string][]byte {
	s.syncCentral()
	return s.disk.CopyFiles()
}

// tradeOffline makes a release of hour 10.
func (s lostFold) tradeOffline() {
	s.send(newSales("d", 30, 12*time.Hour)...)
	s.advanceTo(14*time.Hour + 10*time.Minute)
}

func (s lostFold) requireNoSecondFold(expectedFootfall int64) {
	s.t.Helper()
	for range 2 { // Each hello response has the mark.
		s.requireNoError(s.CheckLogMark(s.mark))
	}
	s.syncCentral()
	s.send(newSales("c", 30, 11*time.Hour)...)
	s.advanceTo(oneDay + 7*time.Hour)
	s.requireCentralFootfall(expectedFootfall)
	s.requireNoCellOfLostHours()
}

func (s lostFold) requireNoCellOfLostHours() {
	s.t.Helper()
	for _, c := range s.listDetailedCells() {
		if c.Slot == 10 || c.Slot == 11 {
			s.t.Errorf("cell %+v is a second fold of its hour", c)
		}
	}
}

func TestDetectedSnapshotFoldsNoHourAgain(t *testing.T) {
	for name, test := range map[string]struct {
		runOffline func(lostFold)
		footfall   int64
	}{
		"connects at once": {func(lostFold) {}, 120},
		"releases first":   {lostFold.tradeOffline, 150},
		"releases and restarts": {func(s lostFold) {
			s.tradeOffline()
			s.replaceDisk(s.disk.CopyAfterPowerLoss(nil))
		}, 150},
	} {
		t.Run(name, func(t *testing.T) {
			s := newLostFold(t, copySyncedFiles)
			s.replaceDisk(s.files)
			test.runOffline(s)
			s.requireNoSecondFold(test.footfall)
		})
	}
}

func TestSnapshotWithAnUnsentReleaseFoldsNoHourAgain(t *testing.T) {
	if knownbug.ExpectFailure(t, "is a second fold of its hour") {
		return
	}
	s := newLostFold(t, func(s *testStore) map[string][]byte { return s.disk.CopyFiles() })
	s.replaceDisk(s.files)
	s.tradeOffline()
	s.requireNoSecondFold(150)
}

func TestSnapshotWithoutALaterHeartbeatFoldsNoHourAgain(t *testing.T) {
	if knownbug.ExpectFailure(t, "is a second fold of its hour") {
		return
	}
	s := newLostFold(t, copySyncedFiles)
	s.mark = nil
	s.replaceDisk(s.files)
	s.requireNoSecondFold(120)
}

func TestCopyOfAStoppedGatewayFoldsNoHourAgain(t *testing.T) {
	if knownbug.ExpectFailure(t, "is a second fold of its hour") {
		return
	}
	s := newLostFold(t, func(s *testStore) map[string][]byte {
		s.syncCentral()
		s.requireNoError(s.Close())
		files := s.disk.CopyFiles()
		s.replaceDisk(s.disk.CopyFiles())
		return files
	})
	s.mark = nil
	s.startOnFileCopy(s.files)
	s.requireNoSecondFold(120)
}

// The aggregators have lost the announcement of the original's version too.
func TestCopyWithLanesFoldsNoHourAgain(t *testing.T) {
	if knownbug.ExpectFailure(t, "is a second fold of its hour") {
		return
	}
	s := newLaneStore(t)
	s.tradeInBothLanes(8 * time.Hour)
	s.tradeInBothLanes(9 * time.Hour)
	files := copySyncedFiles(s.testStore)
	s.tradeInBothLanes(10 * time.Hour)
	s.tradeInBothLanes(11 * time.Hour)
	_, err := s.ReadDelta(0, nil)
	s.requireNoError(err)

	s.startOnFileCopy(files)
	s.syncCentral()
	s.reportUntil(oneDay+7*time.Hour, s.a, s.b)
	s.requireCentralFootfall(160)
	lostFold{testStore: s.testStore}.requireNoCellOfLostHours()
}
