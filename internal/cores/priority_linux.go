package cores

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// backgroundNiceness leaves a thread a tenth of a contended core, so that it still stops promptly for the
// garbage collector.
const backgroundNiceness = 10

// LowerPriority lets the kernel run other threads ahead of the calling goroutine, until it ends. The goroutine stays
// locked to its thread, so the thread ends with it. See journal/decisions/scale-out.md.
func LowerPriority() {
	runtime.LockOSThread()
	// A failure only leaves the priority unchanged.
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), backgroundNiceness)
}
