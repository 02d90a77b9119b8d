package gateway

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/tools/oracle"
	"github.com/storesum/storesum/internal/tools/simulate"
)

func (s *testStore) readPartition(firstOffset, lastOffset int) []Cell {
	s.t.Helper()
	reply, err := s.ReadCells(getTestDay(firstOffset), getTestDay(lastOffset), false)
	s.requireNoError(err)
	return reply.Cells
}

func TestRejectionCodes(t *testing.T) {
	s := newTestStore(t)
	changed := newSales("a", 1, time.Hour)[0]
	changed.Lines[0].AmountCents++
	batch := slices.Concat(newSales("a", 1, time.Hour), newSales("a", 1, time.Hour), []simulate.Transaction{changed},
		newSales("oldest", 1, -30*oneDay), newSales("old", 1, -30*oneDay-time.Second),
		newSales("latest", 1, oneDay), newSales("future", 1, oneDay+time.Second),
		[]simulate.Transaction{newVoid("void", "missing", time.Hour), newReturn("negative", "", time.Hour, -1)})
	if codes := s.sendForCodes(false, batch...); codes != "conflict too_old future_time invalid invalid" {
		t.Errorf("codes = %q", codes)
	}
	if recorded := s.getRecorded(); recorded != (oracle.Totals{SalesCents: 300, Units: 3, Footfall: 3}) {
		t.Errorf("recorded = %+v", recorded)
	}
	s.requireGaps("rejected_transactions -31..-31, rejected_transactions 0..1")
}

func TestRetryOfAnAcceptedSaleIsADuplicateAfterTheWindowEdgePasses(t *testing.T) {
	s := newTestStore(t)
	sales := newSales("a", 10, -29*oneDay)
	s.send(sales...)
	s.advanceTo(2 * oneDay)
	if report := s.send(sales...); report.Duplicates != 10 {
		t.Errorf("report = %+v", report)
	}
}

func TestUnknownCategoryCountsUnderUnknown(t *testing.T) {
	s := newTestStore(t)
	sales := newSales("a", 10, time.Hour)
	for index := range sales {
		sales[index].Lines[0].Category = fmt.Sprint("new-", index)
	}
	s.send(sales...)
	s.settle()
	cells := s.readPartition(0, 0)
	if len(cells) != 1 || *cells[0].Category != chain.UnknownID || cells[0].SalesCents != 1000 {
		t.Errorf("cells = %+v", cells)
	}
}

func TestReturnsAndVoidsAreBookedOnTheRightDay(t *testing.T) {
	type list = []simulate.Transaction
	type totals = [4]int64
	otherCategory := newReturn("r", "a-0", oneDay, 40)
	otherCategory.Lines[0].Category = getCategory(1)
	foreignVoid := newReturn("v", "elsewhere", oneDay, 40)
	foreignVoid.Type = client.TypeVoid
	for name, test := range map[string]struct {
		transactions []simulate.Transaction
		// The sales and refunds of day 0, which is released, and of day 1, which is pending.
		expected [4]int64
	}{
		"partial return": {list{newReturn("r", "a-0", oneDay, 40)}, totals{2000, 40, 2000, 0}},
		"excess returns": {
			list{newReturn("r", "a-0", oneDay, 90), newReturn("s", "a-0", oneDay, 90)}, totals{2000, 180, 2000, 0},
		},
		"no receipt":        {list{newReturn("r", "", oneDay, 40)}, totals{2000, 0, 2000, 40}},
		"other store":       {list{newReturn("r", "elsewhere", oneDay, 40)}, totals{2000, 0, 2000, 40}},
		"category not sold": {list{otherCategory}, totals{2000, 40, 2000, 0}},
		"return of a return": {
			list{newReturn("r", "a-0", oneDay, 40), newReturn("s", "r", oneDay, 5)}, totals{2000, 40, 2000, 5},
		},
		"void before release":     {list{newVoid("v", "b-0", oneDay)}, totals{2000, 0, 1900, 0}},
		"void after release":      {list{newVoid("v", "a-0", oneDay)}, totals{2000, 100, 2000, 0}},
		"void with its own lines": {list{foreignVoid}, totals{2000, 0, 2000, 40}},
		"repeated voids": {list{
			newVoid("v", "a-0", oneDay), newVoid("w", "a-0", oneDay), newVoid("x", "b-0", oneDay), newVoid("y", "b-0", oneDay),
		}, totals{2000, 100, 1900, 0}},
		"return dated after a void": {
			list{newVoid("v", "b-0", oneDay), newReturn("r", "b-0", oneDay+time.Minute, 40)}, totals{2000, 0, 1900, 40},
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestStore(t)
			s.send(newSales("a", 20, time.Hour)...)
			s.advanceTo(oneDay)
			s.settle()
			s.send(newSales("b", 20, oneDay)...)
			for _, transaction := range test.transactions {
				s.send(transaction)
				s.restart(s.disk.CopyAfterPowerLoss(nil))
			}
			s.settle()
			var actual [4]int64
			for _, c := range s.readPartition(0, 1) {
				actual[2*(c.Day-getTestDay(0))] += c.SalesCents
				actual[2*(c.Day-getTestDay(0))+1] += c.RefundCents
			}
			if recorded := s.getRecorded(); actual != test.expected || recorded.SalesCents != actual[0]+actual[2] {
				t.Errorf("totals by day = %v, expected %v; recorded %+v", actual, test.expected, recorded)
			}
		})
	}
}

