package gateway

import (
	"testing"
	"time"
)

func TestLateUploadOfAConnectedStoreMakesAGapIfTheDiskIsLost(t *testing.T) {
	s := newTestStore(t)
	s.tradeDays(0, 3)
	s.send(newSales("late", 15, 12*time.Hour)...)
	s.syncCentral()
	s.replaceDisk(nil)
	s.syncCentral()
	s.requireGaps("gateway_replaced 0..0, gateway_replaced 4..4")
}

func TestLateSalesOfUnderTenBuyersCreateNoVersion(t *testing.T) {
	s := newTestStore(t)
	s.tradeDays(0, 3)
	version, anonymous := s.GetSummary().Version, newSales("anonymous", 20, 12*time.Hour)
	for index := range anonymous {
		anonymous[index].Shopper = ""
	}
	s.send(anonymous...)
	s.send(newSales("first", 9, 12*time.Hour)...)
	s.send(newSales("repeat", 9, 13*time.Hour)...)
	s.send(newSales("other-day", 9, oneDay+12*time.Hour)...)
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	s.send(newSales("current", 20, 4*oneDay+7*time.Hour)...)
	if actual := s.GetSummary().Version; actual != version {
		t.Fatalf("the version is %d, expected %d", actual, version)
	}
	s.send(newSales("tenth", 10, 12*time.Hour)[9])
	if days := newSummaryBuilder(
		s.GetSummary(),
	).withholding; !days.contains(getTestDay(0)) ||
		days.contains(getTestDay(1)) {
		t.Errorf("withheld days are %v, expected day 0 and not day 1", days)
	}
}
