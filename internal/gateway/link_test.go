package gateway

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/tools/simulate"
)

func newSale(id string, sinceStart time.Duration, cents int64) simulate.Transaction {
	sale := newSales(id, 1, sinceStart)[0]
	sale.ID, sale.Lines[0].AmountCents = id, cents
	return sale
}

func newVoidWithLines(id, originalID string, sinceStart time.Duration, cents int64) simulate.Transaction {
	void := newReturn(id, originalID, sinceStart, cents)
	void.Type = client.TypeVoid
	return void
}

// tradeOnDay sends 20 sales of 100 cents at 01:00 of a day, with the ids dOFFSET-0 and so on, and syncs them.
func (s *testStore) tradeOnDay(offset int) {
	s.t.Helper()
	sinceStart := time.Duration(offset)*oneDay + time.Hour
	s.advanceTo(sinceStart)
	s.send(newSales(fmt.Sprint("d", offset), 20, sinceStart)...)
	s.unmarkFirstDay()
	s.settle()
	s.syncCentral()
}

func (s *testStore) requireDeleted(id string) {
	s.t.Helper()
	if retained, err := s.engine.links.FindTransaction(id); retained != nil || err != nil {
		s.t.Fatalf("transaction %q is not deleted: %v", id, err)
	}
}

// sumNetByDay settles, and returns the central sales minus refunds of each day offset, by sale date.
func (s *testStore) sumNetByDay() map[int]int64 {
	s.t.Helper()
	s.settle()
	s.syncCentral()
	netCents := map[int]int64{}
	for _, c := range s.central.ListCells() {
		if c.View == cell.ViewPartition {
			netCents[int(c.Day-getTestDay(0))] += c.Values[cell.SalesCents] - c.Values[cell.RefundCents]
		}
	}
	return netCents
}

func (s *testStore) requireNetByDay(expected map[int]int64) {
	s.t.Helper()
	if actual := s.sumNetByDay(); !maps.Equal(actual, expected) {
		s.t.Fatalf("net cents by day are %v, expected %v", actual, expected)
	}
}

// addCategory applies a catalog revision that has the category id.
func (s *testStore) addCategory(id string) {
	next := *s.catalog
	next.Revision++
	next.Products = append(slices.Clone(next.Products), chain.Product{Named: chain.Named{ID: id}})
	s.requireNoError(s.SetCatalog(&next))
	s.config.Catalog = &next
}

func TestReturnBeforeItsSaleIsLinked(t *testing.T) {
	for _, isReleasedFirst := range []bool{false, true} {
		s := newTestStore(t)
		s.tradeOnDay(0)
		s.tradeOnDay(1)
		s.send(newReturn("r", "s", oneDay, 5000))
		if isReleasedFirst {
			s.settle()
		}
		s.send(newSale("s", time.Hour, 5000))
		s.requireNetByDay(map[int]int64{0: 2000, 1: 2000})
	}
}

func TestEarliestVoidDecides(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.send(newSale("s", time.Minute, 500), newVoid("second", "s", 4*time.Minute), newReturn("r", "s", 3*time.Minute, 250))
	s.send(newVoid("first", "s", 2*time.Minute))
	s.requireNetByDay(map[int]int64{0: 1750})
}

func TestReturnIsLinkedAcrossACategoryEdit(t *testing.T) {
	s := newTestStore(t)
	sale, refund := newSale("s", time.Hour, 500), newReturn("r", "s", oneDay, 500)
	sale.Lines[0].Category, refund.Lines[0].Category = "kelp", "kelp"
	s.send(sale)
	s.tradeOnDay(0)
	s.addCategory("kelp")
	s.tradeOnDay(1)
	s.send(refund)
	s.requireNetByDay(map[int]int64{0: 2000, 1: 2000})
}

func TestReturnDoesNotShowTheCategoriesOfItsSale(t *testing.T) {
	probe := func(soldIndex int) string {
		s := newTestStore(t)
		s.tradeOnDay(0)
		sale, refund := newSale("s", time.Hour, 500), newReturn("r", "s", oneDay, 1)
		sale.Lines[0].Category = getCategory(soldIndex)
		refund.Lines = append(refund.Lines, simulate.Line{Category: getCategory(1), Units: 1, AmountCents: 2})
		s.send(sale)
		s.tradeOnDay(1)
		s.send(refund)
		return fmt.Sprint(s.sumNetByDay())
	}
	if first, second := probe(0), probe(1); first != second {
		t.Errorf("the cells depend on the sale's category: %s and %s", first, second)
	}
}

