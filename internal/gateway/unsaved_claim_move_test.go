package gateway

import (
	"syscall"
	"testing"

	"github.com/storesum/storesum/internal/knownbug"
)

// See journal/bugs/move-from-a-full-disk-makes-a-gap.md.
func TestMoveFromADiskThatRefusesAnEmptyFileIsNoGap(t *testing.T) {
	if knownbug.ExpectFailure(t, "gateway_replaced") {
		return
	}
	s := newStoppedCopy(t)
	s.requireNoError(s.tryOpen())
	savedEpoch, err := s.GetEpoch()
	s.requireNoError(err)
	s.disk.SetWriteHook(func() error { return syscall.ENOSPC })
	if s.SaveEpoch(savedEpoch+1, 0) == nil {
		t.Fatal("SaveEpoch has succeeded, expected ENOSPC")
	}
	_ = s.Close() // Its writes fail too.
	s.startOnFileCopy(s.disk.CopyFiles())
	s.syncAfterClaims(1)
	s.requireGaps("")
}

// The aggregators have granted an epoch that the directory never learned of, as if its original had used it.
func TestMoveAfterAKillDuringAClaimIsNoGap(t *testing.T) {
	if knownbug.ExpectFailure(t, "gateway_replaced") {
		return
	}
	s := newStoppedCopy(t)
	s.requireNoError(s.tryOpen())
	s.startOnFileCopy(s.disk.CopyFiles())
	s.syncAfterClaims(1)
	s.requireGaps("")
}
