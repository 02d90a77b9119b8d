package links

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/crdt/crdttest"
	"github.com/storesum/storesum/internal/gateway/uplink"
)

// markingSource sends mark, and keeps the one that it gets back.
type markingSource struct {
	*crdttest.Source
	mark     []byte
	received atomic.Value
}

func (s *markingSource) GetLogMark() []byte { return s.mark }

func (s *markingSource) CheckLogMark(mark []byte) error {
	s.received.CompareAndSwap(nil, string(mark))
	return nil
}

func TestAggregatorReturnsTheLogMarkToTheNextProcess(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const mark = "0123456789abcdef"
		f.startAggregators(nil)
		source := &crdttest.Source{}
		releaseSale(source, 100)
		_, stop := f.startGateway(uplink.Config{
			Source: &markingSource{Source: source, mark: []byte(mark)}, Dial: f.dialDirectly,
		})
		time.Sleep(time.Minute)
		stop()
		next := &markingSource{Source: source.Clone()}
		f.startGateway(uplink.Config{Source: next, Dial: f.dialDirectly})
		f.waitUntil("the hello has a response", func() bool { return next.received.Load() != nil })
		if received := next.received.Load(); received != mark {
			f.Errorf("the mark is %q, expected %q", received, mark)
		}
	})
}
