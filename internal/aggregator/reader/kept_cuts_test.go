package reader

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/storesum/storesum/internal/aggregator/query/layout"
)

func TestKeptCutFollowsTheSumsWhileTheyShowIt(t *testing.T) {
	n := newTestNode(t, "a")
	n.publishVersion(0)
	c := n.keepCut(1)
	n.layout = layout.New(n.layout.Catalog)
	testHost{n}.AdvanceSums(0)
	owned, err := n.AwaitCut(t.Context(), n.layout, 0, c.ID)
	requireNoError(t, err)
	assertEqual(t, owned.Sums, n.sums)

	n.publishVersion(0)
	n.keepCut(2)
	later, err := n.AwaitCut(t.Context(), n.layout, 0, c.ID)
	requireNoError(t, err)
	assertEqual(t, later, owned)

	n.layout = layout.New(n.layout.Catalog)
	testHost{n}.AdvanceSums(0)
	_, err = n.AwaitCut(t.Context(), n.layout, 0, c.ID)
	assertEqual(t, errors.Is(err, ErrCutNotKept), true)
}

func TestRetainedCutOutlastsItsRelease(t *testing.T) {
	n := newTestNode(t, "a")
	synctest.Test(t, func(t *testing.T) {
		c := n.keepCut(1)
		n.RetainCut(0, c.ID)
		n.ReleaseCut(c)
		time.Sleep(retentionTime - time.Millisecond)
		assertEqual(t, n.IsKept(0, c.ID), true)
		time.Sleep(2 * time.Millisecond)
		assertEqual(t, n.IsKept(0, c.ID), false)
	})
}

func TestOwnerWaitsOnlyForACutThatItHasNotPassed(t *testing.T) {
	n := newTestNode(t, "a")
	synctest.Test(t, func(t *testing.T) {
		measureWait := func(sequence uint64) (time.Duration, bool) {
			start := time.Now()
			_, err := n.AwaitCut(t.Context(), n.layout, 0, buildCut(sequence).ID)
			return time.Since(start), err == nil
		}
		n.ReleaseCut(n.keepCut(1))
		time.AfterFunc(time.Millisecond, func() { n.keepCut(2) })
		for _, expected := range []struct {
			sequence uint64
			wait     time.Duration
			isKept   bool
		}{{2, time.Millisecond, true}, {1, 0, false}, {3, publicationTimeout, false}} {
			wait, isKept := measureWait(expected.sequence)
			assertEqual(t, wait, expected.wait)
			assertEqual(t, isKept, expected.isKept)
		}
	})
}
