package store

import (
	"context"
	"log/slog"
	"net/http"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/gateway"
	"github.com/storesum/storesum/internal/gateway/server"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/vfs/memfs"
	"github.com/storesum/storesum/internal/vfs/mirror"
	. "github.com/storesum/storesum/test/store/storetest"
)

const posToken, adminToken = "pos", "admin"

var discardLogger = slog.New(slog.DiscardHandler)

// pair is the active gateway and the standby's copy of its directory.
type pair struct {
	disk, standbyDisk *memfs.Directory
	source            *mirror.Source
	stream            *mirror.Stream
	receiver          *mirror.Receiver
	gateway           *gateway.Gateway
	handler           http.Handler
	protocol          *uplink.Protocol
	startCount        uint64
}

// startGateway opens a gateway on files, and copies its directory over standbyFiles.
func (p *pair) startGateway(files, standbyFiles map[string][]byte, catalog *chain.Catalog, now time.Duration) {
	p.stopMirror()
	p.disk, p.standbyDisk = memfs.New(files), memfs.New(standbyFiles)
	RequireNoError(mirror.Recover(p.disk))
	p.source = mirror.NewSource(p.disk)
	p.gateway = RequireValue(gateway.Open(gateway.Config{
		Directory: p.source, Catalog: catalog, ManualTime: StartTime.Add(now), VerdictSecret: []byte(adminToken),
		Logger: discardLogger,
	}))
	p.handler = server.NewHandler(server.Config{
		Gateway: p.gateway, POSToken: posToken, AdminToken: adminToken, Metrics: prometheus.NewRegistry(),
		GetSyncStatus: func() server.SyncStatus { return server.SyncStatus{} },
	})
	p.startCount++
	p.protocol = uplink.NewProtocol(0, p.gateway, p.startCount)
	RequireNoError(p.flushMirror())
}

// flushMirror precedes each reply and push. It replaces a stream that has ended by a full copy.
func (p *pair) flushMirror() error {
	if p.stream != nil && p.stream.Flush() == nil {
		return nil
	}
	p.stopMirror()
	receiver, err := mirror.NewReceiver(p.standbyDisk, p.startCount)
	if err != nil {
		return err
	}
	p.receiver = receiver
	p.stream = p.source.StartStream(context.Background(), mirror.Target{
		StreamID: p.startCount, Timeout: time.Second,
		Send: func(_ context.Context, batch []byte) error { return receiver.Apply(batch) },
	})
	if err := p.stream.Copy(); err != nil {
		return err
	}
	return p.stream.Install()
}

func (p *pair) stopMirror() {
	if p.stream != nil {
		p.stream.Close()
		_ = p.receiver.Close() // The next receiver, or a takeover, repeats its recovery.
		p.stream = nil
	}
}

// stopMachines returns the files of both machines, once the standby has every change that the active one has made.
// Within a sync, a power loss would leave the two in different states, each of which a restart can find.
func (p *pair) stopMachines(isPowerLoss bool) (files, standbyFiles map[string][]byte) {
	synctest.Wait()
	defer p.stopMirror()
	if isPowerLoss {
		return p.disk.CopyAfterPowerLoss(nil), p.standbyDisk.CopyAfterPowerLoss(nil)
	}
	return p.disk.CopyFiles(), p.standbyDisk.CopyFiles()
}
