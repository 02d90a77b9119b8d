package links

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/crdt/crdttest"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/transport"
	"github.com/storesum/storesum/internal/wire"
)

// largeSummarySource adds caveats to the summary of each delta, until it has summaryBytes.
type largeSummarySource struct {
	*crdttest.Source
	summaryBytes int
}

func (s largeSummarySource) ReadDelta(fromVersion uint64, manifest *wire.Manifest) (*wire.Delta, error) {
	delta, err := s.Source.ReadDelta(fromVersion, manifest)
	for day := int32(firstDay); err == nil && proto.Size(delta.Summary) < s.summaryBytes; day -= 2 {
		caveat := &wire.Caveat{First: day, Last: day, Kind: wire.Caveat_NEGATIVE_HOUR}
		delta.Summary.Caveats = append(delta.Summary.Caveats, caveat)
	}
	return delta, err
}

// A connection carries one fragment, but not an empty push with a large summary and then a fragment.
func TestUploadStartsAfterARewindThatFillsTheConnection(t *testing.T) {
	for _, summaryBytes := range []int{transport.FragmentBytes - 300, 2*transport.FragmentBytes - 300} {
		t.Run(fmt.Sprint("summaryBytes=", summaryBytes), func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				f.startAggregators(nil)
				source, storeLink := &crdttest.Source{}, f.newLink()
				storeLink.reset(storeProfiles[0].Shape, false)
				fragmentCount := int64((releaseDenseDays(source, 1)+summaryBytes)/transport.FragmentBytes + 1)
				var connectionCount atomic.Int64
				dial := func(ctx context.Context, address string) (net.Conn, error) {
					limitBytes := 2 * transport.FragmentBytes
					if connectionCount.Add(1) == 1 { // It carries the claim, and loses the upload's first fragment.
						limitBytes = transport.FragmentBytes
					}
					connection, err := storeLink.dial(ctx, address)
					return &limitedConnection{connection, limitBytes}, err
				}
				f.startGateway(uplink.Config{Source: largeSummarySource{source, summaryBytes}, Dial: dial})
				f.waitForAck(source)
				if count := connectionCount.Load(); count > fragmentCount+6 {
					f.Errorf("%d fragments took %d connections, expected at most 6 more", fragmentCount, count)
				}
			})
		})
	}
}
