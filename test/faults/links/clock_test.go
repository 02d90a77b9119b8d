package links

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/crdt/crdttest"
	"github.com/storesum/storesum/internal/gateway/uplink"
)

func TestGatewayClaimsOnlyUnderAClockThatAnotherConfirms(t *testing.T) {
	for name, disputedCount := range map[string]int32{"one wrong aggregator": 1, "wrong gateway": aggregatorCount} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				f.startAggregators(nil)
				source := &crdttest.Source{}
				releaseSale(source, 100)
				var comparedCount, comparedCountAtUse atomic.Int32
				f.startGateway(uplink.Config{
					Source: source, Dial: f.dialDirectly,
					IsClockDisputed: func(time.Time) bool { return comparedCount.Add(1) <= disputedCount },
					OnCentralTime:   func(time.Time) { comparedCountAtUse.CompareAndSwap(0, comparedCount.Load()) },
				})
				f.waitForAck(source)
				if count := comparedCountAtUse.Load(); count != 2 {
					f.Errorf("the gateway used the clock of aggregator %d, expected the second", count)
				}
			})
		})
	}
}
