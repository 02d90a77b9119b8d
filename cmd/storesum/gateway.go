package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/gateway"
	"github.com/storesum/storesum/internal/gateway/enrolment"
	"github.com/storesum/storesum/internal/gateway/footprint"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/gateway/server"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/httpapi"
	"github.com/storesum/storesum/internal/pki"
	"github.com/storesum/storesum/internal/vfs"
	"github.com/storesum/storesum/internal/wire"
)

type gatewayOptions struct {
	bundleDirectory, dataDirectory string
	listenAddress, manualClock     string
	aggregatorAddresses            map[string]string
	shouldRebuild                  bool
}

func init() {
	var options gatewayOptions
	command := &cobra.Command{
		Use:   "gateway",
		Short: "Run a store's gateway: save till transactions and release private cells",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return runGateway(command.Context(), options) },
	}
	flags := command.Flags()
	flags.StringVar(&options.bundleDirectory, "bundle", "", "the store's bundle directory, from storesum enrol or init")
	flags.StringVar(&options.dataDirectory, "data-dir", "", "directory for the store's data; it may be empty or old")
	flags.StringVar(&options.listenAddress, "listen", "127.0.0.1:7600",
		"address for tills and the operator; TLS unless it is a loopback address")
	flags.StringToStringVar(&options.aggregatorAddresses, "aggregator-address", nil,
		"ID=ADDR overrides an aggregator's sync address (repeatable)")
	flags.StringVar(&options.manualClock, "manual-clock", "",
		"start a simulated clock at this RFC 3339 time; POST /v1/clock advances it")
	flags.BoolVar(&options.shouldRebuild, "rebuild", false,
		"discard a damaged checkpoint; recover from the log, the released cells and the aggregators")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("bundle"), command.MarkFlagRequired("data-dir")))
	rootCommand.AddCommand(command)
}

func runGateway(ctx context.Context, options gatewayOptions) (err error) {
	footprint.LimitRuntime()
	storeBundle, err := pki.Load(options.bundleDirectory)
	if err != nil {
		return err
	}
	if storeBundle.IsAggregator {
		return fmt.Errorf("--bundle %s is an aggregator's; a store's bundle is in the stores directory",
			options.bundleDirectory)
	}
	logger := slog.New(slog.NewTextHandler(os.Stderr, nil)).With("store", storeBundle.ID)
	config := gateway.Config{
		Clock: gateway.NewSystemClock(), Rebuild: options.shouldRebuild, Logger: logger,
		PreviousShopperKey: storeBundle.ShopperKey,
	}
	if options.manualClock != "" {
		config.Clock = nil
		config.ManualTime, err = pos.ParseTime(options.manualClock)
		if err != nil {
			return fmt.Errorf("--manual-clock: %w", err)
		}
	}
	directory, err := vfs.Lock(options.dataDirectory)
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := storeBundle.EnsureLocalSuffix(options.dataDirectory); err != nil {
		logger.Warn("cannot save the local "+pki.AdminTokenFile+" in both --bundle and --data-dir; "+
			"local programs need the one that was saved", "error", err)
	}
	content, err := catalogfile.LoadForGateway(options.dataDirectory, storeBundle.Content)
	if err != nil {
		return err
	}
	config.Directory, config.Catalog = directory, content.Catalog
	for id := range options.aggregatorAddresses {
		if config.Catalog.GetAggregator(id) == nil {
			logger.Warn("--aggregator-address names an aggregator that the chain does not have yet", "aggregator", id)
		}
	}
	node, err := gateway.Open(config)
	if err != nil {
		return fmt.Errorf("open %s: %w", options.dataDirectory, err)
	}
	defer func() { err = errors.Join(err, node.Close()) }()

	storeBundle.SetRevokedSerials(config.Catalog.RevokedSerials)
	renewer := enrolment.NewRenewer(storeBundle, config.Catalog, options.aggregatorAddresses, logger)
	link := uplink.New(uplink.Config{
		Source: node, Bundle: storeBundle, Catalog: content.Catalog, Snapshot: content.Snapshot,
		AddressOverrides: options.aggregatorAddresses, Logger: logger,
		GetInfo: renewer.GetInfo, OnRevoked: renewer.HandleRevocation, OnWelcome: node.ObserveWelcome,
		OnCentralTime: func(now time.Time) {
			node.ObserveCentralTime(now)
			renewer.ObserveCentralTime(now)
		},
		// A failed write is logged, and the aggregators keep listing the gap themselves.
		OnConflict:  func(conflict *wire.Conflict) { _ = node.ReportSecondGateway(conflict) },
		OnClearGaps: func(days *wire.DayRange) { _ = node.ClearListedGaps(days) },
		OnCatalog: func(current, next catalogfile.Content) error {
			if err := current.SaveGatewaySuccessor(options.dataDirectory, next); err != nil {
				return err
			}
			storeBundle.SetRevokedSerials(next.Catalog.RevokedSerials)
			renewer.SetCatalog(next.Catalog)
			return node.SetCatalog(next.Catalog)
		},
	})
	go renewer.Run(ctx, link.SendHeartbeat)
	return serveGateway(ctx, options, node, link, storeBundle, logger)
}

func serveGateway(
	ctx context.Context, options gatewayOptions, node *gateway.Gateway, link *uplink.Client, storeBundle *pki.Bundle,
	logger *slog.Logger,
) error {
	dataDirectory, err := filepath.Abs(options.dataDirectory)
	if err != nil {
		return err
	}
	listener, err := storeBundle.ListenHTTP(options.listenAddress)
	if err != nil {
		return err
	}
	registry := prometheus.NewRegistry()
	expiry := prometheus.GaugeOpts{
		Name: "storesum_certificate_expiry_timestamp_seconds", Help: "End of the validity of the node's certificate.",
	}
	registry.MustRegister(node, collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.NewGaugeFunc(expiry, func() float64 { return float64(storeBundle.GetCertificateExpiry().Unix()) }))
	handler := server.NewHandler(server.Config{
		Gateway: node, POSToken: storeBundle.POSToken, AdminToken: storeBundle.AdminToken,
		LocalSuffix: storeBundle.LocalSuffix, LocalTokenDirectory: dataDirectory,
		SettlesWithoutSuffix: storeBundle.IsInOutputDirectory(),
		Metrics:              registry, Reconnect: link.Reconnect,
		GetSyncStatus: func() server.SyncStatus {
			status := link.GetStatus()
			return server.SyncStatus{IsConnected: status.IsConnected, IsFenced: status.IsFenced, LastError: status.LastError}
		},
	})
	tuner := footprint.Start()
	node.OnVersion(func() {
		link.Notify()
		tuner.ScheduleTrim()
	})
	logger.Info("gateway listening", "address", listener.Addr(), "version", node.GetStatus().Version)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return httpapi.Serve(ctx, listener, tuner.WrapHandler(handler), logger) })
	group.Go(func() error { return link.Run(ctx) })
	group.Go(func() error { node.RunSchedule(ctx); return nil })
	return group.Wait()
}
