package relay

import (
	"time"

	"golang.org/x/sys/unix"
)

// readBootTime returns the time since the boot, with the suspensions that the kernel has made.
func readBootTime() time.Duration {
	var elapsed unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &elapsed) // Each kernel that Go supports has this clock.
	return time.Duration(elapsed.Nano())
}
