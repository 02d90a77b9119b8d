package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/gateway/uplink"
)

func TestDetectedSnapshotWithLanesRefoldsItsOwnReleases(t *testing.T) {
	const raisedMinShoppers = 25 // Each hour of the outage has 20 shoppers.
	s := newLaneStore(t)
	s.a.lines = newSales("first", raisedMinShoppers, 8*time.Hour)
	s.tradeInBothLanes(8 * time.Hour)
	s.runProtocol(uplink.NewProtocol(0, s.Gateway, 1))
	files := copySyncedFiles(s.testStore)
	s.a.lines = append(s.a.lines, newSales("lone", 1, 9*time.Hour)...)
	s.sendThrough(s.a)
	mark := s.GetLogMark()

	s.replaceDisk(files)
	for hour := 9; hour <= 12; hour++ {
		sinceStart := oneDay + time.Duration(hour)*time.Hour
		for _, sale := range newSales(fmt.Sprint("hour", hour), 20, sinceStart) {
			sale.Shopper = sale.ID
			s.a.lines = append(s.a.lines, sale)
		}
		s.reportUntil(sinceStart+90*time.Minute, s.a, s.b)
	}
	s.reportUntil(2*oneDay+7*time.Hour, s.a, s.b)
	s.requireNoError(s.CheckLogMark(mark))
	if len(s.engine.state.CopiedDays) == 0 {
		t.Fatal("the log mark has not shown the snapshot")
	}
	next := s.config.Catalog.Clone()
	next.Revision, next.Privacy.MinShoppers = next.Revision+1, raisedMinShoppers
	s.config.Catalog = next
	s.requireNoError(s.SetCatalog(next))
	s.requireCentralFootfall(146) // The sync rejects a cell with under raisedMinShoppers.
}
