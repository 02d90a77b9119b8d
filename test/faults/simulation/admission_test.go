package simulation

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/aggregator/share"
)

func (p *process) canAdmit(class share.Class) bool {
	if p.world.now >= p.outrankedUntil[class] {
		return true
	}
	p.world.recordEvent("push delayed", p.id, class)
	return false
}

func TestPromisesHoldWithDelayedPushesAndSlowDisks(t *testing.T) {
	runFewerSeeds(t, func(seed uint64) *scheduler {
		return runWorkload(seed, func(w *world) {
			w.scheduleRepeatedly(300*time.Millisecond, func() bool {
				if p := w.drawAggregator().process; p != nil {
					class := w.random.IntN(int(share.ClassCount))
					p.outrankedUntil[class] = w.now + time.Duration(w.random.Int64N(int64(2*time.Second)))
				}
				if p := w.aggregators[0].process; p != nil && w.now%(8*time.Second) < 4*time.Second {
					p.runStep(func() { p.node.RecordSync(time.Second) })
				}
				return !w.isHealed
			})
		}).scheduler
	}, "push delayed")
}
