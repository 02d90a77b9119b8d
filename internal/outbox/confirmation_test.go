package outbox

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/storesum/storesum/internal/lane"
)

func TestLineFromBeforeTheFirstReplyKeepsOneConfirmation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := &editedGateway{edit: func(reply *lane.Reply) {
			reply.Time, reply.Clock, reply.CorrectionWindowDays = time.Now(), lane.SystemClock, 30
		}}
		f := newFixture(t, 0) // Its wall clock is years ahead of the bubble's.
		f.requireSuccess(f.appendLines("before the first reply"))
		f.deliverTo(gateway)
		f.requireSuccess(f.appendLines("checked"))
		start := time.Now().Unix()
		time.Sleep(24 * time.Hour)
		f.openFiles(f.disk.CopyAfterPowerLoss(nil))
		f.requireSuccess(f.appendLines("offline"))
		time.Sleep(40*24*time.Hour - time.Hour)
		expected := slices.Repeat([]lane.Confirmation{{Time: start, WindowDays: 30}}, 5)
		expected = append(expected, lane.Confirmation{Time: time.Now().Unix(), WindowDays: 30 + 41})
		for range 2 {
			f.openFiles(f.disk.CopyAfterPowerLoss(nil))
			f.deliverTo(gateway)
			_, entries, err := f.Read(0)
			if actual := f.listConfirmations(entries, "1"); err != nil || !slices.Equal(actual, expected) {
				t.Errorf("the confirmations are %+v with error %v, expected %+v", actual, err, expected)
			}
			time.Sleep(48 * time.Hour)
		}
	})
}
