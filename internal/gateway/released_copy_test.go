package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/crdt"
)

// damageCheckpoint restarts the gateway on files, with a flipped bit in their checkpoint.
func (s *testStore) damageCheckpoint(files map[string][]byte) {
	files[checkpointName][20] ^= 1
	s.replaceDisk(files)
}

// A small store has its old days only in the overlay, and none in a day file.
func TestRebuildKeepsTheDaysBeforeTheLog(t *testing.T) {
	for name, rebuild := range map[string]func(*testStore){
		"damaged checkpoint": func(s *testStore) { s.damageCheckpoint(s.disk.CopyFiles()) },
		"--rebuild":          (*testStore).rebuild,
		"copy damaged before a restart": func(s *testStore) {
			files := s.disk.CopyFiles()
			files[releasedCopyName][20] ^= 1
			s.replaceDisk(files)
			s.damageCheckpoint(s.disk.CopyFiles())
		},
	} {
		for _, hasBackup := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " hasBackup=", hasBackup), func(t *testing.T) {
				s := newTestStore(t)
				journal := s.tradeDays(0, 1)
				s.syncCentral()
				var backup crdt.State
				if hasBackup {
					backup = s.central
				}
				for offset := time.Duration(2); offset < 36; offset++ {
					journal = append(journal, s.tradeDays(offset, offset)...)
					s.syncCentral()
				}
				if len(s.engine.state.Deleted) < 3 {
					t.Fatal("the raw data of day 2 was not deleted")
				}
				s.central = backup
				rebuild(s)
				s.requireExact(journal)
				if s.hasGapOnDay(2) || s.hasGapOnDay(20) {
					t.Errorf("gaps are %q, expected none on the closed days", s.formatGaps())
				}
			})
		}
	}
}

func TestUpgradeFromVersion4AddsOnlyTheCopy(t *testing.T) {
	s, journal := newStoreWithRefundedVoid(t)
	s.send(journal...)
	s.settle()
	expected := s.getRecorded()
	_, err := s.updateState(func(e *engine) error {
		e.state.Version, e.needsCheckpoint = 4, true
		return nil
	})
	s.requireNoError(err)
	files := s.disk.CopyFiles()
	delete(files, releasedCopyName)
	s.restart(files)
	if actual := s.getRecorded(); actual != expected {
		t.Errorf("recorded %+v, expected %+v", actual, expected)
	}
	if s.disk.CopyFiles()[releasedCopyName] == nil {
		t.Errorf("file %s was not written", releasedCopyName)
	}
}
