package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/gateway"
	"github.com/storesum/storesum/internal/gateway/enrolment"
	"github.com/storesum/storesum/internal/gateway/footprint"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/gateway/standby"
	"github.com/storesum/storesum/internal/httpapi"
	"github.com/storesum/storesum/internal/vfs"
)

type gatewayOptions struct {
	bundleDirectory, dataDirectory  string
	listenAddress, manualClock      string
	aggregatorAddresses             map[string]string
	peerURL, keyPath                string
	takeoverTimeout, replaceTimeout time.Duration
	shouldRebuild                   bool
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
	flags.StringVar(&options.peerURL, "peer", "",
		"URL of the store's other gateway; the active one mirrors its data directory to the other")
	flags.StringVar(&options.keyPath, "key-file", "", "with --peer: file with a secret that both machines share")
	flags.DurationVar(&options.takeoverTimeout, "takeover-timeout", 2*time.Minute,
		"how long --peer must be silent before this gateway takes over")
	flags.DurationVar(&options.replaceTimeout, "replace-timeout", 2*time.Hour,
		"how long the aggregators must get nothing from --peer before this gateway takes over without a current copy")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("bundle"), command.MarkFlagRequired("data-dir")))
	rootCommand.AddCommand(command)
}

func runGateway(ctx context.Context, options gatewayOptions) (err error) {
	footprint.LimitRuntime()
	storeBundle, err := bundle.LoadForNode(options.bundleDirectory, options.dataDirectory)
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
		PreviousShopperKey: storeBundle.ShopperKey, VerdictSecret: []byte(storeBundle.AdminToken),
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
		logger.Warn("cannot save the local "+bundle.AdminTokenFile+" in both --bundle and --data-dir; "+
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
	options.dataDirectory, err = filepath.Abs(options.dataDirectory)
	if err != nil {
		return err
	}
	storeBundle.SetRevokedSerials(config.Catalog.RevokedSerials)
	process := &gatewayProcess{
		options: options, config: config, bundle: storeBundle, metrics: prometheus.NewRegistry(),
		getTuner: sync.OnceValue(footprint.Start),
		renewer:  enrolment.NewRenewer(storeBundle, config.Catalog, options.aggregatorAddresses, logger),
	}
	return process.serveGateway(ctx)
}

func (p *gatewayProcess) serveGateway(ctx context.Context) (err error) {
	// The gateway stops after the HTTP server, which lets the requests in progress finish.
	gatewayContext, stopGateway := context.WithCancel(context.WithoutCancel(ctx))
	defer stopGateway()
	group, ctx := errgroup.WithContext(ctx)
	start := p.startSingle
	if p.options.peerURL != "" {
		start = p.startPaired
	}
	handler, run, err := start(gatewayContext)
	if err != nil {
		return err
	}
	p.registerMetrics()
	handler = p.getTuner().WrapHandler(handler)
	group.Go(run)
	group.Go(func() error {
		defer stopGateway()
		listener, err := p.bundle.ListenHTTP(p.options.listenAddress)
		if err != nil {
			return err
		}
		p.config.Logger.Info("gateway listening", "address", listener.Addr(), "peer", p.options.peerURL)
		go p.renewer.Run(ctx, p.sendHeartbeat)
		return httpapi.Serve(ctx, listener, handler, p.config.Logger)
	})
	return group.Wait()
}

// startSingle opens a gateway without --peer. It returns its handler, and a function that stops it once ctx has ended.
func (p *gatewayProcess) startSingle(ctx context.Context) (http.Handler, func() error, error) {
	if err := standby.PrepareSingle(p.config.Directory, isLocalFile); err != nil {
		return nil, nil, fmt.Errorf("open %s: %w", p.options.dataDirectory, err)
	}
	service, err := p.startGateway(ctx, nil, p.config.ManualTime)
	if err != nil {
		return nil, nil, err
	}
	p.getState = func() standby.State { return standby.State{Role: standby.Active, Health: service.ReadHealth()} }
	return service.Handler, func() error {
		<-ctx.Done()
		return service.Stop()
	}, nil
}

func (p *gatewayProcess) registerMetrics() {
	expiry := prometheus.GaugeOpts{
		Name: "storesum_certificate_expiry_timestamp_seconds", Help: "End of the validity of the node's certificate.",
	}
	isActive := prometheus.GaugeOpts{Name: "storesum_gateway_active", Help: "0 for a standby, and otherwise 1."}
	p.metrics.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.NewGaugeFunc(expiry, func() float64 { return float64(p.bundle.GetCertificateExpiry().Unix()) }),
		prometheus.NewGaugeFunc(isActive, func() float64 {
			if p.options.peerURL == "" || p.getState().Role == standby.Active {
				return 1
			}
			return 0
		}))
}
