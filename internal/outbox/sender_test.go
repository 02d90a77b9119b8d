package outbox

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/storesum/storesum/internal/lane"
	"github.com/storesum/storesum/internal/vfs/memfs"
)

// fakeGateway has a real lane.Cursor. With random, it drops a third of the requests and of the replies.
type fakeGateway struct {
	mutex         sync.Mutex
	cursor        lane.Cursor
	lines         []string
	random        *rand.Rand
	chainRevision uint64
}

func (g *fakeGateway) Call(_ context.Context, _, path string, request, response any) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	target, _ := url.Parse(path)
	header, err := lane.ParseHeader(target.Query())
	if err != nil || g.random != nil && g.random.IntN(3) == 0 {
		return errors.Join(err, errors.New("the request is dropped"))
	}
	if g.cursor.Accepts(header) {
		lines := strings.Fields(string(request.([]byte)))
		g.cursor, g.lines = g.cursor.Advance(header, len(lines), time.Now()), append(g.lines, lines...)
	} else if !header.IsHandshake() {
		return errors.New("the cursor differs")
	}
	if g.random != nil && g.random.IntN(3) == 0 {
		return errors.New("the reply is dropped")
	}
	response.(*Report).Reply = lane.Reply{Version: lane.Version, Lane: g.cursor.Position, ChainRevision: g.chainRevision}
	return nil
}

// runSender opens files, calls use while a Sender delivers to gateway, and returns the files after a flush.
func runSender(
	t *testing.T, files map[string][]byte, gateway *fakeGateway, use func(*fixture, *Sender),
) map[string][]byte {
	f := &fixture{t: t, disk: memfs.New(files)}
	var err error
	f.Outbox, err = Open(Config{Directory: f.disk, Key: testKey})
	f.requireSuccess(err)
	sender := NewSender(f.Outbox, SenderConfig{Lane: "1", Gateways: []Gateway{gateway}})
	ctx, cancel := context.WithTimeout(t.Context(), 24*time.Hour)
	result := make(chan error)
	go func() { result <- sender.Run(ctx) }()
	use(f, sender)
	err = sender.Flush(ctx)
	cancel()
	f.requireSuccess(errors.Join(err, <-result))
	return f.disk.CopyAfterPowerLoss(nil)
}

func TestEachLineArrivesOnceAndInOrderAcrossFaults(t *testing.T) {
	for seed := range *seedCount {
		synctest.Test(t, func(t *testing.T) {
			random, gateway := rand.New(rand.NewPCG(seed, 0)), &fakeGateway{random: rand.New(rand.NewPCG(seed, 1))}
			var files map[string][]byte
			var expected, snapshotLines []string
			var snapshotCursor lane.Cursor
			start := time.Now()
			for range 8 {
				if random.IntN(2) == 0 {
					snapshotCursor, snapshotLines = gateway.cursor, slices.Clip(gateway.lines)
				} else {
					gateway.cursor, gateway.lines = snapshotCursor, snapshotLines
				}
				var end time.Time
				files = runSender(t, files, gateway, func(f *fixture, _ *Sender) {
					for range 10 {
						expected = append(expected, fmt.Sprint(len(expected)))
						f.requireSuccess(f.appendLines(expected[len(expected)-1]))
						time.Sleep(time.Duration(random.IntN(20)) * time.Millisecond)
					}
					end = time.Now()
				})
				if !slices.Equal(gateway.lines, expected) || !gateway.cursor.Covers(start, end) {
					t.Fatalf("seed %d: the gateway has %v with cursor %+v", seed, gateway.lines, gateway.cursor)
				}
			}
		})
	}
}

func TestRolledBackOutboxDoesNotClaimTheLostTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, start := &fakeGateway{}, time.Now()
		appendLine := func(line string) func(*fixture, *Sender) {
			return func(f *fixture, _ *Sender) { f.requireSuccess(f.appendLines(line)) }
		}
		snapshot := runSender(t, nil, gateway, appendLine("a"))
		runSender(t, snapshot, gateway, appendLine("b"))
		time.Sleep(time.Hour)
		runSender(t, snapshot, gateway, appendLine("c"))
		if !slices.Equal(gateway.lines, []string{"a", "b", "a", "c"}) || gateway.cursor.Covers(start, time.Now()) {
			t.Errorf("the gateway has %v with cursor %+v", gateway.lines, gateway.cursor)
		}
	})
}

func TestSignOffLastsUntilTheNextLine(t *testing.T) {
	for _, hasLateSale := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			gateway, morning := &fakeGateway{}, time.Now().Add(10*time.Hour)
			runSender(t, nil, gateway, func(f *fixture, sender *Sender) {
				f.requireSuccess(f.appendLines("a"))
				sender.SetSignOff(morning)
				time.Sleep(time.Minute)
				if hasLateSale {
					f.requireSuccess(f.appendLines("b"))
				}
			})
			if gateway.cursor.Covers(time.Now(), morning) == hasLateSale {
				t.Errorf("late sale: %t; the cursor is %+v", hasLateSale, gateway.cursor)
			}
		})
	}
}

func TestGatewayWithAnEarlierCatalogGetsNoLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := runSender(t, nil, &fakeGateway{chainRevision: 2}, func(f *fixture, _ *Sender) {
			f.requireSuccess(f.appendLines("a"))
		})
		standby := &fakeGateway{chainRevision: 1}
		runSender(t, files, standby, func(*fixture, *Sender) {
			time.Sleep(time.Minute)
			standby.mutex.Lock()
			defer standby.mutex.Unlock()
			if len(standby.lines) > 0 {
				t.Errorf("the gateway recorded %v under revision 1", standby.lines)
			}
			standby.chainRevision = 2
		})
		if len(standby.lines) != 1 {
			t.Errorf("the gateway has %v under revision 2, expected one line", standby.lines)
		}
	})
}