func TestOneLateReturnShipsOnePartitionCell(t *testing.T) {
	s := newTestStore(t)
	uploaded := s.runFeed(s.newFeed(1, 1500), 6*time.Hour, 3*oneDay)
	s.requireExact(uploaded)
	sale, fromVersion := uploaded[500], s.GetSummary().Version
	refund := newReturn("late", sale.ID, 3*oneDay-time.Hour, 1)
	refund.Lines[0].Category = sale.Lines[0].Category
	s.send(refund)
	s.settle()
	delta, err := s.ReadDelta(fromVersion, nil)
	s.requireNoError(err)
	var cells []cell.Cell
	for _, block := range delta.Blocks {
		cells, err = cell.DecodeRows(cells, cell.Day(block.Day), block.Cells)
		s.requireNoError(err)
	}
	if len(cells) != 2 || cells[0].View != cell.ViewPartition || cells[0].Day != cell.GetDay(sale.Time) ||
		cells[1].View != cell.ViewRefundsPaid {
		t.Errorf("delta has %+v; expected the sale's cell and the return day's total", cells)
	}
}

func TestLateTransactionsChangeTheSummaryOnlyAtTheNextRun(t *testing.T) {
	s := newTestStore(t)
	s.send(newSales("a", 20, time.Hour)...)
	s.advanceTo(2*oneDay + 8*time.Hour + 10*time.Minute)
	before := s.GetSummary()
	s.send(newSales("late", 1, oneDay)...)
	s.send(newReturn("r", "a-0", 2*oneDay+8*time.Hour, 5))
	s.requireNoError(s.RunDueReleases())
	if after := s.GetSummary(); !proto.Equal(before, after) {
		t.Errorf("between runs, the summary went from %v to %v", before, after)
	}
	s.advanceTo(2*oneDay + 9*time.Hour + 10*time.Minute)
	if status := s.GetStatus(); !daySet(status.Withholding).contains(getTestDay(1)) || !status.HasPendingReturns {
		t.Errorf("status = %+v", status)
	}
}

func TestQuietStoreAdvancesOneVersionPerHour(t *testing.T) {
	s := newTestStore(t)
	for hour := range 5 {
		before := s.GetSummary()
		s.advanceTo(time.Duration(hour)*time.Hour + 5*time.Minute)
		s.advanceTo(time.Duration(hour)*time.Hour + 50*time.Minute)
		after := s.GetSummary()
		if after.Version != before.Version+1 || after.ReleasedThrough != testStart.Unix()+int64(hour)*3600 {
			t.Fatalf("hour %d: %v after %v", hour, after, before)
		}
	}
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	if _, err := s.SetManualClock(testStart.Add(4*time.Hour + 49*time.Minute)); err == nil {
		t.Error("the manual clock went back after a restart")
	}
}

func TestHugeAmountsNeverOverflowAndDoNotEndRecording(t *testing.T) {
	s := newTestStore(t)
	sales := newSales("huge", maxMagnitude/pos.MaxItemMagnitude+200, time.Hour)
	for index := range sales {
		sales[index].Lines[0].AmountCents = pos.MaxItemMagnitude
	}
	codes := s.sendForCodes(false, sales...)
	s.send(newSales("normal", 20, time.Hour)...)
	s.settle()
	s.syncCentral()
	total := s.sumCentral(cell.ViewPartition).SalesCents
	if !strings.HasPrefix(codes, CodeInvalid) || total < pos.MaxItemMagnitude || total > maxMagnitude {
		t.Errorf("codes %.40q, total %d", codes, total)
	}
}

