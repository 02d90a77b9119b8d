package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/wire"
)

// A version also lists a closed day as withheld, for each of these causes.
func TestIdleReleaseAfterALossWithholdsASaleOfAClosedAndListedDay(t *testing.T) {
	const lateTime = 23*time.Hour + 50*time.Minute
	for name, listDay := range map[string]func(s *laneStore){
		"refund of a late sale": func(s *laneStore) {
			s.sendThrough(s.a, newSale("late", lateTime, 777))
			s.sendThrough(s.a, newReturn("return", "late", lateTime+time.Minute, 42))
			s.reportUntil(oneDay+70*time.Minute, s.a, s.b)
		},
		"late upload": func(s *laneStore) {
			s.sendThrough(s.b, newSales("upload", 20, lateTime-time.Hour)...)
			s.b = &testOutbox{laneID: "b", id: "b2"} // No successor gets the upload again.
		},
		"cleared gap": func(s *laneStore) {
			_, err := s.updateState(func(e *engine) error {
				e.builder.gaps[wire.Gap_GATEWAY_REPLACED].add(getTestDay(0), getTestDay(0))
				return nil
			})
			s.requireNoError(err)
			s.requireNoError(s.ClearListedGaps(&wire.DayRange{Last: int32(cell.MaxDay)}))
		},
	} {
		for takeoverCount := range 3 {
			t.Run(fmt.Sprint(name, ", takeovers: ", takeoverCount), func(t *testing.T) {
				s := newLaneStore(t)
				s.tradeInBothLanes(18 * time.Hour)
				s.tradeInBothLanes(20 * time.Hour)
				s.reportUntil(oneDay+10*time.Minute, s.a, s.b)
				_, err := s.CloseDay(getTestDay(0), ControlTotals{}, CloseOptions{})
				s.requireNoError(err)
				listDay(s)
				s.syncAsNewProcess()
				if !newSummaryBuilder(s.central.Summary).withholding.contains(getTestDay(0)) {
					t.Fatalf("withholding is %v, expected day 0", s.central.Summary.Withholding)
				}
				for index := range takeoverCount {
					s.recoverAt(oneDay + time.Duration(80+index)*time.Minute)
				}
				s.reportUntil(oneDay+150*time.Minute, s.a, s.b)
				if name != "refund of a late sale" {
					s.sendThrough(s.a, newSale("late", lateTime, 777))
				}
				s.reportUntil(4*oneDay, s.a, s.b)
				s.syncAsNewProcess()
				if cents := s.sumCentralDay(0)[cell.SalesCents]; cents != 8000 && cents != 10000 {
					t.Errorf("day 0 has %d cents, expected 8000, or 10000 with the upload", cents)
				}
			})
		}
	}
}

// Each hour of the evening has under k shoppers, so the reserve is in the day cell, and no version lists its hour.
func TestIdleReleaseAfterANightTakeoverCompletesADayWithoutAReservedHour(t *testing.T) {
	for _, hourCount := range []int{3, 4, 7, 10} {
		for _, takeoverTime := range []time.Duration{oneDay + 30*time.Minute, oneDay + 2*time.Hour} {
			s := newLaneStore(t)
			for hour := range hourCount {
				saleTime := time.Duration(12+hour) * time.Hour
				s.a.lines = append(s.a.lines, newSales("sale", 4*hourCount, saleTime)[4*hour:4*hour+4]...)
				s.reportUntil(saleTime+time.Hour, s.a, s.b)
			}
			s.reportUntil(takeoverTime, s.a, s.b)
			s.syncAsNewProcess()
			s.recoverAt(takeoverTime + time.Minute)
			s.reportUntil(4*oneDay, s.a, s.b)
			s.syncAsNewProcess()
			s.requireCentralFootfall(int64(4 * hourCount))
		}
	}
}
