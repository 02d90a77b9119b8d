package gateway

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/knownbug"
	"github.com/storesum/storesum/internal/refusal"
	"github.com/storesum/storesum/internal/tools/simulate"
)

const repeatPrefix = "repeat-"

var repeatOfDay1 = RemovalOptions{Days: []cell.Day{getTestDay(1)}, IDPrefix: repeatPrefix}

// repeatExport returns export under other ids, shifted in time. A refund of another day's sale keeps its original.
func repeatExport(export []simulate.Transaction, shift time.Duration) (copies []simulate.Transaction) {
	for _, transaction := range export {
		if slices.ContainsFunc(export, func(other simulate.Transaction) bool { return other.ID == transaction.OriginalID }) {
			transaction.OriginalID = repeatPrefix + transaction.OriginalID
		}
		transaction.ID, transaction.Time = repeatPrefix+transaction.ID, transaction.Time.Add(shift)
		copies = append(copies, transaction)
	}
	return copies
}

// drawExport returns three hours of day 1, with returns and voids of its own sales and of those of tradeOnDay(0).
func drawExport(random *rand.Rand) (export []simulate.Transaction) {
	for hour := range time.Duration(3) {
		instant := oneDay + (9+hour)*time.Hour
		sales := newSales(fmt.Sprint("h", int(hour)), 20+random.IntN(10), instant)
		for index := range sales {
			sales[index].Lines[0].Units, sales[index].Lines[0].Category = 1+random.Int64N(3), getCategory(random.IntN(3))
		}
		returned := newReturn(sales[0].ID+"r", sales[0].ID, instant+time.Minute, 30)
		export = append(export, sales...)
		for _, refunds := range [][]simulate.Transaction{
			{returned}, {newVoid(sales[1].ID+"v", sales[1].ID, instant+time.Minute)},
			{newVoid(sales[2].ID+"v", sales[2].ID, instant+2*time.Hour)},
			{newReturn(sales[3].ID+"r", "", instant, 20), newVoid(sales[3].ID+"rv", sales[3].ID+"r", instant+time.Minute)},
			{newReturn(sales[4].ID+"r", fmt.Sprint("d0-", int(hour)), instant, 10)},
		} {
			if random.IntN(2) == 0 {
				export = append(export, refunds...)
			}
		}
	}
	random.Shuffle(len(export), func(i, j int) { export[i], export[j] = export[j], export[i] })
	return export
}

// newStoreWithExport has ended day 1, on which it has received each of batches, and has the totals of the first.
func newStoreWithExport(t *testing.T, pause time.Duration, batches ...[]simulate.Transaction) *testStore {
	s := newTestStore(t)
	s.tradeOnDay(0)
	for index, batch := range batches {
		s.advanceTo(oneDay + 14*time.Hour + time.Duration(index)*pause)
		s.sendFrom(originWatcher, batch...)
		s.syncCentral()
	}
	s.advanceTo(2*oneDay + 8*time.Hour)
	s.closeWithCount(1, int64(len(batches[0])))
	s.syncCentral()
	return s
}

type hourKey struct {
	day  cell.Day
	slot cell.Slot
	view cell.View
}

// sumCentralByHour has the sales by hour, and the refunds by day on both bases.
func (s *testStore) sumCentralByHour() map[hourKey]cell.Values {
	s.syncCentral()
	sums := map[hourKey]cell.Values{}
	for _, c := range s.central.ListCells() {
		for _, measure := range []cell.Measure{cell.SalesCents, cell.Units, cell.Footfall, cell.RefundCents} {
			key := hourKey{c.Day, c.Slot, c.View}
			if measure == cell.RefundCents {
				key.slot = cell.NoSlot
			}
			if sum := sums[key]; c.Values[measure] != 0 && (c.View == cell.ViewPartition || c.View == cell.ViewRefundsPaid) {
				sum[measure] += c.Values[measure]
				sums[key] = sum
			}
		}
	}
	maps.DeleteFunc(sums, func(_ hourKey, sum cell.Values) bool { return sum.IsEmpty() })
	return sums
}

