package gateway

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/tools/simulate"
	"github.com/storesum/storesum/internal/vfs"
)

var refoldSeedCount = flag.Int("refold-seeds", 12, "the number of histories with changing privacy settings")

// setPrivacy installs settings as the next revision, also for later starts.
func (s *testStore) setPrivacy(settings chain.Privacy) {
	s.t.Helper()
	s.config.Catalog = s.GetCatalog().Clone()
	s.config.Catalog.Revision, s.config.Catalog.Privacy = s.config.Catalog.Revision+1, settings
	s.requireNoError(s.SetCatalog(s.config.Catalog))
}

func buildRaisedPrivacy(minShoppers int) chain.Privacy {
	return chain.Privacy{MinShoppers: minShoppers, EarlierMinShoppers: chain.MinShoppersFloor}
}

// syncAndListNewCells returns the cells of the next patch whose keys the central state lacks, empty ones included.
func (s *testStore) syncAndListNewCells() (added []cell.Cell) {
	s.t.Helper()
	before := s.central
	s.syncCentral()
	delta, err := s.ReadDelta(before.Summary.GetVersion(), nil)
	s.requireNoError(err)
	for _, block := range delta.Blocks {
		cells, err := cell.DecodeRows(nil, cell.Day(block.Day), block.Cells)
		s.requireNoError(err)
		added = append(added, cells...)
	}
	isKnown := map[cell.Key]bool{}
	for _, c := range before.ListCells() {
		isKnown[c.Key] = true
	}
	return slices.DeleteFunc(added, func(c cell.Cell) bool { return isKnown[c.Key] })
}

// requireNewCellsMeetThreshold exempts a day cell with only refunds, which has the count of the day's earlier cells.
func (s *testStore) requireNewCellsMeetThreshold() (cellCount int) {
	s.t.Helper()
	added := s.syncAndListNewCells()
	for _, c := range added {
		hasOnlyRefunds := c.Values[cell.SalesCents] == 0 && c.Values[cell.RefundUnits]|c.Values[cell.RefundCents] != 0
		if c.Values[cell.Shoppers] < int64(s.catalog.Privacy.MinShoppers) && !hasOnlyRefunds {
			s.t.Fatalf("cell %+v is first sent under min_shoppers=%d", c, s.catalog.Privacy.MinShoppers)
		}
	}
	return len(added)
}

// sendHourlySales sends count sales of distinct shoppers in each of the hours 9 to 14 of day 0.
func (s *testStore) sendHourlySales(count int) (journal []simulate.Transaction) {
	for hour := range time.Duration(6) {
		sales := newSales(fmt.Sprint("hour", int(hour)), count, (9+hour)*time.Hour)
		for index := range sales {
			sales[index].Shopper = sales[index].ID
		}
		s.advanceTo((9+hour)*time.Hour + 10*time.Minute)
		s.send(sales...)
		journal = append(journal, sales...)
	}
	return journal
}

func TestOfflineStoreSendsNoCellUnderARaisedThreshold(t *testing.T) {
	s := newTestStore(t)
	s.syncCentral()
	stricter := s.GetCatalog().Clone()
	stricter.Revision, stricter.Privacy.MinShoppers = stricter.Revision+1, 50
	s.send(newSales("a", 20, time.Hour)...)
	s.send(newSales("b", 20, 2*time.Hour)...)
	s.advanceTo(4 * time.Hour)
	s.requireNoError(s.SetCatalog(stricter))
	s.syncCentral() // It checks each cell against the rules of the catalog.
}

func TestRefoldAfterARestartKeepsTheClosedDayExact(t *testing.T) {
	s := newTestStore(t)
	s.syncCentral()
	journal := s.sendHourlySales(12)
	s.advanceTo(oneDay + 7*time.Hour)
	s.config.Catalog = s.GetCatalog().Clone()
	s.config.Catalog.Revision, s.config.Catalog.Privacy = s.config.Catalog.Revision+1, buildRaisedPrivacy(25)
	s.replaceDisk(s.disk.CopyFiles())
	s.requireNewCellsMeetThreshold()
	if central, expected := s.sumCentral(cell.ViewPartition), sumTransactions(journal); central != expected {
		t.Errorf("the central totals are %+v, expected %+v", central, expected)
	}
	if s.disk.CopyFiles()[unsentName] != nil {
		t.Errorf("file %s outlasts the send", unsentName)
	}
}

func TestReleasesThatMayHaveLeftAreNotFoldedAgain(t *testing.T) {
	for name, expose := range map[string]func(s *testStore){
		"unacked push": func(s *testStore) {
			_, err := s.ReadDelta(0, nil)
			s.requireNoError(err)
			s.replaceDisk(s.disk.CopyFiles())
		},
		"push from the original of a copy": func(s *testStore) {
			files := s.disk.CopyFiles()
			s.syncCentral()
			s.replaceDisk(files)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestStore(t)
			s.syncCentral()
			s.sendHourlySales(12)
			s.advanceTo(oneDay + 7*time.Hour)
			expected := s.GetSummary().Digest
			expose(s)
			s.setPrivacy(buildRaisedPrivacy(25))
			s.syncCentral()
			if s.central.Summary.Digest != expected {
				t.Errorf("the central cells %+v are a second fold", s.central.ListCells())
			}
		})
	}
}

func TestOfflineStoreCountsNoAnonymousBasketUnderIgnore(t *testing.T) {
	s := newTestStore(t)
	s.setPrivacy(chain.Privacy{MinShoppers: 10, DistinctAnonymous: true})
	s.syncCentral()
	sales := newSales("a", 30, time.Hour)
	for index := range sales {
		sales[index].Shopper = ""
	}
	s.send(sales...)
	s.advanceTo(oneDay + 7*time.Hour)
	s.setPrivacy(defaultPrivacy)
	if added := s.syncAndListNewCells(); len(added) > 0 {
		t.Errorf("anonymous baskets are sent in %+v", added)
	}
}

