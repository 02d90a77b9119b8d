package balance

import (
	"maps"
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
)

const (
	testDayCount   cell.Day = 8
	testWindowDays cell.Day = 3
)

func newSales(cents, footfall int64) Amounts {
	return Amounts{Sales: basket.Amount{Cents: cents}, Footfall: footfall}
}

func newRefunds(saleDateCents, paidCents int64) Amounts {
	return Amounts{Refunds: basket.Amount{Cents: saleDateCents}, Paid: basket.Amount{Cents: paidCents}}
}

// testLedger is a ledger after an adoption, with the facts of its days.
type testLedger struct {
	*Ledger
	t     *testing.T
	facts [2 * testDayCount]DayFacts
}

// newTestLedger returns a ledger of testDayCount final, unproven days, which are flagged from firstFlaggedDay on.
func newTestLedger(t *testing.T, firstFlaggedDay cell.Day, joinedDays ...[2]cell.Day) *testLedger {
	l := &testLedger{Ledger: &Ledger{}, t: t}
	for _, pair := range joinedDays {
		l.JoinDays(pair[0], pair[1])
	}
	for day := range l.facts {
		l.facts[day].IsFinal = true
	}
	for day := range testDayCount {
		l.MarkUnproven(day)
		if day >= firstFlaggedDay {
			l.FlagDay(day)
		}
	}
	return l
}

func (l *testLedger) proveDays(first, last cell.Day) {
	for day := first; day <= last; day++ {
		l.facts[day].HasEvidence = true
	}
}

func (l *testLedger) reconcileFacts() (Corrections, bool) {
	return l.Reconcile(func(day cell.Day) DayFacts { return l.facts[day] }, int(testWindowDays))
}

func (l *testLedger) requireResult(expected Corrections, expectedUnverifiedDays ...cell.Day) {
	l.t.Helper()
	corrections, _ := l.reconcileFacts()
	unverifiedDays := slices.Sorted(slices.Values(l.ListUnverifiedDays()))
	if !maps.Equal(corrections, expected) || !slices.Equal(unverifiedDays, expectedUnverifiedDays) {
		l.t.Fatalf("corrections=%+v unverifiedDays=%d, expected %+v and %d",
			corrections, unverifiedDays, expected, expectedUnverifiedDays)
	}
}

func TestExcessWithoutEvidenceIsReleasedOnceAndKeepsItsFlag(t *testing.T) {
	l := newTestLedger(t, 7)
	l.AddCounted(7, newSales(1000, 10))
	l.AddEffect(7, newSales(900, 9), true)
	l.requireResult(nil, 7)
	l.AddEffect(7, newSales(300, 3), true)
	l.requireResult(Corrections{7: newSales(200, 2)}, 7)
	l.requireResult(nil, 7)
}

func TestNegativeCorrectionWaitsForEvidence(t *testing.T) {
	l := newTestLedger(t, 7)
	l.AddCounted(7, newSales(1000, 10))
	l.AddEffect(7, newSales(600, 11), true)
	l.requireResult(nil, 7)
	if days := l.ListWaitingDays(); !slices.Equal(days, []cell.Day{7}) {
		t.Fatalf("the waiting days are %d, expected [7]", days)
	}
	l.proveDays(7, 7)
	l.requireResult(Corrections{7: newSales(-400, 1)})
}

func TestEvidenceWithFewerSalesThanTheCellsIsRefused(t *testing.T) {
	l := newTestLedger(t, 7)
	l.AddCounted(7, newSales(1000, 10))
	l.RequireSales(7, 10)
	l.AddEffect(7, newSales(800, 8), true)
	l.facts[7].SaleCount = 8
	l.proveDays(7, 7)
	l.requireResult(nil, 7)
	if count := l.GetShortfall(7).SaleCount; count != 2 || l.IsProven(7) {
		t.Errorf("CountLackingSales=%d IsProven=%t, expected 2 and false", count, l.IsProven(7))
	}
}

func TestGroupIsProvenOnlyAsAWhole(t *testing.T) {
	l := newTestLedger(t, 7, [2]cell.Day{5, 7})
	l.AddCounted(7, newSales(1000, 10))
	l.AddEffect(7, newSales(900, 9), true)
	l.proveDays(6, 7)
	l.requireResult(nil, 5, 7)
	l.AddEffect(5, newSales(100, 1), true)
	l.proveDays(5, 5)
	l.requireResult(nil)
}

