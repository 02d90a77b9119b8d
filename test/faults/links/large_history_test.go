package links

import (
	"flag"
	"log/slog"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt/crdttest"
	"github.com/storesum/storesum/internal/gateway"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/vfs/memfs"
)

var historyDays = flag.Int("history-days", 3, "days of TestHistoryReachesEmptyAggregators; 1,700 exceed one message")

func TestHistoryReachesEmptyAggregators(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startAggregators(nil)
		history := &crdttest.Source{}
		f.Logf("the history has %d MiB", releaseDenseDays(history, *historyDays)>>20)
		source, err := gateway.Open(gateway.Config{
			Directory: memfs.New(nil), Catalog: f.loadBundle("stores/S1").Catalog, Logger: slog.New(slog.DiscardHandler),
			ManualTime: (firstDay + cell.Day(*historyDays)).Time(),
		})
		f.requireNoError(err)
		f.requireNoError(source.Rebase(0, history.GetState().ReadDelta(0, source.GetManifest())))
		f.startGateway(uplink.Config{Source: source, Dial: f.dialDirectly})
		for start := time.Now(); source.GetAckedVersion() != source.GetSummary().Version; time.Sleep(time.Second) {
			if time.Since(start) > 20*time.Second {
				f.Fatalf("version %d is not acked", source.GetSummary().Version)
			}
		}
		if !proto.Equal(source.GetManifest(), history.GetManifest()) {
			f.Error("the gateway's days have changed")
		}
	})
}
