package links

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/crdt/crdttest"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/wire"
)

// revisionSource has released through firstDay under a chain revision that the test sets.
type revisionSource struct {
	*crdttest.Source
	revision *atomic.Uint64
}

func (s revisionSource) ReadDelta(fromVersion uint64, manifest *wire.Manifest) (*wire.Delta, error) {
	delta, err := s.Source.ReadDelta(fromVersion, manifest)
	delta.Summary.ChainRevision, delta.Summary.ReleasedThrough = s.revision.Load(), firstDay.Time().Unix()
	return delta, err
}

func TestPushFromBeforeACalendarChangeWaitsForTheCatalog(t *testing.T) {
	runFixture(t, func(f *fixture) {
		catalog := f.buildRevision(2)
		rule := catalog.Stores[0].Calendar[0]
		rule.From, rule.StartHour = firstDay, 4
		catalog.Stores[0].Calendar = append(catalog.Stores[0].Calendar, rule)
		for index := range aggregatorCount {
			f.startOnCatalog(index, catalog, f.dialDirectly)
		}
		source := revisionSource{&crdttest.Source{}, &atomic.Uint64{}}
		source.revision.Store(1)
		releaseSale(source.Source, 500)
		f.startGateway(uplink.Config{Source: source, Dial: f.dialDirectly})
		time.Sleep(10 * time.Second)
		if version := source.GetAckedVersion(); version != 0 {
			f.Errorf("version %d of revision 1 was acked", version)
		}
		source.revision.Store(2)
		f.waitForAck(source.Source)
	})
}
