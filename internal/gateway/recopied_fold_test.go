package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

// startOnLaterCopy continues on a copy of the running gateway's files, which have the new creationTime.
func (s lostFold) startOnLaterCopy(creationTime int64) {
	s.config.ManualTime = s.clock.now
	s.useDisk(s.disk.CopyFiles())
	s.disk.SetCreationTime(creationTime)
	s.requireNoError(s.tryOpen())
}

// Each bit of steps selects one event between the restore of a stopped gateway's backup and its claim.
func TestNoOfflineStepOfARestoredBackupFoldsAnHourAgain(t *testing.T) {
	for steps := range 32 {
		t.Run(fmt.Sprintf("steps %05b", steps), func(t *testing.T) {
			s := newStoppedCopy(t)
			if steps&1 != 0 {
				delete(s.files, stoppedMarkName)
			}
			s.replaceDisk(s.files) // The original runs on.
			s.advanceTo(12*time.Hour + 10*time.Minute)
			s.central = newTestStore(t).central
			s.startOnFileCopy(s.files)
			s.tradeOffline()
			for index, runStep := range []func(){
				func() { s.startOnLaterCopy(2) },
				func() { s.requireNoError(s.Close()); s.requireNoError(s.tryOpen()) },
				func() { s.advanceTo(16*time.Hour + 10*time.Minute) },
				func() { s.startOnLaterCopy(3) },
			} {
				if steps>>(index+1)&1 != 0 {
					runStep()
				}
			}
			s.syncAfterClaims(0)
			s.requireNoSecondFold(150)
		})
	}
}

func TestUpgradeWithAnInterruptedClaimGetsTheCellsOfARestart(t *testing.T) {
	listCells := func(hasMark bool) []cell.Cell {
		s := newStoppedCopy(t)
		if !hasMark {
			delete(s.files, stoppedMarkName)
		}
		s.replaceDisk(s.files)
		s.tradeOffline()
		s.requireNoError(s.Close())
		s.requireNoError(s.tryOpen())
		s.syncAfterClaims(1)
		s.advanceTo(oneDay + 7*time.Hour)
		s.requireCentralFootfall(120)
		s.requireGaps("")
		return s.central.ListCells()
	}
	if upgraded, expected := listCells(false), listCells(true); !slices.Equal(upgraded, expected) {
		t.Errorf("the cells are %+v, expected %+v", upgraded, expected)
	}
}
