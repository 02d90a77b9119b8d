package relay

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"
)

// slowLink carries 1 MB a second to a machine.
type slowLink struct{ *machine }

func (l slowLink) Call(ctx context.Context, method, path string, request, response any) error {
	time.Sleep(time.Duration(len(request.([]byte))) * time.Microsecond)
	return l.machine.Call(ctx, method, path, request, response)
}

// startRefill returns a sale that a has confirmed while the empty b still lacks half of a's outbox.
func startRefill(t *testing.T, a, b *machine) sale {
	a.config.Peer = slowLink{b}
	a.startRelay(a.killRelay())
	b.killRelay()
	if err := a.relay.Load().SaveLines(slices.Repeat([][]byte{[]byte(strings.Repeat("x", 1000))}, 10_000)); err != nil {
		t.Fatal(err)
	}
	b.startRelay(nil)
	time.Sleep(5 * time.Second)
	if copyCount := a.saveSale(); copyCount != 2 || b.hasSale(a.sales[0]) {
		t.Fatalf("the sale has %d copies, expected 2 before the end of the refill", copyCount)
	}
	return a.sales[0]
}

func TestNewSaleHasTwoCopiesDuringARefill(t *testing.T) {
	runPair(t, false, func(t *testing.T, a, b *machine) {
		early := startRefill(t, a, b)
		time.Sleep(20 * time.Second)
		requireTwoCopies(t, a, b)
		relay := b.relay.Load()
		if count := relay.outbox.GetStatus().NextSequence; count != 10_001 || !b.hasSale(early) {
			t.Errorf("the refilled outbox has %d entries, expected each of 10001 once", count)
		}
		if held := relay.replicator.early; len(held.batches) != 0 || held.byteCount != 0 {
			t.Errorf("the relay still holds %d early copies of %d bytes", len(held.batches), held.byteCount)
		}
	})
}

func TestEarlyCopySurvivesTheLossOfItsOriginAndAPowerLoss(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		runPair(t, false, func(t *testing.T, a, b *machine) {
			early := startRefill(t, a, b)
			files := b.cutPower()
			a.cutPower()
			if isReplaced {
				a.startRelay(nil)
			}
			for range 2 {
				b.startRelay(files)
				time.Sleep(time.Second)
				if !b.hasSale(early) {
					t.Fatalf("replaced: %t; the survivor's outbox lacks a sale that had two copies", isReplaced)
				}
				files = b.cutPower()
			}
		})
	}
}
