package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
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
	member   *standby.Member
	// link is that of the last active period, or nil.
	link atomic.Pointer[uplink.Client]
}

// startGateway opens the data directory, and starts to release and sync. To the engine, a takeover is a restart.
func (p *gatewayProcess) startGateway(ctx context.Context, manualTime time.Time) (*standby.Service, error) {
	content, err := catalogfile.LoadForGateway(p.options.dataDirectory, p.bundle.Content)
	if err != nil {
		return nil, err
	}
	p.config.Catalog, p.config.ManualTime = content.Catalog, manualTime
	if p.options.peerURL != "" { // A peer that does not answer may have been active at any time.
		p.config.PeerActiveUntil = cmp.Or(p.member.GetPeerState().ActiveUntil, time.UnixMilli(math.MaxInt64))
	}
	node, err := gateway.Open(p.config)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", p.options.dataDirectory, err)
	}
	p.config.Rebuild = false
	link := p.buildUplink(node, content)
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
		Handler: p.buildHandler(node, link),
		ReadState: func() standby.State {
			peer := p.member.GetPeerState()
			if node.EndSignOffs(time.Time{}, peer.EarlierActiveUntil) == nil { // CheckReady reports a failed write.
				_ = node.EndSignOffs(peer.ActiveSince, peer.ActiveUntil)
			}
			epoch, err := node.GetEpoch()
			isFailing := err != nil || node.CheckReady() != nil
			return standby.State{
				Epoch: epoch, IsFenced: link.GetStatus().IsFenced, IsFailing: isFailing, Time: node.GetStatus().Time,
			}
		},
		ShareFailedDays: node.ShareFailedDays,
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

func (p *gatewayProcess) buildUplink(node *gateway.Gateway, content catalogfile.Content) *uplink.Client {
	return uplink.New(uplink.Config{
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
			p.bundle.SetRevokedSerials(next.Catalog.RevokedSerials)
			p.renewer.SetCatalog(next.Catalog)
			return node.SetCatalog(next.Catalog)
		},
	})
}

func (p *gatewayProcess) buildHandler(node *gateway.Gateway, link *uplink.Client) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(node)
	return server.NewHandler(server.Config{
		Gateway: node, POSToken: p.bundle.POSToken, AdminToken: p.bundle.AdminToken,
		LocalSuffix: p.bundle.LocalSuffix, LocalTokenDirectory: p.options.dataDirectory,
		Metrics: prometheus.Gatherers{p.metrics, registry}, Reconnect: link.Reconnect,
		GetState: p.member.GetState,
		GetSyncStatus: func() server.SyncStatus {
			status := link.GetStatus()
			return server.SyncStatus{IsConnected: status.IsConnected, IsFenced: status.IsFenced, LastError: status.LastError}
		},
	})
}
