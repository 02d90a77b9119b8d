package mirror

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/gateway"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/vfs"
	"github.com/storesum/storesum/internal/vfs/memfs"
)

const batchCount, batchSaleCount, saleCents = 12, 15, 100

var startTime = time.Date(2027, 1, 4, 8, 0, 0, 0, time.UTC)

func openGateway(directory vfs.Directory) (*gateway.Gateway, error) {
	catalog := requireValue(chainfile.Compile(&chainfile.File{
		Regions: []chain.Named{{ID: "north"}}, Stores: []chainfile.FileStore{{ID: "S1", Region: "north", TimeZone: "UTC"}},
		Departments: []chain.Named{{ID: "dairy"}}, Categories: []chainfile.FileCategory{{ID: "milk", Department: "dairy"}},
		Aggregators: []chainfile.FileAggregator{{ID: "a", SyncAddress: "127.0.0.1:7400", HTTPAddress: "127.0.0.1:7500"}},
	}, nil))
	catalog.ChainID = "test"
	return gateway.Open(gateway.Config{
		Directory: directory, Catalog: catalog.ForStore(0), ManualTime: startTime, Logger: slog.New(slog.DiscardHandler),
	})
}

// ingestBatch advances the clock by some hours, so that the batches cause releases, checkpoints and closes of days.
func ingestBatch(g *gateway.Gateway, index int) error {
	now := startTime.Add(time.Duration(index) * 5 * time.Hour)
	var body []byte
	for sale := range batchSaleCount {
		body = fmt.Appendf(body, `{"id":"%d-%d","type":"sale","time":%q,"shopper":"p%d",`+
			`"lines":[{"category":"milk","units":1,"amount_cents":%d}]}`+"\n",
			index, sale, now.Format(time.RFC3339), sale, saleCents)
	}
	_, clockError := g.SetManualClock(now)
	_, err := g.Ingest(requireValue(pos.ParseBatch(body)), false)
	return errors.Join(clockError, err)
}

func TestGatewayOpensACutAtEveryMirroredOperation(t *testing.T) {
	type image struct {
		files               map[string][]byte
		confirmedBatchCount int64
	}
	source, standbyDisk, random := NewSource(memfs.New(nil)), memfs.New(nil), rand.New(rand.NewPCG(1, 0))
	active := requireValue(openGateway(source))
	defer active.Close()
	requireNoError(t, ingestBatch(active, 0))
	stream := startInstalledStream(t, source, connectTarget(standbyDisk))
	var images []image
	var confirmedBatchCount atomic.Int64
	confirmedBatchCount.Store(1)
	standbyDisk.SetWriteHook(func() error {
		count := confirmedBatchCount.Load()
		images = append(images, image{standbyDisk.CopyFiles(), count}, image{standbyDisk.CopyAfterPowerLoss(random), count})
		return nil
	})
	for index := 1; index < batchCount; index++ {
		requireNoError(t, errors.Join(ingestBatch(active, index), stream.Flush()))
		confirmedBatchCount.Add(1)
	}
	standbyDisk.SetWriteHook(nil)
	if len(images) < 10*batchCount {
		t.Fatalf("the standby has %d images, expected one for each write", len(images))
	}
	for index, cut := range append(images, image{standbyDisk.CopyAfterPowerLoss(nil), batchCount}) {
		successor, err := openGateway(memfs.New(cut.files))
		requireNoError(t, err)
		cents := requireValue(successor.GetTotals()).Recorded.SalesCents
		minCents := cut.confirmedBatchCount * batchSaleCount * saleCents
		if cents != minCents && cents != minCents+batchSaleCount*saleCents {
			t.Errorf("image %d has %d cents, expected %d or one batch more", index, cents, minCents)
		}
		requireNoError(t, successor.Close())
	}
}
