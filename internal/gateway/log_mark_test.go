package gateway

import (
	"bytes"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/gateway/uplink"
)

var _ uplink.LogMarkSource = (*Gateway)(nil)

func TestLogMarkRevealsOnlyTheReturnToASnapshot(t *testing.T) {
	for name, test := range map[string]struct {
		isRolledBack, isOfOtherDisk bool
		gaps, unverifiedDays        string
	}{
		"snapshot":     {isRolledBack: true, gaps: "gateway_replaced 2..2", unverifiedDays: "0..2"},
		"power loss":   {},
		"another disk": {isOfOtherDisk: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestStore(t)
			s.editStore(func(store *chain.Store) { store.TillsRetry = true })
			journal := s.tradeDays(0, 1)
			s.runProtocol(uplink.NewProtocol(0, s.Gateway, 1))
			files, late := s.disk.CopyFiles(), newSales("late", 3, 12*time.Hour)
			s.send(late...)
			mark := s.GetLogMark()
			if bytes.Equal(mark, s.GetLogMark()) {
				t.Error("two marks of one position are equal, which shows that no transaction has arrived")
			}
			if test.isOfOtherDisk {
				other := newTestStore(t)
				other.tradeDays(0, 9)
				other.syncCentral()
				mark = other.GetLogMark()
			}
			if !test.isRolledBack {
				files = s.disk.CopyAfterPowerLoss(nil)
			}
			s.config.ManualTime = s.clock.now.Add(time.Second)
			s.restart(files)
			current := newSales("current", 30, 2*oneDay+7*time.Hour) // The log passes the mark before the connection.
			s.send(current...)
			if s.GetLogMark() != nil {
				t.Error("a mark precedes the claim")
			}
			s.requireNoError(s.CheckLogMark(mark))
			s.runProtocol(uplink.NewProtocol(0, s.Gateway, 2))
			s.requireGaps(test.gaps)
			s.requireUnverifiedDays(test.unverifiedDays)
			s.send(late...)
			s.requireVerified(append(append(journal, late...), current...))
		})
	}
}

// newClaimedStore returns a store whose restarts mark no day.
func newClaimedStore(t *testing.T) *testStore {
	t.Helper()
	s := newTestStore(t)
	s.editStore(func(store *chain.Store) { store.TillsRetry = true })
	s.tradeDays(0, 1)
	s.runProtocol(uplink.NewProtocol(0, s.Gateway, 1))
	return s
}

func (s *testStore) restartAfterASecond(files map[string][]byte) {
	s.config.ManualTime = s.clock.now.Add(time.Second)
	s.restart(files)
}

func TestLogMarkRevealsASnapshotAfterOfflineRestarts(t *testing.T) {
	for isRolledBack, expected := range map[bool]string{true: "gateway_replaced 2..2", false: ""} {
		s := newClaimedStore(t)
		files := s.disk.CopyFiles()
		s.send(newSales("late", 3, 12*time.Hour)...)
		mark := s.GetLogMark()
		if !isRolledBack {
			files = s.disk.CopyAfterPowerLoss(nil)
		}
		s.restartAfterASecond(files)
		s.send(newSales("current", 30, 2*oneDay+7*time.Hour)...)
		s.restartAfterASecond(s.disk.CopyAfterPowerLoss(nil))
		s.requireNoError(s.CheckLogMark(mark))
		s.runProtocol(uplink.NewProtocol(0, s.Gateway, 2))
		s.requireGaps(expected)

		mark = s.GetLogMark() // The claim ends the use of the first start's position.
		s.restartAfterASecond(s.disk.CopyAfterPowerLoss(nil))
		s.requireNoError(s.CheckLogMark(mark))
		if days := s.engine.state.CopiedDays; len(days) > 0 {
			t.Errorf("CopiedDays is %v after a plain restart", days)
		}
	}
}

func TestLogMarkOfAnEarlierEpochIsIgnored(t *testing.T) {
	s := newClaimedStore(t)
	files := s.disk.CopyFiles()
	s.send(newSales("late", 300, 12*time.Hour)...)
	staleMark := s.GetLogMark()
	s.restartAfterASecond(files)
	s.requireNoError(s.CheckLogMark(staleMark))
	s.runProtocol(uplink.NewProtocol(0, s.Gateway, 2))
	s.restartAfterASecond(s.disk.CopyAfterPowerLoss(nil))
	s.requireNoError(s.CheckLogMark(staleMark))
	if days := s.engine.state.CopiedDays; len(days) > 0 {
		t.Errorf("CopiedDays is %v, expected none for a mark that precedes the last claim", days)
	}
}

func TestOwnLogMarkAfterAFailedClaimIsIgnored(t *testing.T) {
	s := newClaimedStore(t)
	mark := s.GetLogMark()
	s.hasClaimed = false // As after a failure of SaveEpoch.
	s.requireNoError(s.CheckLogMark(mark))
	if days := s.engine.state.CopiedDays; len(days) > 0 {
		t.Errorf("CopiedDays is %v, expected none for this process's own mark", days)
	}
}
