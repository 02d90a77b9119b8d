package localcluster

import (
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const throttledTime, runningTime = 90 * time.Millisecond, 10 * time.Millisecond

// Throttle pauses the process for throttledTime after each runningTime, as a small CPU quota does, until stop is
// called. It continues across restarts.
func (n *Node) Throttle() (stop func()) {
	var hasEnded atomic.Bool
	var group sync.WaitGroup
	group.Go(func() {
		for !hasEnded.Load() {
			n.sendSignal(syscall.SIGSTOP)
			time.Sleep(throttledTime)
			n.Resume()
			time.Sleep(runningTime)
		}
	})
	return func() {
		hasEnded.Store(true)
		group.Wait()
	}
}
