package gateway

import (
	"math/rand/v2"
	"slices"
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

// newStoppedCopy stops a store whose hour 9 is central and whose hour 10 is pending, and takes its files.
func newStoppedCopy(t *testing.T) lostFold {
	s := newTestStore(t)
	s.advanceTo(10*time.Hour + 10*time.Minute)
	s.send(slices.Concat(newSales("first", 30, 8*time.Hour), newSales("a", 30, 9*time.Hour))...)
	s.send(newSales("b", 30, 10*time.Hour)...)
	s.advanceTo(10*time.Hour + 20*time.Minute)
	s.runProtocol(uplink.NewProtocol(0, s.Gateway, 3))
	s.requireNoError(s.Close())
	return lostFold{testStore: s, files: s.disk.CopyFiles()}
}

func TestClaimShowsThatAMovedDirectoryIsACopy(t *testing.T) {
	for name, test := range map[string]struct {
		runOffline       func(lostFold)
		otherClaimCount  uint64
		expectedFootfall int64
	}{
		"connects at once": {func(lostFold) {}, 1, 120},
		"central loss":     {func(s lostFold) { s.central = newTestStore(t).central }, 0, 120},
		"releases first":   {lostFold.tradeOffline, 1, 150},
		"releases and restarts": {func(s lostFold) {
			s.tradeOffline()
			s.requireNoError(s.Close())
			s.requireNoError(s.tryOpen())
		}, 1, 150},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStoppedCopy(t)
			s.replaceDisk(s.files) // The original runs on.
			s.advanceTo(12*time.Hour + 10*time.Minute)
			s.startOnFileCopy(s.files)
			test.runOffline(s)
			s.syncAfterClaims(test.otherClaimCount)
			s.requireGaps("gateway_replaced 0..0")
			s.requireNoSecondFold(test.expectedFootfall)
		})
	}
}

func TestMovedDirectoryGetsTheCellsOfARestart(t *testing.T) {
	listCells := func(start func(*testStore, map[string][]byte)) []cell.Cell {
		s := newStoppedCopy(t)
		start(s.testStore, s.files)
		s.tradeOffline()
		s.syncAfterClaims(0)
		s.requireNoError(s.Close())
		s.requireNoError(s.tryOpen())
		s.syncAfterClaims(1) // An interrupted claim no longer concerns the move.
		s.advanceTo(oneDay + 7*time.Hour)
		s.requireCentralFootfall(120)
		s.requireGaps("")
		return s.central.ListCells()
	}
	moved, expected := listCells((*testStore).startOnFileCopy), listCells((*testStore).replaceDisk)
	if !slices.Equal(moved, expected) {
		t.Errorf("the cells are %+v, expected %+v", moved, expected)
	}
}

// The usual copy with lanes is older than the aggregators' version, whose announcement bounds what may have left.
func TestCopyWithLanesKeepsTheHoursAfterTheAnnouncement(t *testing.T) {
	s := newLaneStore(t)
	s.tradeInBothLanes(8 * time.Hour)
	s.syncAsNewProcess()
	files := s.disk.CopyFiles()
	s.tradeInBothLanes(9 * time.Hour)
	s.syncAsNewProcess()
	s.tradeInBothLanes(11 * time.Hour)
	s.tradeInBothLanes(12 * time.Hour)

	s.startOnFileCopy(files)
	s.syncAsNewProcess()
	s.reportUntil(oneDay+7*time.Hour, s.a, s.b)
	s.requireCentralFootfall(160)
	if !slices.ContainsFunc(s.listDetailedCells(), func(c cell.Cell) bool { return c.Slot == 12 }) {
		t.Errorf("the cells are %+v, expected one of hour 12", s.listDetailedCells())
	}
}

// The aggregators have lost the announcement of the original's version too.
func TestCopyWithLanesFoldsNoHourAgain(t *testing.T) {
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

// 0.5.0 leaves no mark at its stop.
func TestCopyWithoutAMarkFoldsNoHourAgain(t *testing.T) {
	s := newStoppedCopy(t)
	delete(s.files, stoppedMarkName)
	s.replaceDisk(s.files) // The original runs on.
	s.advanceTo(12*time.Hour + 10*time.Minute)
	s.central = newTestStore(t).central
	s.startOnFileCopy(s.files)
	s.syncAfterClaims(0)
	s.requireNoSecondFold(120)
}

func TestCopyOfAnOfflineRestoredCopyFoldsNoHourAgain(t *testing.T) {
	s := newStoppedCopy(t)
	s.replaceDisk(s.files) // The original runs on.
	s.advanceTo(12*time.Hour + 10*time.Minute)
	s.central = newTestStore(t).central
	s.startOnFileCopy(s.files)
	s.tradeOffline()
	s.startOnLaterCopy(2) // The creation time of the first copy is 1.
	s.syncAfterClaims(0)
	s.requireNoSecondFold(150)
}

// failClaim passes the grant of epoch to SaveEpoch while one write fails.
func (s *testStore) failClaim(epoch uint64) {
	s.t.Helper()
	s.disk.FailWrites(s.disk.GetWriteCount()+1, s.disk.GetWriteCount()+1)
	if s.SaveEpoch(epoch, 0) == nil {
		s.t.Fatalf("SaveEpoch(%d) has succeeded, expected a failed write", epoch)
	}
}

func TestMoveAfterAnUnsavedClaimIsNoGap(t *testing.T) {
	s := newStoppedCopy(t)
	s.requireNoError(s.tryOpen())
	savedEpoch, err := s.GetEpoch()
	s.requireNoError(err)
	s.failClaim(savedEpoch + 1)
	s.requireNoError(s.Close())
	s.startOnFileCopy(s.disk.CopyFiles())
	s.syncAfterClaims(1)
	s.requireGaps("")
}

// Unsaved claims and restarts precede and follow a move. Only a claim of the original makes it a copy.
func TestRandomUnsavedClaimsHideNoClaimOfTheOriginal(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := newStoppedCopy(t)
		s.requireNoError(s.tryOpen())
		savedEpoch, err := s.GetEpoch()
		s.requireNoError(err)
		var claimCount uint64
		injectFaults := func() {
			for range random.IntN(4) {
				switch random.IntN(3) {
				case 0:
					s.requireNoError(s.Close())
					s.requireNoError(s.tryOpen())
				default:
					claimCount++
					s.failClaim(savedEpoch + claimCount)
				}
			}
		}
		injectFaults()
		s.requireNoError(s.Close())
		s.startOnFileCopy(s.disk.CopyFiles())
		expectedGaps := ""
		if seed%2 == 1 {
			claimCount, expectedGaps = claimCount+1, "gateway_replaced 0..0"
		}
		injectFaults()
		s.syncAfterClaims(claimCount)
		if gaps := s.formatGaps(); gaps != expectedGaps {
			t.Errorf("seed %d: the gaps are %q, expected %q", seed, gaps, expectedGaps)
		}
	}
}
