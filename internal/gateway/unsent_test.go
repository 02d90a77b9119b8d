package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

// Sales without shopper ids stay pending, so each run takes a snapshot of all of them, and changes no cell.
func TestLargeUndoSnapshotIsOnDiskDuringItsRun(t *testing.T) {
	s := newTestStore(t)
	s.advanceTo(10 * time.Hour)
	sales := newSales("anonymous", 45_000, 10*time.Hour)
	for index := range sales {
		sales[index].Shopper = ""
	}
	s.send(sales...)
	s.syncCentral()
	finish := s.engine.takeUnsentSnapshot(&unsentReleases{})
	if size := len(s.disk.CopyFiles()[unsentName]); size <= maxHeldSnapshotBytes {
		t.Errorf("the file has %d bytes before the run, expected over %d", size, maxHeldSnapshotBytes)
	}
	s.requireNoError(finish(false))
	s.advanceTo(oneDay + 7*time.Hour)
	if _, hasFile := s.disk.CopyFiles()[unsentName]; hasFile {
		t.Error("a run that changed no cell has left its snapshot")
	}

	s.send(newSales("identified", 15, 10*time.Hour)...)
	s.advanceTo(oneDay + 8*time.Hour)
	if !s.HasUnsentReleases() {
		t.Fatal("the identified sales have released nothing")
	}
	s.replaceDisk(s.disk.CopyFiles())
	stricter := s.config.Catalog.Clone()
	stricter.Revision, stricter.Privacy.MinShoppers = stricter.Revision+1, 20
	s.requireNoError(s.SetCatalog(stricter))
	s.syncCentral()
	if footfall := s.sumCentral(cell.ViewPartition).Footfall; footfall != 0 {
		t.Errorf("the central footfall is %d, expected that the release of 15 shoppers is undone", footfall)
	}
}
