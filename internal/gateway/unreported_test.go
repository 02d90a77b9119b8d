package gateway

// These open bugs concern sales of which the aggregators have had no report.

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/knownbug"
)

// A snapshot of the disk keeps the files' creation times. For a copy of the files, see running_mark_test.go.
func TestRestartFromASnapshotListsTheLaterSalesAsAGap(t *testing.T) {
	if knownbug.ExpectFailure(t, `day 1 is no gap, and has 2000 of 4500 cents`) {
		return
	}
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.tradeOnDay(1)
	s.runProtocol(uplink.NewProtocol(0, s.Gateway, 1))
	snapshot := s.disk.CopyFiles()
	s.send(newSales("later", 25, oneDay+time.Hour)...)
	s.replaceDisk(snapshot)
	s.runProtocol(uplink.NewProtocol(0, s.Gateway, 2))
	s.requireSalesOrGap(1, 4500)
}

func TestSalesOfAFencedGatewayCountWithoutAReplay(t *testing.T) {
	if knownbug.ExpectFailure(t, `day 1 has 6000 of 10000 cents, and gaps are "gateway_replaced`) {
		return
	}
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.advanceTo(oneDay + time.Hour)
	s.syncCentral()
	s.send(newSales("fenced", 40, oneDay)...)
	fencedDisk := s.disk.CopyFiles()
	s.replaceDisk(nil)
	s.syncCentral()
	s.send(newSales("active", 60, oneDay)...)
	s.settle()
	s.syncCentral()
	s.replaceDisk(fencedDisk)
	s.syncCentral()
	s.settle()
	s.syncCentral()
	if cents := s.sumCentralDay(1)[cell.SalesCents]; cents != 10000 {
		t.Errorf("day 1 has %d of 10000 cents, and gaps are %q", cents, s.formatGaps())
	}
}

func TestLateSaleIsReportedBeforeTheNextRelease(t *testing.T) { requireLateSalesReported(t, 30) }

func TestSingleLateSaleIsReportedBeforeTheNextRelease(t *testing.T) {
	if knownbug.ExpectFailure(t, `day 0 looks complete with 2000 of 2100 cents`) {
		return
	}
	requireLateSalesReported(t, 1)
}

func requireLateSalesReported(t *testing.T, count int64) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.tradeOnDay(1)
	s.send(newSales("late", int(count), time.Hour)...)
	s.syncCentral()
	reported := newSummaryBuilder(s.central.Summary)
	isListed := slices.ContainsFunc(append(reported.gaps[:], reported.listUnreleasedDays()),
		func(days daySet) bool { return days.contains(getTestDay(0)) })
	if cents := s.sumCentralDay(0)[cell.SalesCents]; cents != 2000+100*count && !isListed {
		t.Errorf("day 0 looks complete with %d of %d cents", cents, 2000+100*count)
	}
}
