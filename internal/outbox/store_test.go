package outbox

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/storesum/storesum/internal/lane"
	"github.com/storesum/storesum/internal/vfs"
	"github.com/storesum/storesum/internal/vfs/memfs"
)

// editedGateway is a fakeGateway whose replies pass through edit.
type editedGateway struct {
	fakeGateway
	edit func(reply *lane.Reply)
}

func (g *editedGateway) Call(ctx context.Context, method, path string, request, response any) error {
	err := g.fakeGateway.Call(ctx, method, path, request, response)
	g.edit(&response.(*Report).Reply)
	return err
}

func newStoreGateway(chainID, storeID string) *editedGateway {
	return &editedGateway{edit: func(reply *lane.Reply) { reply.ChainID, reply.StoreID = chainID, storeID }}
}

func TestOutboxDeliversOnlyToItsFirstStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, own := newFixture(t, 0), newStoreGateway("c1", "S1")
		f.requireSuccess(f.appendLines("a"))
		f.deliverTo(own)
		f.requireSuccess(f.appendLines("b"))
		for _, other := range []*editedGateway{newStoreGateway("c1", "S2"), newStoreGateway("c2", "S1")} {
			f.openFiles(f.disk.CopyAfterPowerLoss(nil))
			if err := flushOnce(f.Outbox, other); !errors.Is(err, ErrOtherStore) || other.cursor.Outbox != "" {
				t.Errorf("Flush returned %v, and the other store has %v", err, other.lines)
			}
		}
		f.deliverTo(own)
		if !slices.Equal(own.lines, []string{"a", "b"}) {
			t.Errorf("the first store has %v", own.lines)
		}
	})
}

// No gateway has a cursor that shows the rollback.
func TestRestoredDirectoryDoesNotClaimTheLostTime(t *testing.T) {
	for _, creationTime := range []int64{1, 2} {
		synctest.Test(t, func(t *testing.T) {
			open := func(files map[string][]byte, creationTime int64) *fixture {
				f := &fixture{t: t, disk: memfs.New(files)}
				f.disk.SetCreationTime(creationTime)
				var err error
				f.Outbox, err = Open(Config{Directory: f.disk, Key: testKey})
				f.requireSuccess(err)
				return f
			}
			backup, start, gateway := open(nil, 1).disk.CopyFiles(), time.Now(), &fakeGateway{}
			time.Sleep(time.Hour)
			open(open(backup, creationTime).disk.CopyAfterPowerLoss(nil), creationTime).deliverTo(gateway)
			if gateway.cursor.Covers(start, start.Add(time.Minute)) != (creationTime == 1) {
				t.Errorf("creation time %d: the cursor is %+v", creationTime, gateway.cursor)
			}
		})
	}
}

func TestCursorOfAnEarlierOutboxDiscardsNoCoverage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := &editedGateway{}
		gateway.edit = func(reply *lane.Reply) {
			reply.LastClaimTime = gateway.cursor.BuildReply(lane.Header{}).LastClaimTime
		}
		newFixture(t, 0).deliverTo(gateway)
		time.Sleep(48 * time.Hour)
		start := time.Now()
		f := &fixture{t: t, now: start}
		f.openFiles(nil)
		time.Sleep(48 * time.Hour)
		f.now = time.Now()
		f.deliverTo(gateway)
		if !gateway.cursor.Covers(start, f.now) {
			t.Errorf("the cursor is %+v, expected to cover %s", gateway.cursor, start)
		}
	})
}

func TestLaterTillsRetryCoversNoEarlierDowntime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, tillsRetry := &fixture{t: t, now: time.Now()}, false
		f.openFiles(nil)
		gateway := &editedGateway{edit: func(reply *lane.Reply) { reply.TillsRetry = tillsRetry }}
		runDowntime := func() (start time.Time) {
			f.deliverTo(gateway)
			time.Sleep(time.Hour)
			start = time.Now()
			time.Sleep(time.Hour)
			f.now = time.Now()
			f.UpdateCoverage(func(c Coverage) Coverage { return c.AddDowntimes(AppendSpan(nil, start, f.now)) })
			f.requireSuccess(f.Commit())
			f.openFiles(f.disk.CopyFiles())
			return start
		}
		first := runDowntime()
		tillsRetry = true
		second := runDowntime()
		f.deliverTo(gateway)
		if gateway.cursor.Covers(first, first.Add(time.Minute)) || !gateway.cursor.Covers(second, second.Add(time.Minute)) {
			t.Errorf("the cursor is %+v, expected to lack %s and to cover %s", gateway.cursor, first, second)
		}
	})
}

func TestOpenUpgradesTheFirstHeaderFormat(t *testing.T) {
	f := newFixture(t, 0)
	f.requireSuccess(f.appendLines("a"))
	files := f.disk.CopyFiles()
	files[headerName] = firstHeaderFormat.Encode(f.cipher.Seal(nil, nil, nil, nil))
	f.openFiles(files)
	f.requireLines("a")
	_, err := vfs.ReadChecksummed(f.disk, headerName, headerFormat)
	f.requireSuccess(err)
}

func TestNewOutboxWithAWrongClockCoversTheTimeSinceItsCreation(t *testing.T) {
	for _, offset := range []time.Duration{-8 * time.Hour, 8 * time.Hour, 365 * 24 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			gateway := &editedGateway{edit: func(reply *lane.Reply) { reply.Time, reply.Clock = time.Now(), lane.SystemClock }}
			start := time.Now()
			f := &fixture{t: t, now: start.Add(offset)}
			f.openFiles(nil)
			time.Sleep(time.Hour)
			f.deliverTo(gateway)
			if !gateway.cursor.Covers(start, time.Now()) || gateway.cursor.Covers(start.Add(-time.Second), start) {
				t.Errorf("offset %s: the cursor is %+v, expected to start at %s", offset, gateway.cursor, start)
			}
		})
	}
}

func TestCoverageThatStartsInTheFutureIsLowered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := &editedGateway{edit: func(reply *lane.Reply) { reply.Time, reply.Clock = time.Now(), lane.SystemClock }}
		start := time.Now()
		f := &fixture{t: t, now: start.AddDate(1, 0, 0)}
		f.openFiles(nil)
		f.now = start
		for range 2 {
			f.openFiles(f.disk.CopyFiles())
			f.deliverTo(gateway)
			time.Sleep(time.Hour)
		}
		if !gateway.cursor.Covers(start, start.Add(time.Hour)) {
			t.Errorf("the cursor is %+v, expected to start at %s", gateway.cursor, start)
		}
	})
}

func TestGatewayOfProtocol1GetsNoLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, gateway := newFixture(t, 0), &editedGateway{edit: func(reply *lane.Reply) { reply.Version = 0 }}
		f.requireSuccess(f.appendLines("a"))
		err := flushOnce(f.Outbox, gateway)
		if err == nil || !strings.Contains(err.Error(), "upgrade it to 0.6.0") || gateway.lines != nil {
			t.Errorf("Flush returned %v, and the gateway has %q; expected a refusal and no line", err, gateway.lines)
		}
	})
}