// The reference store has received the export once.
func TestRemovalOfARepeatedExportRestoresItsDay(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 3))
			export := drawExport(random)
			copies := repeatExport(export, []time.Duration{0, -time.Hour, -6 * time.Hour}[seed%3])
			s := newStoreWithExport(t, []time.Duration{0, 3 * time.Hour, 17 * time.Hour}[seed/3%3], export, copies)
			report, err := s.RemoveTransactions(repeatOfDay1)
			if err != nil || report.TransactionCount != len(copies) {
				t.Fatalf("RemoveTransactions = %+v, %v; expected %d transactions", report, err, len(copies))
			}
			reference := newStoreWithExport(t, 0, export)
			for _, restart := range []bool{false, true} {
				if restart {
					s.replaceDisk(s.disk.CopyAfterPowerLoss(nil))
				}
				actual, expected := s.sumCentralByHour(), reference.sumCentralByHour()
				if !maps.Equal(actual, expected) || s.getRecorded() != reference.getRecorded() {
					t.Fatalf("the sums are\n%v, expected\n%v", actual, expected)
				}
				if s.isFlagged(0) || s.isFlagged(1) || s.GetSummary().PostedLate != nil {
					t.Fatalf("the status is %+v, expected exact days", s.GetStatus())
				}
			}
			s.send(newReturn("later", export[slices.IndexFunc(export, isSale)].ID, 2*oneDay+8*time.Hour, 5))
			for offset := 3; offset < 36; offset += 4 {
				s.tradeOnDay(offset)
			}
			if s.isFlagged(1) || s.engine.state.Deleted[getTestDay(1)].TransactionCount != int64(len(export)) {
				t.Errorf("after retention, day 1 has %+v and the gaps %q", s.engine.state.Deleted[getTestDay(1)], s.formatGaps())
			}
		})
	}
}

func isSale(transaction simulate.Transaction) bool { return transaction.Type == "sale" }

func TestRemovalIsWholeOrAbsentAfterAPowerLossAtAnyWrite(t *testing.T) {
	export := drawExport(rand.New(rand.NewPCG(1, 3)))
	expected := newStoreWithExport(t, 0, export).sumCentralByHour()
	for point, isInterrupted := 1, true; isInterrupted; point++ {
		s := newStoreWithExport(t, 0, export, repeatExport(export, 0))
		s.disk.FailWrites(s.disk.GetWriteCount()+point, math.MaxInt)
		_, err := s.RemoveTransactions(repeatOfDay1)
		isInterrupted = err != nil
		s.replaceDisk(s.disk.CopyAfterPowerLoss(nil))
		_, err = s.RemoveTransactions(repeatOfDay1)
		if actual := s.sumCentralByHour(); err != nil || !maps.Equal(actual, expected) || s.isFlagged(1) {
			t.Fatalf("point %d: the error is %v, and the sums are %v, expected %v", point, err, actual, expected)
		}
	}
}

func TestRemovalOfFewCopiesWaitsForTheNextClose(t *testing.T) {
	export := newSales("a", 30, oneDay+9*time.Hour)
	s := newStoreWithExport(t, 0, export, repeatExport(export[:3], 0))
	_, err := s.RemoveTransactions(repeatOfDay1)
	s.requireNoError(err)
	s.syncCentral()
	if central := s.sumCentral(cell.ViewPartition); central.Footfall != 53 || s.GetSummary().PostedLate == nil {
		t.Fatalf("the central totals are %+v, expected the 3 copies in them, and a late posting", central)
	}
	s.requireNetByDay(map[int]int64{0: 2000, 1: 3000}) // A settle at the store forces it.
}

