package replica

import (
	"testing"

	"github.com/storesum/storesum/internal/aggregator/share"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

func TestHourOfEveryCategoryIsLive(t *testing.T) {
	const hourBytesPerCategory = 12
	session := &Session{store: &store{summary: &wire.Summary{ReleasedThrough: 3600}}}
	push := &wire.GatewayMessage{
		Body: &wire.GatewayMessage_Push{Push: &wire.Delta{Summary: &wire.Summary{ReleasedThrough: 2 * 3600}}},
	}
	for _, categoryCount := range []int{500, 2000, 5000, chain.MaxProducts} {
		n := &Node{catalog: &chain.Catalog{Products: make([]chain.Product, categoryCount)}}
		// A push of the latest hour can also carry a day of corrections.
		for hourCount, expected := range map[int]share.Class{1: share.Live, 24: share.Backlog} {
			size := hourCount * categoryCount * hourBytesPerCategory
			if n.classifyPush(&request{session: session, message: push, size: size}) != expected {
				t.Errorf("%d hours of %d categories are not of class %d", hourCount, categoryCount, expected)
			}
		}
	}
}