func TestLinkWindowIsMeasuredFromTheReturn(t *testing.T) {
	s := newTestStore(t)
	s.advanceTo(40 * oneDay)
	s.sendForCodes(true, newSales("old", 20, 7*oneDay)...)
	s.send(append(newSales("new", 20, 15*oneDay), newReturn("r", "old-0", 15*oneDay, 40))...)
	s.requireNetByDay(map[int]int64{7: 1960, 15: 2000})
}

func TestVoidOfAReturnOutlivesItsSale(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.tradeOnDay(28)
	s.send(newReturn("r", "d0-0", 28*oneDay, 40))
	s.tradeOnDay(29)
	s.tradeOnDay(33)
	s.requireDeleted("d0-0")
	s.send(newVoid("v", "r", 33*oneDay))
	s.requireNetByDay(map[int]int64{0: 2000, 28: 2000, 29: 2000, 33: 2000})
}

func TestOldVoidIgnoresAReusedID(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.tradeOnDay(10)
	s.send(newVoid("v", "d0-0", 10*oneDay), newVoid("w", "d0-1", 10*oneDay), newReturn("r", "d0-2", 10*oneDay, 40))
	s.tradeOnDay(11)
	s.tradeOnDay(32)
	s.send(newSale("d0-0", 32*oneDay, 5000), newReturn("d0-1", "", 32*oneDay, 7), newSale("d0-2", 32*oneDay, 300))
	s.settle()
	s.send(newVoid("x", "d0-2", 32*oneDay))
	s.requireNetByDay(map[int]int64{0: 1760, 10: 2000, 11: 2000, 32: 6993})
	// This sale is dated before the void, so it could be the one that the void names.
	s.tradeOnDay(33)
	s.send(newVoid("y", "d10-0", 33*oneDay))
	s.tradeOnDay(34)
	s.tradeOnDay(42)
	s.requireDeleted("d10-0")
	if codes := s.sendForCodes(false, newSale("d10-0", 32*oneDay, 1)); codes != CodeConflict {
		t.Errorf("codes = %q, expected a conflict", codes)
	}
}

func TestReturnWithTheIDOfADeletedCancelledSale(t *testing.T) {
	s := newTestStore(t)
	s.advanceTo(oneDay - 10*time.Minute)
	s.send(append(newSales("a", 20, oneDay-10*time.Minute), newSale("s", oneDay-10*time.Minute, 500))...)
	s.advanceTo(oneDay + 10*time.Minute)
	s.send(newVoid("v", "s", oneDay-5*time.Minute))
	s.tradeOnDay(1)
	s.advanceTo(2 * oneDay)
	s.syncCentral()
	s.advanceTo(31*oneDay + 30*time.Minute)
	s.requireBoundedWork(newReturn("s", "", 31*oneDay, 70))
	if refunds := s.getRecorded().RefundCents; refunds != 70 {
		t.Errorf("refunds are %d, expected 70", refunds)
	}
}

// requireBoundedWork sends transactions, which take milliseconds unless their work is quadratic or endless.
func (s *testStore) requireBoundedWork(transactions ...simulate.Transaction) {
	const timeout = 10 * time.Second
	watchdog := time.AfterFunc(timeout, func() { panic("the write does not end") })
	defer watchdog.Stop()
	s.send(transactions...)
}

func TestVoidOfManyPartsTakesLinearTime(t *testing.T) {
	s := newTestStore(t)
	receipt := []simulate.Transaction{newSale("s", 0, 1), newVoid("v", "s", 0)}
	for number := 2; number <= 10_000; number++ {
		receipt = append(receipt, newSale(fmt.Sprint("s/", number), 0, 1))
	}
	s.requireBoundedWork(receipt...)
	if recorded := s.getRecorded(); recorded.SalesCents != 0 {
		t.Errorf("recorded %+v, expected nothing", recorded)
	}
}

func TestVoidsWithOneUnknownOriginalEachCount(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	for index := range 300 {
		s.send(newVoidWithLines(fmt.Sprint("v", index), "0", time.Hour, 1))
	}
	s.requireNetByDay(map[int]int64{0: 1700})
}

func TestVoidNeverCancelsALaterSale(t *testing.T) {
	transactions := []simulate.Transaction{newVoid("v", "s", time.Hour), newSale("s", oneDay, 500)}
	for _, order := range listPermutations(transactions) {
		s := newTestStore(t)
		s.tradeOnDay(0)
		s.tradeOnDay(1)
		for _, transaction := range order {
			s.sendForCodes(true, transaction)
		}
		s.requireNetByDay(map[int]int64{0: 2000, 1: 2500})
		s.requireGaps("rejected_transactions 0..1")
	}
}