func TestRefundMovesToItsSaleDayOnceEveryLaterDayIsProven(t *testing.T) {
	l := newTestLedger(t, 5)
	l.AddEffect(6, newRefunds(0, 65), true)
	l.AddEffect(5, newRefunds(65, 0), false)
	l.proveDays(5, 6)
	l.requireResult(Corrections{6: newRefunds(65, 65)}, 5, 6, 7)
	l.proveDays(7, 7)
	l.requireResult(Corrections{5: newRefunds(65, 0), 6: newRefunds(-65, 0)})
}

func TestVoidWithAnUnknownOriginalWaitsForTheWindowBeforeIt(t *testing.T) {
	l := newTestLedger(t, 7)
	l.AddEffect(7, newRefunds(50, 50), true)
	l.facts[7].HasUnlinkedVoid = true
	l.proveDays(7-testWindowDays, 7)
	l.requireResult(nil, 7)
	l.proveDays(7-testWindowDays-1, 7)
	l.requireResult(Corrections{7: newRefunds(50, 50)})
}

func TestVoidOfAnUnprovenDayFlagsADayAfterTheAdoption(t *testing.T) {
	l := newTestLedger(t, 7)
	l.AddVoid(9, 7)
	l.requireResult(nil, 7, 9)
	l.proveDays(7, 7)
	l.requireResult(nil)
}

func TestDayThatIsDeletedBeforeALaterOneIsProvenKeepsItsFlag(t *testing.T) {
	l := newTestLedger(t, 6)
	l.proveDays(6, 6)
	l.facts[6].IsDeleted = true
	l.requireResult(nil, 6, 7)
	l.proveDays(7, 7)
	l.requireResult(nil, 6)
}

func TestDeletedUnlinkedReturnKeepsItsRefundOnTheSaleDay(t *testing.T) {
	l := newTestLedger(t, testDayCount)
	l.FlagDay(0)
	l.MarkReleased(func(day cell.Day) bool { return day > 0 })
	l.AddCounted(2, newRefunds(500, 0))
	l.AddCounted(3, newRefunds(0, 500))
	l.AddEffect(3, newRefunds(500, 500), true)
	l.facts[3].HasUnlinkedReturn = true
	l.proveDays(3, 7)
	l.requireResult(nil, 0)
	l.facts[3].IsDeleted = true
	l.proveDays(1, 2)
	l.requireResult(nil, 0)
}

func TestRecoveredSumsCountOnceAfterTheirReplay(t *testing.T) {
	l := newTestLedger(t, 7)
	l.AddCounted(1, newSales(1000, 10))
	corrections := l.RecoverDeleted(map[cell.Day]Amounts{1: newSales(1300, 13)})
	if expected := (Corrections{1: newSales(300, 3)}); !maps.Equal(corrections, expected) {
		t.Fatalf("corrections=%+v, expected %+v", corrections, expected)
	}
	l.AddEffect(1, newSales(1300, 13), true)
	l.requireResult(nil, 1, 7)
}

func TestReversibleDayNeedsOnlyTheEvidenceOfLaterDays(t *testing.T) {
	l := newTestLedger(t, 6)
	l.MarkReversible(4)
	l.requireResult(Corrections{}, 4, 6, 7)
	l.proveDays(6, 7)
	l.requireResult(Corrections{})
}

func TestReversibleDayStaysUnverifiedUntilALostReversalReachesIt(t *testing.T) {
	l := newTestLedger(t, 6)
	l.MarkReversible(4)
	l.AddCounted(4, newRefunds(40, 0))
	l.AddCounted(6, newRefunds(0, 40))
	l.proveDays(6, 7)
	l.requireResult(Corrections{6: newRefunds(-40, -40)}, 4, 6)
	l.proveDays(4, 5)
	l.requireResult(Corrections{}, 4, 6) // The refund may be dated on an unproven day before its sale.
	l.proveDays(2, 3)
	l.requireResult(Corrections{4: newRefunds(-40, 0), 6: newRefunds(40, 0)})
}

// The group of a day after the adoption exists once a cancellation of a lost sale has entered its balance.
func TestUnreleasedGroupDependsOnAnUnprovenSaleDay(t *testing.T) {
	l := newTestLedger(t, testDayCount-1)
	l.AddEffect(testDayCount, Amounts{}, false)
	l.AddVoid(testDayCount, testDayCount-1)
	l.requireResult(Corrections{}, testDayCount-1, testDayCount)
}