// Half of the doubled day would differ from the result of the second removal by the last basket.
func TestSecondRemovalFromADayRevealsNoBasket(t *testing.T) {
	export := slices.Concat(newSales("a", 15, oneDay+9*time.Hour), newSales("b", 14, oneDay+9*time.Hour),
		newSales("c", 1, oneDay+9*time.Hour))
	s := newStoreWithExport(t, 0, export, repeatExport(export, 0))
	for _, laneID := range []string{"a", "b", "c"} {
		_, err := s.RemoveTransactions(RemovalOptions{Days: repeatOfDay1.Days, IDPrefix: repeatPrefix + laneID})
		s.requireNoError(err)
		s.syncCentral()
		if footfall := s.sumCentralDay(1)[cell.Footfall]; footfall != 45 || !s.isFlagged(1) && laneID != "c" {
			t.Fatalf("after lane %s, day 1 has the footfall %d, expected 45 and a flag", laneID, footfall)
		}
		s.replaceDisk(s.disk.CopyAfterPowerLoss(nil))
	}
	if s.GetSummary().PostedLate == nil {
		t.Error("no day is posted late, expected day 1")
	}
	s.requireNetByDay(map[int]int64{0: 2000, 1: 3000}) // A settle at the store forces it.
}

func TestRemovalChangesNothingIfItIsRefusedOrADryRun(t *testing.T) {
	export := append(newSales("a", 30, oneDay+9*time.Hour), newVoid("void", "d0-0", oneDay+9*time.Hour))
	copies := append(repeatExport(export, -time.Hour), newReturn("return", repeatPrefix+"a-0", oneDay+10*time.Hour, 5))
	s, days := newStoreWithExport(t, 0, export, copies), repeatOfDay1.Days
	recorded := s.getRecorded()
	for name, c := range map[string]struct {
		options RemovalOptions
		code    refusal.Code
	}{
		"no selection":          {RemovalOptions{Days: days}, refusal.Invalid},
		"no mismatch":           {RemovalOptions{Days: []cell.Day{getTestDay(0)}, IDPrefix: "d0"}, refusal.Conflict},
		"sale of a kept return": {RemovalOptions{Days: days, IDs: []string{repeatPrefix + "a-0"}}, refusal.Conflict},
		"deciding void":         {RemovalOptions{Days: days, IDs: []string{repeatPrefix + "void"}}, refusal.Conflict},
		"dry run":               {RemovalOptions{Days: days, IDPrefix: "a-", IsDryRun: true}, ""},
	} {
		report, err := s.RemoveTransactions(c.options)
		if refusal.GetCode(err) != c.code || s.getRecorded() != recorded || c.code == "" && report.SalesCents != 3000 {
			t.Errorf("%s: RemoveTransactions = %+v, %v; expected the code %q and no change", name, report, err, c.code)
		}
	}
}

func TestRemovedTransactionCanBeSentAgain(t *testing.T) {
	export := newSales("a", 30, oneDay+9*time.Hour)
	copies := repeatExport(export, -time.Hour)
	s := newStoreWithExport(t, 0, export, copies)
	_, err := s.RemoveTransactions(repeatOfDay1)
	s.requireNoError(err)
	if report := s.send(copies...); report.Accepted != len(copies) {
		t.Errorf("the report is %+v, expected %d accepted", report, len(copies))
	}
	s.requireNetByDay(map[int]int64{0: 2000, 1: 6000})
}

func TestTakeoverKeepsARemoval(t *testing.T) { checkRemovalAtASuccessor(t, true) }

func TestReplayKeepsARemoval(t *testing.T) {
	if knownbug.ExpectFailure(t, `day 1 has the footfall \d+, the gaps "[^"]*control_total_mismatch 1..1`) {
		return
	}
	checkRemovalAtASuccessor(t, false)
}

func checkRemovalAtASuccessor(t *testing.T, hasCopy bool) {
	s := newWatchingStore(t)
	s.tradeInBothLanes(oneDay + 9*time.Hour)
	s.sendThrough(s.a, repeatExport(s.a.lines[20:], -time.Hour)...)
	s.reportUntil(2*oneDay+8*time.Hour, s.a, s.b)
	s.closeAsRelay(1, 40)
	_, err := s.RemoveTransactions(repeatOfDay1)
	s.requireNoError(err)
	s.syncAsNewProcess()
	s.replaceAt(3*oneDay+8*time.Hour, hasCopy)
	s.closeAsRelay(2, 0)
	s.closeAsRelay(1, 40)
	s.requireExactSales(1, 40)
}