func TestLaterVoidOfAReturnKeepsItsDayVerified(t *testing.T) {
	for _, reportedCents := range []int64{0, -40} {
		s := newTestStore(t)
		s.tradeOnDay(0)
		s.send(newReturn("r", "d0-0", time.Hour, 40))
		s.tradeOnDay(1)
		s.closeWithTotals(0, 2000, 40, 20)
		s.send(newVoid("v", "r", oneDay+time.Hour))
		s.advanceTo(2 * oneDay)
		s.closeWithTotals(1, 2000, reportedCents, 20)
		s.requireGaps("")
	}
}

// newRandomJournal returns sales, exchanges, returns and voids of days 32 to 34 that refer to each other. Some reuse
// the ids of the sales of day 0.
func newRandomJournal(random *rand.Rand) (journal []simulate.Transaction) {
	pickTime := func() time.Duration { return 32*oneDay + time.Duration(random.IntN(3*24))*time.Hour }
	for index := range 3 {
		sale := newSale(fmt.Sprint("d0-", index), 32*oneDay+time.Duration(random.IntN(30))*time.Hour, 1000<<index)
		journal = append(journal, sale)
		if random.IntN(3) == 0 {
			journal = append(journal, newReturn(sale.ID+"/2", "d0-0", sale.Time.Sub(testStart), 90))
		}
	}
	for index := range 4 {
		saleID := fmt.Sprint("d0-", random.IntN(4))
		journal = append(journal, newReturn(fmt.Sprint("r", index), saleID, pickTime(), 10<<index))
	}
	for index := range journal {
		journal[index].Lines[0].Category = []string{getCategory(0), getCategory(1), "kelp"}[random.IntN(3)]
	}
	originalCount := len(journal)
	for index := range random.IntN(7) {
		void := newVoidWithLines(fmt.Sprint("v", index), journal[random.IntN(originalCount)].ID, pickTime(), 1<<index)
		if random.IntN(2) == 0 {
			void.Lines = nil
		}
		journal = append(journal, void)
	}
	return journal
}

func TestTotalsDoNotDependOnOrderBatchingOrCatalogEdits(t *testing.T) {
	t.Parallel()
	base := newTestStore(t)
	base.tradeOnDay(0)
	base.tradeOnDay(10)
	base.send(newVoid("old-void", "d0-0", 10*oneDay), newReturn("old-return", "d0-1", 10*oneDay, 3))
	for _, offset := range []int{11, 32, 33, 34, 35} {
		base.tradeOnDay(offset)
	}
	base.requireDeleted("d0-0")
	files := base.disk.CopyFiles()
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 6))
		journal := newRandomJournal(random)
		var expectedNet, expectedGross string
		for number := range 6 {
			s := newTestStore(t)
			s.central, s.epoch = base.central, base.epoch
			s.restart(files)
			hasReleases := number >= 3
			s.sendShuffled(journal, random, hasReleases)
			gross := fmt.Sprint(s.getRecorded())
			net := fmt.Sprint(s.sumNetByDay(), len(s.engine.rejected.Entries))
			if number == 0 {
				expectedNet, expectedGross = net, gross
			} else if net != expectedNet || !hasReleases && gross != expectedGross {
				t.Fatalf("seed %d: order %d gives %s %s, expected %s %s", seed, number, net, gross, expectedNet, expectedGross)
			}
		}
	}
}

// sendShuffled sends journal in random batches, between which the catalog changes once and the gateway restarts. It
// then sends all of it again.
func (s *testStore) sendShuffled(journal []simulate.Transaction, random *rand.Rand, hasReleases bool) {
	order := slices.Clone(journal)
	random.Shuffle(len(order), func(a, b int) { order[a], order[b] = order[b], order[a] })
	batches := slices.Collect(slices.Chunk(order, 1+random.IntN(5)))
	editIndex := random.IntN(len(batches))
	for index, batch := range batches {
		if index == editIndex {
			s.addCategory("kelp")
			s.restart(s.disk.CopyAfterPowerLoss(nil))
		}
		s.sendForCodes(random.IntN(2) == 0, batch...)
		if hasReleases && random.IntN(2) == 0 {
			s.settle()
		}
	}
	recorded := s.getRecorded()
	s.sendForCodes(false, journal...)
	if retried := s.getRecorded(); retried != recorded {
		s.t.Fatalf("a retry changed the totals from %+v to %+v", recorded, retried)
	}
}