func TestConcurrentBatchesCountOnce(t *testing.T) {
	s := newTestStore(t)
	sales := newSales("a", 400, time.Hour)
	lines := encodeLines(t, sales)
	var tills sync.WaitGroup
	acceptedCounts := make([]int, 8)
	for till := range acceptedCounts {
		tills.Go(func() {
			for batch := range slices.Chunk(lines, 3+till) {
				report, err := s.Ingest(batch, false)
				acceptedCounts[till] += report.Accepted
				if err != nil || report.Accepted+report.Duplicates != len(batch) {
					t.Errorf("report %+v, error %v", report, err)
				}
			}
		})
	}
	tills.Wait()
	acceptedCount := 0
	for _, count := range acceptedCounts {
		acceptedCount += count
	}
	if acceptedCount != len(sales) {
		t.Errorf("%d accepted, expected %d", acceptedCount, len(sales))
	}
	s.requireExact(sales)
}

func TestNoShopperIDReachesTheDisk(t *testing.T) {
	s := newTestStore(t)
	s.sendForCodes(false, slices.Concat(newSales("a", 5, time.Hour), newSales("old", 5, -40*oneDay))...)
	_, err := s.Ingest(parseLines(t, []byte(`{"id":"cut","shopper":"loyalty-7","lines":[`)), false)
	s.requireNoError(err)
	s.advanceTo(3 * time.Hour)
	for name, content := range s.disk.CopyFiles() {
		if bytes.Contains(content, []byte("loyalty")) {
			t.Errorf("file %s has a shopper id", name)
		}
	}
}

func TestHistoryImportCountsOnce(t *testing.T) {
	t.Parallel()
	s := newTestStore(t)
	history := s.newFeed(2, 100).ReadUntil(testStart.Add(40 * oneDay))
	s.advanceTo(100 * oneDay)
	for range 2 {
		if codes := s.sendForCodes(true, history...); codes != "" {
			t.Fatalf("codes = %.40q", codes)
		}
		s.requireExact(history)
	}
	s.advanceTo(132 * oneDay)
	slices.SortFunc(history, func(a, b simulate.Transaction) int { return strings.Compare(a.ID, b.ID) })
	history = slices.CompactFunc(history, func(a, b simulate.Transaction) bool { return a.ID == b.ID })
	recorded := s.getRecorded()
	if codes := s.sendForCodes(true, history...); strings.Count(codes, CodeTooOld) != len(history) {
		t.Errorf("after deletion, codes = %.40q", codes)
	}
	if actual := s.getRecorded(); actual != recorded {
		t.Errorf("recorded went from %+v to %+v", recorded, actual)
	}
	s.requireGaps("no_transactions 40..131")
	s.sendForCodes(true, newSales("other-lane", 1, 3*oneDay)...)
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	s.requireGaps("rejected_transactions 3..3, no_transactions 40..131")
}

func TestLargeImportReleasesAsItGoesAndFoldsEachDayWhole(t *testing.T) {
	t.Parallel()
	s := newTestStore(t)
	s.advanceTo(100 * oneDay)
	first, second := newSales("a", maxBacklogCount-5, time.Hour), newSales("b", 20, oneDay)
	s.sendForCodes(true, slices.Concat(first, second)...)
	if cells := s.readPartition(0, 1); len(cells) != 1 || cells[0].Footfall != int64(len(first)) {
		t.Errorf("cells = %+v, expected only the first day", cells)
	}
	if report, err := s.Ingest(encodeLines(t, first), true); err != nil || report.Duplicates != len(first) {
		t.Errorf("%d duplicates after the ids left memory, error %v", report.Duplicates, err)
	}
}

func TestNewCatalogAddsACategory(t *testing.T) {
	s := newTestStore(t)
	next := *s.catalog
	next.Revision, next.Products = next.Revision+1,
		append(slices.Clone(next.Products), chain.Product{Named: chain.Named{ID: "kelp"}})
	s.requireNoError(s.SetCatalog(&next))
	sales := newSales("a", 10, time.Hour)
	for index := range sales {
		sales[index].Lines[0].Category = "kelp"
	}
	s.send(sales...)
	s.settle()
	if cells := s.readPartition(0, 0); *cells[0].Category != "kelp" || s.GetSummary().ChainRevision != next.Revision {
		t.Errorf("cells %+v, summary %v", cells, s.GetSummary())
	}
	if err := s.tryRestart(s.disk.CopyFiles()); err == nil || !strings.Contains(err.Error(), "revision") {
		t.Errorf("start with the older catalog: %v", err)
	}
}
