package privacy_test

import (
	"testing"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

func (s *testStore) setPrivacy(minShoppers int, isAnonymousDistinct bool) {
	s.catalog = s.catalog.Clone()
	s.catalog.Privacy = chain.Privacy{
		MinShoppers: minShoppers, EarlierMinShoppers: 10, DistinctAnonymous: isAnonymousDistinct,
	}
	s.buffer.SetCatalog(s.catalog, 0)
}

func TestBreakdownCountsAnonymousBasketsByTheCurrentSetting(t *testing.T) {
	for _, staysDistinct := range []bool{false, true} {
		s := newTestStore(t)
		s.setPrivacy(10, true)
		s.isAnonymous = true
		s.addFoldedDay()
		s.addSales(8, "7 12:00", "d0c1")
		s.addSales(8, "7 12:00", "d0c2")
		s.advanceClock("7 14:00")
		s.setPrivacy(10, staysDistinct)
		s.buffer = restartBuffer(t, s.buffer, s.catalog)
		s.advanceClock("8 07:00")
		if columns := s.listColumns(getJanuaryDay(7)); len(columns) > 0 != staysDistinct {
			t.Errorf("with staysDistinct=%t, the columns are %q", staysDistinct, columns)
		}
	}
}

// The rows' certificate is for the settings of their days.
func TestStricterSettingsEndThePendingWeeklyRows(t *testing.T) {
	for _, minShoppers := range []int{10, 11} {
		s := newTestStore(t)
		s.setPrivacy(10, true)
		s.isAnonymous = minShoppers == 10
		s.tradeSlowDays([]int{3, 2, 1}, []int{3, 2, 1})
		s.advanceClock("10 00:00")
		s.setPrivacy(minShoppers, !s.isAnonymous)
		s.advanceClock("11 07:00")
		s.expectCells(cell.ViewWeeklyIn)
	}
}

func TestReducedSumsCountAnonymousBasketsByTheCurrentSetting(t *testing.T) {
	s := newTestStore(t)
	s.setPrivacy(10, true)
	s.isAnonymous = true
	s.addSales(9, "7 10:00", "d0c0")
	s.advanceClock("9 00:00")
	s.buffer.Prune(getJanuaryDay(9))
	s.setPrivacy(10, false)
	s.isAnonymous = false
	s.addSales(1, "9 10:00", "d0c0")
	s.advanceClock("10 07:00")
	s.settleStore()
	s.expectCells(cell.ViewPartition)
}

func TestStartUnderStricterSettingsEndsTheSavedWeeklyRows(t *testing.T) {
	s := newTestStore(t)
	s.setPrivacy(10, true)
	s.isAnonymous = true
	s.tradeSlowDays([]int{3, 2, 1}, []int{3, 2, 1})
	s.advanceClock("10 00:00")
	saved := s.catalog.Privacy
	s.catalog = s.catalog.Clone()
	s.catalog.Privacy.DistinctAnonymous = false
	s.buffer = restartBuffer(t, s.buffer, s.catalog)
	s.buffer.DiscardLaxerWeeklyRows(saved)
	s.advanceClock("11 07:00")
	s.expectCells(cell.ViewWeeklyIn)
}
