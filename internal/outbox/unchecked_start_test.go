package outbox

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/storesum/storesum/internal/lane"
)

// The first process has a slow clock and reaches no gateway. The second has the right time.
func TestOutboxThatASlowClockCreatedClaimsNoEarlierTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := &editedGateway{edit: func(reply *lane.Reply) { reply.Time, reply.Clock = time.Now(), lane.SystemClock }}
		start := time.Now()
		f := &fixture{t: t, now: start.Add(-5 * time.Hour)}
		f.openFiles(nil)
		f.requireSuccess(f.appendLines("offline"))
		time.Sleep(time.Minute)
		f.now = time.Now()
		f.openFiles(f.disk.CopyFiles())
		f.deliverTo(gateway)
		if gateway.cursor.Covers(start.Add(-time.Hour), start) {
			t.Errorf("the cursor covers the hour before the outbox existed: %+v", gateway.cursor)
		}
	})
}
