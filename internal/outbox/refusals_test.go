package outbox

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/storesum/storesum/internal/lane"
)

func TestNoClaimCoversARefusalUnlessTillsRetry(t *testing.T) {
	const maxBytes = 64 << 10
	for name, followRefusals := range map[string]func(*fixture, Gateway){
		"no event": func(*fixture, Gateway) {},
		"accepted line": func(f *fixture, gateway Gateway) {
			f.deliverTo(gateway)
			f.requireSuccess(f.appendLines("accepted"))
		},
		"close": func(f *fixture, _ Gateway) {
			f.requireSuccess(f.Close())
			f.openFiles(f.disk.CopyFiles())
		},
		"power loss": func(f *fixture, _ Gateway) { f.openFiles(f.disk.CopyAfterPowerLoss(nil)) },
	} {
		for _, tillsRetry := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				gateway := &editedGateway{edit: func(reply *lane.Reply) {
					reply.Time, reply.Clock, reply.TillsRetry = time.Now(), lane.SystemClock, tillsRetry
				}}
				f := &fixture{t: t, now: time.Now(), maxBytes: maxBytes}
				advanceClock := func() time.Time {
					time.Sleep(time.Hour)
					f.now = time.Now()
					return f.now
				}
				f.openFiles(nil)
				f.deliverTo(gateway)
				before, refusalTimes := advanceClock(), []time.Time{}
				for len(refusalTimes) < 200 {
					now := advanceClock()
					if err := f.appendLines(strings.Repeat("x", 10_000)); errors.Is(err, ErrFull) {
						f.RecordRefusal()
						refusalTimes = append(refusalTimes, now)
					}
				}
				advanceClock()
				followRefusals(f, gateway)
				after := advanceClock()
				advanceClock()
				f.deliverTo(gateway)
				for _, refusalTime := range refusalTimes {
					if gateway.cursor.Covers(refusalTime, refusalTime.Add(time.Second)) != tillsRetry {
						t.Fatalf("%s, tillsRetry=%t: cursor %+v, refusal at %s", name, tillsRetry, gateway.cursor, refusalTime)
					}
				}
				if !gateway.cursor.Covers(before, before.Add(time.Minute)) ||
					!gateway.cursor.Covers(after, after.Add(time.Minute)) {
					t.Errorf("%s: the cursor %+v lacks time without a refusal", name, gateway.cursor)
				}
			})
		}
	}
}
