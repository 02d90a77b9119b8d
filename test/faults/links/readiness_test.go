package links

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/tools/shaper"
)

type fakeSums struct{ isBuilding, isOverlayFull atomic.Bool }

func (s *fakeSums) IsBuildingSums() bool { return s.isBuilding.Load() }

func (s *fakeSums) IsOverlayFull() bool { return s.isOverlayFull.Load() }

// startBuilding starts all aggregators, of which those at indexes are building their sums.
func (f *fixture) startBuilding(remoteLink *link, indexes ...int) {
	for _, index := range indexes {
		f.sums[index].isBuilding.Store(true)
	}
	f.startAggregators(remoteLink)
	time.Sleep(2 * time.Second)
}

func TestNodeIsReadyOnlyOnceItHasItsSums(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startBuilding(nil, 0)
		node, peer := f.nodes[0], f.nodes[1]
		if err := node.CheckReadiness(); err == nil || !strings.Contains(err.Error(), "building its sums") {
			f.Fatalf("readiness is %v, expected an error that names the sums", err)
		}
		if !node.IsSlow(node.GetID()) || !peer.IsSlow(node.GetID()) {
			f.Fatal("expected the node and its peer to take it for slow")
		}
		f.sums[0].isBuilding.Store(false)
		f.requireNoError(node.CheckReadiness())
		f.waitUntil("the peer sends it queries", func() bool { return !peer.IsSlow(node.GetID()) })

		f.sums[0].isBuilding.Store(true)
		f.waitUntil("a later build makes it slow", func() bool { return peer.IsSlow(node.GetID()) })
		f.requireNoError(node.CheckReadiness())
	})
}

func TestNodesThatAllBuildTheirSumsAreReadyAndStaySo(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startBuilding(nil, 0, 1, 2)
		f.requireNoError(f.nodes[0].CheckReadiness())
		f.sums[1].isBuilding.Store(false)
		time.Sleep(time.Second)
		f.requireNoError(f.nodes[0].CheckReadiness())
	})
}

func TestBuildingNodeIsReadyOnceItsOnlyFastPeerFails(t *testing.T) {
	runFixture(t, func(f *fixture) {
		remoteLink := f.newLink()
		f.startBuilding(remoteLink, 0, 1)
		if f.nodes[0].CheckReadiness() == nil {
			f.Fatal("the node is ready, expected it to wait for its sums")
		}
		remoteLink.reset(shaper.Shape{}, true)
		f.waitUntil("the node is ready", func() bool { return f.nodes[0].CheckReadiness() == nil })
	})
}