func TestOfflineStoreSendsNoRefundDetailUnderRefundsByDay(t *testing.T) {
	s := newTestStore(t)
	s.syncCentral()
	journal := s.sendHourlySales(20)
	s.advanceTo(oneDay + 10*time.Hour)
	s.syncCentral()
	for _, sale := range journal[40:60] {
		journal = append(journal, newReturn("return-"+sale.ID, sale.ID, oneDay+10*time.Hour, 7))
	}
	s.send(journal[120:]...)
	s.advanceTo(2*oneDay + 7*time.Hour)
	s.setPrivacy(chain.Privacy{MinShoppers: 10, RefundsByDay: true})
	s.requireExact(journal)
	for _, c := range s.listDetailedCells() {
		if c.Values[cell.RefundCents] != 0 {
			t.Errorf("cell %+v has refunds", c)
		}
	}
}

func TestRefoldRepeatsASettleOnlyIfNoTransactionHasFollowed(t *testing.T) {
	for _, laterSaleCount := range []int{0, 1} {
		s := newTestStore(t)
		s.syncCentral()
		s.sendHourlySales(12)
		s.settle()
		s.send(newSales("later", laterSaleCount, 14*time.Hour)...)
		s.setPrivacy(buildRaisedPrivacy(25))
		s.requireCentralFootfall([]int64{72, 0}[laterSaleCount])
	}
}

func TestRefoldOfABacklogKeepsItsCancellations(t *testing.T) {
	s := newTestStore(t)
	s.syncCentral()
	s.advanceTo(2*oneDay + time.Hour)
	cancelled := newSales("cancelled", 30, 2*oneDay+time.Hour)
	journal := slices.Concat(cancelled, newSales("a", maxBacklogCount/2, time.Hour),
		newSales("b", maxBacklogCount/2+10, oneDay))
	s.send(journal...)
	s.advanceTo(2*oneDay + 90*time.Minute)
	journal = append(journal, newVoid("void", cancelled[0].ID, 2*oneDay+time.Hour))
	journal = append(journal, newSales("c", 12, 2*oneDay+2*time.Hour)...)
	s.send(journal[len(journal)-13:]...)
	s.advanceTo(3*oneDay + 7*time.Hour)
	s.setPrivacy(buildRaisedPrivacy(25))
	s.requireNewCellsMeetThreshold()
	s.requireExact(journal)
}

// sumNetCents returns the sales minus the returns of journal that no void names.
func sumNetCents(journal []simulate.Transaction) (netCents int64) {
	centsByID := map[string]int64{}
	for _, transaction := range journal {
		for _, line := range transaction.Lines {
			centsByID[transaction.ID] += line.AmountCents
		}
		switch transaction.Type {
		case client.TypeReturn:
			centsByID[transaction.ID] *= -1
		case client.TypeVoid:
			centsByID[transaction.ID] = -centsByID[transaction.OriginalID]
		}
		netCents += centsByID[transaction.ID]
	}
	return netCents
}

// The store is offline for most steps. A replay after a lost disk brings corrections into the fold.
func TestEachCellMeetsTheSettingsOfItsFirstSend(t *testing.T) {
	for seed := range uint64(*refoldSeedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s, cellCount, losesDisk := newRandomStore(t, seed), 0, seed%2 == 1
			s.syncCentral()
			for step := range 80 {
				s.tradeHours(70, s.addTransaction)
				switch action := s.random.IntN(12); {
				case step == 20 && losesDisk:
					s.syncCentral()
					s.replaceDisk(nil)
					s.syncCentral()
					s.sendForCodes(true, s.journal...)
				case action < 3:
					settings := buildRaisedPrivacy(10 + s.random.IntN(20))
					settings.RefundsByDay = s.random.IntN(2) == 0
					s.setPrivacy(settings)
				case action < 5:
					s.replaceDisk(s.disk.CopyFiles())
				case action < 7:
					cellCount += s.requireNewCellsMeetThreshold()
				}
			}
			cellCount += s.requireNewCellsMeetThreshold()
			if cellCount == 0 {
				t.Error("no cell was sent")
			}
			s.settle()
			s.syncCentral()
			central := s.sumCentral(cell.ViewPartition)
			if recorded := s.getRecorded(); central != recorded {
				t.Errorf("the central totals are %+v, expected %+v", central, recorded)
			}
			// After a loss, a negative correction waits for control totals.
			if netCents := sumNetCents(s.journal); !losesDisk && central.SalesCents-central.RefundCents != netCents {
				t.Errorf("the central totals are %+v, expected %d net cents", central, netCents)
			}
		})
	}
}

func TestRefoldThatChangesTheRecordedTotalsIsRolledBack(t *testing.T) {
	s := newTestStore(t)
	s.syncCentral()
	journal := s.sendHourlySales(12)
	s.advanceTo(oneDay + 7*time.Hour)
	s.setPrivacy(buildRaisedPrivacy(25))
	s.engine.state.Unsent.LogStart = s.engine.log.GetEnd()
	header := s.engine.state.Unsent.encodeHeader()
	s.requireNoError(vfs.WriteChecksummed(s.disk, unsentName, unsentFormat,
		privacy.NewBuffer(s.catalog, 0).AppendSnapshot(header)))
	if _, err := s.ReadDelta(0, nil); err == nil {
		t.Error("a refold without the log's sales has succeeded")
	}
	s.requireExact(journal)
}
