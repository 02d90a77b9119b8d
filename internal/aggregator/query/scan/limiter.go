package scan

import (
	"context"
	"time"
)

// sliceDuration is the CPU time between two checks for cancellation and memory.
const sliceDuration = 250 * time.Microsecond

// scanLimiter stops a scan that is cancelled or over a memory limit.
type scanLimiter struct {
	ctx        context.Context
	memories   []*MemoryReservation
	sliceStart time.Time
}

// CheckMemory returns a refusal if a query of the scan, or the node, is over its limit.
func (l *scanLimiter) CheckMemory() error {
	for _, memory := range l.memories {
		if err := memory.CheckLimits(); err != nil {
			return err
		}
	}
	return nil
}

// checkLimits is called between reads. It returns an error if the scan must stop.
func (l *scanLimiter) checkLimits() error {
	if time.Since(l.sliceStart) < sliceDuration {
		return nil
	}
	l.sliceStart = time.Now()
	if err := l.CheckMemory(); err != nil {
		return err
	}
	return l.ctx.Err()
}
