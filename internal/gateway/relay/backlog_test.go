package relay

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
)

// slowLink carries 1 MB a second to a machine.
type slowLink struct{ *machine }

func (l slowLink) Call(ctx context.Context, method, path string, request, response any) error {
	time.Sleep(time.Duration(len(request.([]byte))) * time.Microsecond)
	return l.machine.Call(ctx, method, path, request, response)
}

func TestNewSaleHasTwoCopiesDuringARefill(t *testing.T) {
	if knownbug.ExpectFailure(t, "the sale has 1 copy") {
		return
	}
	runPair(t, false, func(t *testing.T, a, b *machine) {
		a.config.Peer = slowLink{b}
		a.startRelay(a.killRelay())
		b.killRelay()
		if err := a.relay.Load().SaveLines(slices.Repeat([][]byte{[]byte(strings.Repeat("x", 1000))}, 10_000)); err != nil {
			t.Fatal(err)
		}
		b.startRelay(nil)
		time.Sleep(5 * time.Second)
		if copyCount := a.saveSale(); copyCount != 2 {
			t.Errorf("the sale has %d copy 5 s after the peer's start, expected 2", copyCount)
		}
	})
}
