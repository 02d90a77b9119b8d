package share

import (
	"math"
	"testing"
	"time"
)

const coreCount = 2

// measureShare runs steps of stepDuration on one core whenever class may, and returns its fraction of all cores.
func measureShare(class Class, demand Demand, stepDuration time.Duration) float64 {
	const runDuration = time.Minute
	ledger, usedDuration := Ledger{CoreCount: coreCount}, time.Duration(0)
	for now := time.Duration(0); now < runDuration; {
		if !ledger.CanStart(class, now, demand) {
			now += time.Millisecond
			continue
		}
		now, usedDuration = now+stepDuration, usedDuration+stepDuration
		ledger.Charge(class, now, stepDuration)
	}
	return usedDuration.Seconds() / runDuration.Seconds() / float64(ledger.CoreCount)
}

func TestOutrankedClassGetsItsMinimumShare(t *testing.T) {
	const unlimited = 0.5 // One core.
	for _, test := range []struct {
		demand   Demand
		expected [ClassCount]float64
	}{
		{Demand{}, [...]float64{unlimited, unlimited}},
		{Demand{HasLiveBurst: true}, [...]float64{unlimited, minShares[Backlog]}},
		{Demand{HasPages: true}, [...]float64{unlimited, unlimited}},
		{Demand{PageDelay: time.Millisecond}, minShares},
		{Demand{PageDelay: time.Hour, HasLiveBurst: true}, minShares},
	} {
		for class := range ClassCount {
			for _, stepDuration := range []time.Duration{100 * time.Microsecond, 20 * time.Millisecond} {
				if actual := measureShare(class, test.demand, stepDuration); math.Abs(actual-test.expected[class]) > 0.01 {
					t.Errorf("class %d with %+v and steps of %s has the share %.3f, expected %.3f",
						class, test.demand, stepDuration, actual, test.expected[class])
				}
			}
		}
	}
}

func TestCreditAndDebtAreBounded(t *testing.T) {
	ledger, now, demand := Ledger{CoreCount: coreCount}, time.Hour, Demand{PageDelay: time.Hour}
	ledger.Charge(Live, now, 2*maxCreditDuration)
	if ledger.CanStart(Live, now, demand) || !ledger.CanStart(Backlog, now, demand) {
		t.Error("after an idle hour, a charge of twice maxCreditDuration must stop Live and only Live")
	}
	ledger.Charge(Live, now, time.Minute)
	if !ledger.CanStart(Live, now+maxDebtDuration, demand) {
		t.Errorf("Live cannot start %s after its last charge", maxDebtDuration)
	}
}

func TestPagesTakePermitsFromIngest(t *testing.T) {
	for coreCount, expected := range map[int][2]int{1: {1, 1}, 4: {3, 1}, 32: {24, 8}} {
		ledger := Ledger{CoreCount: coreCount}
		actual := [2]int{ledger.CountPermits(Demand{}), ledger.CountPermits(Demand{HasPages: true})}
		if actual != expected {
			t.Errorf("%d cores have %v permits without and with pages, expected %v", coreCount, actual, expected)
		}
	}
}

func TestQueueOfPagesHoldsIngestAndThenNarrowsBacklogWindow(t *testing.T) {
	const start, pageDelay = time.Hour, 50 * time.Millisecond
	ledger, holdEnd := Ledger{CoreCount: coreCount}, start+holdFactor*pageDelay
	ledger.RecordPageDelay(start, 0)
	if scale := ledger.GetBacklogWindowScale(start); scale != 1 {
		t.Errorf("the window has the scale %v without a queue, expected 1", scale)
	}
	ledger.RecordPageDelay(start, pageDelay)
	for class := range ClassCount {
		ledger.Charge(class, start, time.Minute)
		if ledger.CanStart(class, holdEnd-1, Demand{}) || !ledger.CanStart(class, holdEnd, Demand{}) {
			t.Errorf("expected class %d to start exactly %s after the queue", class, holdEnd-start)
		}
	}
	for now, expected := range map[time.Duration]float64{
		start: minWindowScale, holdEnd: minWindowScale, holdEnd + windowRampDuration/2: 0.5, holdEnd + time.Hour: 1,
	} {
		if scale := ledger.GetBacklogWindowScale(now); scale != expected {
			t.Errorf("the window has the scale %v after %s, expected %v", scale, now-start, expected)
		}
	}
}
