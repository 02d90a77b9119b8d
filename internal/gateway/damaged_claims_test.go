package gateway

import (
	"fmt"
	"testing"
	"time"
)

// replayLateSale has lane "b" confirm a late sale of day 2, and stay away until after that day's deletion and
// injectLoss. Its outbox then restarts.
func replayLateSale(t *testing.T, isDelivered bool, injectLoss func(*laneStore)) *laneStore {
	s, _ := newStoreWithEarlyLane(t, 30)
	s.tradeAndSync(3, 3)
	s.confirmInRelay(s.b, s.b, 3*oneDay+11*time.Hour, newSale("late", earlySaleTime, 700))
	if isDelivered {
		s.reportUntil(3*oneDay+12*time.Hour, s.a, s.b)
	}
	for day := time.Duration(4); day <= 12; day++ {
		sales := newSales(fmt.Sprint("day-", int(day)), 20, day*oneDay+9*time.Hour)
		s.confirmInRelay(s.a, s.a, day*oneDay+10*time.Hour, sales...)
		s.reportUntil(day*oneDay+11*time.Hour, s.a)
		s.syncAsNewProcess()
	}
	injectLoss(s)
	s.b.id = "b2"
	s.reportUntil(12*oneDay+12*time.Hour, s.a, s.b)
	return s
}

func TestReplayAfterLogDamageSavesALateSaleOfADeletedDay(t *testing.T) {
	s := replayLateSale(t, false, func(s *laneStore) {
		for _, prefix := range []string{"damaged", "intact"} {
			s.confirmInRelay(s.a, s.a, 12*oneDay+11*time.Hour, newSales(prefix, 20, 12*oneDay+10*time.Hour)...)
			s.sendThrough(s.a)
		}
		s.damageRecords("damaged")
		s.syncAsNewProcess()
	})
	s.settle()
	if cents := s.sumNetByDay()[2]; cents != 4700 {
		t.Errorf("day 2 has %d cents, expected 4700", cents)
	}
}

func TestReplayAfterACopyMakesAGapOnlyOfAnUndeliveredLateSale(t *testing.T) {
	for _, isDelivered := range []bool{false, true} {
		t.Run(fmt.Sprint("isDelivered=", isDelivered), func(t *testing.T) {
			replayLateSale(t, isDelivered, func(s *laneStore) {
				for range 2 {
					s.startOnFileCopy(s.disk.CopyFiles())
					s.syncAfterClaims(1)
				}
				s.epoch++
			}).requireEarlyDayGap(!isDelivered)
		})
	}
}
