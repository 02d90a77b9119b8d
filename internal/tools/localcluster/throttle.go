package localcluster

import (
	"sync"
	"sync/atomic"
	"time"
)

const throttledTime, runningTime = 90 * time.Millisecond, 10 * time.Millisecond

// Throttle pauses the process for throttledTime after each runningTime, as a small CPU quota does, until stop is
// called. It continues across restarts.
func (n *Node) Throttle() (stop func()) {
	var isStopped atomic.Bool
	var group sync.WaitGroup
	group.Go(func() {
		for !isStopped.Load() {
			n.Pause()
			time.Sleep(throttledTime)
			n.Resume()
			time.Sleep(runningTime)
		}
	})
	return func() {
		isStopped.Store(true)
		group.Wait()
	}
}
