package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/knownbug"
	"github.com/storesum/storesum/internal/txlog"
)

func TestRebuildKeepsTheStateOfImports(t *testing.T) {
	s, day := newTestStore(t), getTestDay(1)
	s.tradeDays(0, 1)
	refundTime := testStart.Add(oneDay + 12*time.Hour).Unix()
	_, err := s.MarkUnverified(ImportMark{Dates: []cell.Day{day}, RefundTimes: []int64{refundTime}})
	s.requireNoError(err)
	_, err = s.CloseDay(day, ControlTotals{Footfall: new(int64(20))},
		CloseOptions{IsCallerLocal: true, AssertedDays: []cell.Day{day}})
	s.requireNoError(err)
	s.config.Rebuild = true
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	if _, isWatched := s.engine.state.RevisedDays[day]; !isWatched || s.engine.getStatedTotals(day).Footfall != nil {
		t.Errorf("the import state is %+v, expected day 1 with asserted totals", s.engine.state.importState)
	}
}

func TestTrustedImportReplacesTheSumsThatAnEarlierReleaseAsserted(t *testing.T) {
	if knownbug.ExpectFailure(t, `the asserted sums still differ`) {
		return
	}
	s, day := newTestStore(t), getTestDay(1)
	s.tradeDays(0, 1)
	closeDay := func(footfall int64, assertedDays ...cell.Day) DayClose {
		result, err := s.CloseDay(day, ControlTotals{Footfall: &footfall},
			CloseOptions{IsCallerLocal: true, AssertedDays: assertedDays})
		s.requireNoError(err)
		return result
	}
	closeDay(10, day)
	s.engine.state.AssertedTotals = nil // As in state version 8.
	if !closeDay(20, day).HasMismatch {
		return
	}
	if closeDay(20).HasMismatch {
		t.Fatal("stated totals do not end the mismatch")
	}
	t.Error("the asserted sums still differ")
}

func TestImportedCurrencyIsVerifiedOnlyUnderTheSameChainCurrency(t *testing.T) {
	s := newTestStore(t)
	s.tradeDays(0, 2)
	for index, currency := range []string{"$", "JPY"} {
		_, err := s.MarkUnverified(ImportMark{Dates: []cell.Day{getTestDay(index + 1)}, Currencies: []string{currency}})
		s.requireNoError(err)
	}
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	for _, chainCurrency := range []string{"", "USD"} {
		next := s.catalog.Clone()
		next.Revision, next.Currency = next.Revision+1, chainCurrency
		s.requireNoError(s.SetCatalog(next))
		s.closeWithCount(1, 20)
		s.closeWithCount(2, 20)
		if s.isFlagged(1) != (chainCurrency == "") || !s.isFlagged(2) {
			t.Errorf("under the chain's currency %q, isFlagged is %t for $ and %t for JPY",
				chainCurrency, s.isFlagged(1), s.isFlagged(2))
		}
	}
}

func TestLossOfBothCheckpointsKeepsTheCurrencyOfAnImport(t *testing.T) {
	s := newTestStore(t)
	s.tradeDays(0, 2)
	for index, currency := range []string{"$", "JPY"} {
		_, err := s.MarkUnverified(ImportMark{Dates: []cell.Day{getTestDay(index + 1)}, Currencies: []string{currency}})
		s.requireNoError(err)
	}
	s.syncCentral()
	s.loseBothCheckpoints()
	s.syncCentral()
	s.advanceTo(4 * oneDay)
	next := s.catalog.Clone()
	next.Revision, next.Currency = next.Revision+1, "USD"
	s.requireNoError(s.SetCatalog(next))
	s.closeWithRecordedCounts(0, 3)
	if s.isFlagged(1) || !s.isFlagged(2) {
		t.Errorf("isFlagged is %t for $ and %t for JPY, expected only JPY", s.isFlagged(1), s.isFlagged(2))
	}
}

func TestManyCurrenciesFitAProgressRecordAndKeepTheirDays(t *testing.T) {
	s := newTestStore(t)
	s.tradeDays(0, 0)
	mark := ImportMark{Dates: []cell.Day{getTestDay(0)}, Currencies: []string{strings.Repeat("A", txlog.MaxRecordBytes)}}
	for index := range 5000 {
		mark.Currencies = append(mark.Currencies, fmt.Sprint("currency-", index))
	}
	_, err := s.MarkUnverified(mark)
	s.requireNoError(err)
	s.loseBothCheckpoints()
	if !s.engine.state.CurrencyDays[unloggedCurrency].contains(getTestDay(0)) {
		t.Errorf("CurrencyDays is %v, expected day 0 under %q", s.engine.state.CurrencyDays, unloggedCurrency)
	}
}

func TestHistoryOfAClosureBetweenDeletedDaysNeedsItsRemoval(t *testing.T) {
	s := newTestStore(t)
	s.editStore(func(store *chain.Store) {
		store.Closures = []cell.DayRange{{First: getTestDay(1), Last: getTestDay(2)}}
	})
	s.tradeOnDay(0)
	for offset := 3; offset < 40; offset++ {
		s.tradeOnDay(offset)
	}
	s.requireDeleted("d3-0")
	sale := newSale("closed", 2*oneDay+time.Hour, 100)
	if codes := s.sendForCodes(true, sale); codes != CodeTooOld {
		t.Errorf("the sale of the closure gets the codes %q, expected %q", codes, CodeTooOld)
	}
	s.editStore(func(store *chain.Store) { store.Closures = nil })
	if codes := s.sendForCodes(true, sale); codes != "" {
		t.Errorf("the sale of the former closure gets the codes %q, expected none", codes)
	}
}
