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

func TestCrashKeepsTheListingOfABatchDuringACheckpoint(t *testing.T) {
	for name, test := range map[string]struct {
		saleCount                       int
		isHistory, isRejected, isListed bool
	}{
		"late upload": {saleCount: 30, isListed: true},
		"history":     {saleCount: 1, isHistory: true, isListed: true},
		"correction":  {saleCount: 1, isRejected: true, isListed: true},
		"late sale":   {saleCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestStore(t)
			s.tradeDays(0, 3)
			late := newSales("late", test.saleCount, 12*time.Hour)
			if test.isRejected {
				malformed := late[0]
				malformed.Lines = nil
				s.sendForCodes(false, malformed)
			}
			s.send(newSales("early", 30, 4*oneDay+7*time.Hour)...)
			s.send(newSales("current", 30, 4*oneDay+8*time.Hour)...)
			hooked := &hookedDirectory{s.disk, func() { s.sendForCodes(test.isHistory, late...) }}
			s.directory = hooked
			s.advanceTo(4*oneDay + 10*time.Hour)
			if hooked.beforeCheckpoint != nil {
				t.Fatal("the release wrote no checkpoint")
			}
			s.restart(s.disk.CopyAfterPowerLoss(nil))
			if days := newSummaryBuilder(s.GetSummary()).withholding; days.contains(getTestDay(0)) != test.isListed {
				t.Errorf("withheld days are %v, expected day 0 among them: %t", days, test.isListed)
			}
		})
	}
}
