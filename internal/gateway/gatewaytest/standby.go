// Package gatewaytest has stubs for the tests of a gateway's callers.
package gatewaytest

import "github.com/storesum/storesum/internal/vfs"

// CurrentStandby is a gateway.Standby that always has a current copy of Directory, so no request waits for a sync.
type CurrentStandby struct{ Directory vfs.Directory }

// GetLocalDirectory returns Directory.
func (s CurrentStandby) GetLocalDirectory() vfs.Directory { return s.Directory }

// GetWaitCount returns 0.
func (CurrentStandby) GetWaitCount() uint64 { return 0 }

// CheckCopy returns nil.
func (CurrentStandby) CheckCopy() error { return nil }

// HandleDamage does nothing.
func (CurrentStandby) HandleDamage() {}
