package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/aggregator/share"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

func TestPushStartsOnlyWithinTheShareOfItsClass(t *testing.T) {
	const liveCount = minLiveBurstBytes / pushOverheadBytes
	s := newStalledNode(liveCount + 1)
	s.isBlocked = [...]bool{true, true}
	for store := range chain.StoreCode(liveCount) {
		s.sendPush(store, nil)
	}
	s.sendPush(liveCount, make([]byte, 2*maxLiveBytes))
	s.requireOperationCount(t, 0)
	if hasLivePushes, hasLiveBurst := s.node.GetLiveDemand(); !hasLivePushes || !hasLiveBurst {
		t.Errorf("GetLiveDemand returned %t and %t with %d queued pushes", hasLivePushes, hasLiveBurst, liveCount)
	}
	s.isBlocked[share.Backlog] = false
	s.node.Flush()
	if expected := []chain.StoreCode{liveCount}; !slices.Equal(s.appliedStores, expected) {
		t.Errorf("the applied stores are %v, expected %v", s.appliedStores, expected)
	}
	s.isBlocked[share.Live] = false
	s.node.Flush()
	if _, hasLiveBurst := s.node.GetLiveDemand(); hasLiveBurst || len(s.appliedStores) < liveCount/2 {
		t.Errorf("%d pushes have started and hasLiveBurst=%t, expected a full window", len(s.appliedStores), hasLiveBurst)
	}
}

func TestOnlyTheLatestHourIsLive(t *testing.T) {
	for name, test := range map[string]struct {
		hourCount, dayCount, cellCount int
		view                           cell.View
		expected                       share.Class
	}{
		"an announcement":    {0, 0, 0, cell.ViewPartition, share.Live},
		"an hour":            {1, 1, 300, cell.ViewPartition, share.Live},
		"a few late returns": {1, 4, 2, cell.ViewBreakdownIn, share.Live},
		"an outage":          {9, 1, 10, cell.ViewPartition, share.Backlog},
		"a day's close":      {1, 1, 100, cell.ViewBreakdownIn, share.Backlog},
		"a week's close":     {1, 1, 100, cell.ViewWeeklyIn, share.Backlog},
		"a recall":           {1, 30, 2, cell.ViewPartition, share.Backlog},
	} {
		cells := make([]cell.Cell, test.cellCount)
		for index := range cells {
			cells[index].View, cells[index].Product = test.view, cell.Product(index)
		}
		delta := &wire.Delta{Summary: &wire.Summary{ReleasedThrough: 3600 * int64(1+test.hourCount)}}
		for day := range int32(test.dayCount) {
			delta.Blocks = append(delta.Blocks, &wire.Block{Day: day, Cells: cell.AppendRows(nil, cells)})
		}
		r := &request{
			session: &Session{store: &store{summary: &wire.Summary{ReleasedThrough: 3600}}},
			message: &wire.GatewayMessage{Body: &wire.GatewayMessage_Push{Push: delta}}, size: getDeltaSize(delta),
		}
		if class := (&Node{}).classifyPush(r); class != test.expected {
			t.Errorf("%s has the class %d, expected %d", name, class, test.expected)
		}
	}
}

func TestSlowDiskWidensTheWindow(t *testing.T) {
	const storeCount = 2000
	for syncDuration, maxSyncCount := range map[time.Duration]int{TickInterval: 15, 50 * TickInterval: 3} {
		s := newStalledNode(storeCount)
		for store := range chain.StoreCode(storeCount) {
			s.sendPush(store, nil)
		}
		syncCount := 0
		for finishedCount := 0; finishedCount < storeCount && syncCount <= maxSyncCount; syncCount++ {
			for range syncDuration / TickInterval {
				s.now += TickInterval
				s.node.widenWindows()
				s.node.Flush()
			}
			batch := s.operations[finishedCount:]
			if syncDuration == TickInterval && len(batch)*pushOverheadBytes > minWindowBytes {
				t.Fatalf("a fast disk has %d pushes in its window, expected only minWindowBytes", len(batch))
			}
			s.node.RecordSync(syncDuration)
			for _, finish := range batch {
				finish(crdt.ErrInvalid) // A refusal frees the window without a publication.
			}
			finishedCount += len(batch)
			s.node.Flush()
		}
		if syncCount > maxSyncCount {
			t.Errorf("%d pushes took over %d syncs of %s", storeCount, maxSyncCount, syncDuration)
		}
	}
}

func TestBacklogFillsOnlyTheScaledWindow(t *testing.T) {
	s, scale := newStalledNode(20), 0.2
	s.node.GetBacklogWindowScale = func() float64 { return scale }
	for store := range chain.StoreCode(20) {
		s.sendPush(store, make([]byte, minWindowBytes/10))
	}
	s.requireOperationCount(t, 2)
	scale = 1
	s.node.Flush()
	s.requireOperationCount(t, 10)
}
