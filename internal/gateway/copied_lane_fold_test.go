package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

func TestCopyWithLanesFoldsNoHourAgainAfterACentralLoss(t *testing.T) {
	const saleTime = oneDay + 11*time.Hour
	s := newSyncedLaneStore(t)
	s.a.lines = append(s.a.lines, newSales("regular", 30, saleTime)...)
	s.reportUntil(saleTime+20*time.Minute, s.a, s.b)
	s.syncAsNewProcess()
	files, centralBackup := s.disk.CopyFiles(), s.central
	s.sendThrough(s.b, newSale("lone", saleTime, 700))
	s.a.lines = append(s.a.lines, newSales("later", 30, saleTime+time.Hour)...)
	s.reportUntil(saleTime+3*time.Hour, s.a, s.b)
	s.syncAsNewProcess()
	sent := s.listDetailedCells()

	s.central = centralBackup
	s.startOnFileCopy(files)
	s.syncAsNewProcess()
	s.reportUntil(saleTime+4*time.Hour, s.a)
	s.syncAsNewProcess()
	for _, c := range s.listDetailedCells() {
		index := slices.IndexFunc(sent, func(earlier cell.Cell) bool { return earlier.Key == c.Key })
		if index >= 0 && sent[index].Values[cell.Footfall]-c.Values[cell.Footfall] == 1 {
			t.Errorf("cell %+v is a second fold of %+v, and differs by one basket", c, sent[index])
		}
	}
}
