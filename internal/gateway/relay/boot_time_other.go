//go:build !linux

package relay

import "time"

// readBootTime returns the wall clock, since only that is known to count a suspension here.
func readBootTime() time.Duration { return time.Duration(time.Now().UnixNano()) }
