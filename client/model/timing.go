package model

import (
	"fmt"
	"time"
)

// Timing divides an aggregator's time for one request, as its Server-Timing header reports it.
type Timing struct {
	// Queue is the wait for CPU.
	Queue time.Duration
	// Barrier is the wait for the confirmation that the node is current.
	Barrier time.Duration
	// Scan is the rest of the execution: planning, scanning, sub-queries and merging.
	Scan time.Duration
	// Encode is the encoding and compression before the first byte is sent.
	Encode time.Duration
}

// String returns the value of the Server-Timing header.
func (t Timing) String() string {
	return fmt.Sprintf("queue;dur=%.3f, barrier;dur=%.3f, scan;dur=%.3f, encode;dur=%.3f",
		1e3*t.Queue.Seconds(), 1e3*t.Barrier.Seconds(), 1e3*t.Scan.Seconds(), 1e3*t.Encode.Seconds())
}
