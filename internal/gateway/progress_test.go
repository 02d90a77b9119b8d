package gateway

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

// rebuildFunctions has each way to start a rebuild.
var rebuildFunctions = map[string]func(*testStore){
	"--rebuild": (*testStore).rebuild, "both checkpoints": (*testStore).loseBothCheckpoints,
}

func (s *testStore) loseBothCheckpoints() {
	files := s.disk.CopyFiles()
	files[releasedCopyName][20] ^= 1
	s.damageCheckpoint(files)
}

func TestRebuildIgnoresLostRecordsThatAreReadableAgain(t *testing.T) {
	for name, rebuild := range rebuildFunctions {
		t.Run(name, func(t *testing.T) {
			s := newTestStore(t)
			journal := s.tradeDays(0, 2)
			s.syncCentral()
			files, segment := s.disk.CopyFiles(), map[string][]byte{}
			for name, content := range files {
				if bytes.Contains(content, []byte(journal[20].ID)) {
					segment[name] = content
					delete(files, name)
				}
			}
			s.replaceDisk(files)
			s.replayWithCounts(journal)
			s.requireExact(journal)
			files = s.disk.CopyFiles()
			maps.Copy(files, segment)
			s.replaceDisk(files)
			rebuild(s)
			s.syncCentral()
			s.requireExact(slices.Concat(journal, s.tradeDays(4, 4)))
		})
	}
}

func TestRebuildKeepsTheUnsentMarkOfAnImport(t *testing.T) {
	for name, rebuild := range rebuildFunctions {
		t.Run(name, func(t *testing.T) {
			s := newTestStore(t)
			s.config.Catalog = s.catalog.Clone()
			s.config.Catalog.Stores[0].TillsRetry = true
			s.requireNoError(s.SetCatalog(s.config.Catalog))
			s.sendForCodes(true, newSales("first", 20, -60*oneDay)...)
			s.tradeDays(0, 0)
			s.syncCentral()
			_, err := s.MarkUnverified(ImportMark{Dates: []cell.Day{getTestDay(-50)}})
			s.requireNoError(err)
			s.sendForCodes(true, newSales("imported", 20, -50*oneDay+time.Hour)...)
			s.advanceTo(oneDay + 10*time.Hour)
			rebuild(s)
			s.syncCentral()
			s.tradeDays(2, 2)
			if !s.listUnverifiedDays().contains(getTestDay(-50)) {
				t.Errorf("the unverified days are %v, expected day -50 among them", s.listUnverifiedDays())
			}
		})
	}
}

func TestLossOfBothCheckpointsKeepsTheMarkOfASourceOutsideTheLanes(t *testing.T) {
	s := newSyncedLaneStore(t)
	_, err := s.MarkUnverified(ImportMark{Dates: []cell.Day{getTestDay(0)}})
	s.requireNoError(err)
	s.loseBothCheckpoints()
	if !s.engine.listOutsideDays().contains(getTestDay(0)) {
		t.Errorf("the caveats are %v, expected OUTSIDE_LANES on day 0", s.GetSummary().Caveats)
	}
}
