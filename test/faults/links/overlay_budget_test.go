package links

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/crdt/crdttest"
	"github.com/storesum/storesum/internal/gateway/uplink"
)

func TestFullOverlayDelaysOnlyBacklogs(t *testing.T) {
	runFixture(t, func(f *fixture) {
		setFull := func(isFull bool) {
			for index := range f.sums {
				f.sums[index].isOverlayFull.Store(isFull)
			}
		}
		setFull(true)
		f.startAggregators(nil)
		source := &crdttest.Source{}
		releaseSale(source, 100)
		f.startGateway(uplink.Config{Source: source, Dial: f.dialDirectly})
		f.waitForAck(source)
		releaseDenseDays(source, 2)
		time.Sleep(time.Minute)
		if source.GetAckedVersion() == source.GetSummary().Version {
			f.Fatal("the backlog is acked, expected it to wait for the overlays")
		}
		setFull(false)
		if delay := f.waitForAck(source); delay > 15*time.Second {
			f.Errorf("the backlog is acked %s after the overlays have room", delay)
		}
	})
}
