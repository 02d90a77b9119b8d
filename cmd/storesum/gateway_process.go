package main

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/gateway"
	"github.com/storesum/storesum/internal/gateway/enrolment"
	"github.com/storesum/storesum/internal/gateway/footprint"
	"github.com/storesum/storesum/internal/gateway/server"
	"github.com/storesum/storesum/internal/gateway/standby"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/wire"
)

// gatewayProcess holds what outlives a change of the gateway's role.
type gatewayProcess struct {
	options gatewayOptions
	config  gateway.Config
	bundle  *bundle.Bundle
	renewer *enrolment.Renewer
	// getTuner starts the tuner, whose settings would slow the first recovery.
	getTuner func() *footprint.GCTuner
	metrics  *prometheus.Registry
	getState func() standby.State
	// link is that of the last active period, or nil.
	link atomic.Pointer[uplink.Client]
}

// startGateway opens the data directory, and starts to release and sync. guard is nil without --peer.
func (p *gatewayProcess) startGateway(
	ctx context.Context, guard *standby.Guard, manualTime time.Time,
) (*standby.Service, error) {
	content, err := p.loadCatalog()
	if err != nil {
		return nil, err
	}
	catalogs := &catalogMirror{guard: guard}
	_ = catalogs.saveCatalog(&content) // A gateway must start on a full disk. ReadHealth repeats the write.
	p.bundle.SetRevokedSerials(content.Catalog.RevokedSerials)
	config := p.config
	config.Catalog, config.ManualTime = content.Catalog, manualTime
	if guard != nil {
		config.Directory, config.Standby = guard.GetDirectory(), guard
	}
	node, err := gateway.Open(config)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", p.options.dataDirectory, err)
	}
	p.config.Rebuild = false
	link := p.buildUplink(node, catalogs, content)
	p.link.Store(link)
	tuner := p.getTuner()
	node.OnVersion(func() {
		link.Notify()
		tuner.ScheduleTrim()
	})
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	tasks.Go(func() { _ = link.Run(ctx) }) // It returns only nil.
	tasks.Go(func() { node.RunSchedule(ctx) })
	return &standby.Service{
		Handler: p.buildHandler(node, guard, link),
		ReadHealth: func() standby.Health {
			epoch, err := node.GetEpoch()
			status := link.GetStatus()
			isFailing := cmp.Or(err, catalogs.saveCatalog(nil), node.CheckReady()) != nil
			health := standby.Health{Epoch: epoch, IsFenced: status.IsFenced, IsFailing: isFailing}
			if !status.IsConnected {
				health.SyncError = cmp.Or(status.LastError, "not connected yet")
			}
			if config.Clock == nil {
				health.Time = node.GetStatus().Time
			}
			return health
		},
		OnChange: func() {
			link.Notify()
			link.SendHeartbeat() // It reports the number of copies.
		},
		Stop: func() error {
			cancel()
			tasks.Wait()
			return node.Close()
		},
	}, nil
}

func (p *gatewayProcess) sendHeartbeat() {
	if link := p.link.Load(); link != nil {
		link.SendHeartbeat()
	}
}

func (p *gatewayProcess) buildUplink(
	node *gateway.Gateway, catalogs *catalogMirror, content catalogfile.Content,
) *uplink.Client {
	config := uplink.Config{
		Source: node, Bundle: p.bundle, Catalog: content.Catalog, Snapshot: content.Snapshot,
		AddressOverrides: p.options.aggregatorAddresses, Logger: p.config.Logger,
		OnRevoked: p.renewer.HandleRevocation, OnHelloResponse: node.ObserveHelloResponse,
		IsClockDisputed: node.IsClockDisputed,
		GetInfo: func() *wire.GatewayInfo {
			info := p.renewer.GetInfo()
			if status := node.GetStatus(); len(status.Lanes) > 0 {
				info.CopyCount = uint32(status.CopyCount)
			}
			return info
		},
		OnCentralTime: func(now time.Time) {
			node.ObserveCentralTime(now)
			p.renewer.ObserveCentralTime(now)
		},
		// A failed write is logged, and the aggregators keep listing the gap themselves.
		OnConflict:  func(conflict *wire.Conflict) { _ = node.ReportSecondGateway(conflict) },
		OnClearGaps: func(days *wire.DayRange) { _ = node.ClearListedGaps(days) },
		OnCatalog: func(current, next catalogfile.Content) error {
			if err := current.SaveGatewaySuccessor(p.options.dataDirectory, next); err != nil {
				return err
			}
			if err := catalogs.saveCatalog(&next); err != nil {
				return err
			}
			p.bundle.SetRevokedSerials(next.Catalog.RevokedSerials)
			p.renewer.SetCatalog(next.Catalog)
			return node.SetCatalog(next.Catalog)
		},
	}
	if catalogs.guard != nil {
		config.Pair = catalogs.guard
	}
	return uplink.New(config)
}

func (p *gatewayProcess) buildHandler(node *gateway.Gateway, guard *standby.Guard, link *uplink.Client) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(node)
	config := server.Config{
		Gateway: node, POSToken: p.bundle.POSToken, AdminToken: p.bundle.AdminToken,
		LocalSuffix: p.bundle.LocalSuffix, LocalTokenDirectory: p.options.dataDirectory,
		Metrics: prometheus.Gatherers{p.metrics, registry}, Reconnect: link.Reconnect,
		GetState: func() standby.State { return p.getState() },
		GetSyncStatus: func() server.SyncStatus {
			status := link.GetStatus()
			return server.SyncStatus{IsConnected: status.IsConnected, IsFenced: status.IsFenced, LastError: status.LastError}
		},
	}
	if guard != nil {
		config.Guard = guard
	}
	return server.NewHandler(config)
}
