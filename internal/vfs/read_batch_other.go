//go:build !linux

package vfs

// ReadBatch does nothing outside Linux, so page faults read one page at a time.
type ReadBatch struct{}

// Add ignores its argument.
func (*ReadBatch) Add([]byte) {}

// Start returns false.
func (*ReadBatch) Start() (mustWait bool) { return false }

// Wait returns at once.
func (*ReadBatch) Wait() {}
