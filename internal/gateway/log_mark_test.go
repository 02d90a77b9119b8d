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
