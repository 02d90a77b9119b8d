package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/gateway"
	"github.com/storesum/storesum/internal/gateway/enrolment"
	"github.com/storesum/storesum/internal/gateway/footprint"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/gateway/server"
	"github.com/storesum/storesum/internal/gateway/standby"
	"github.com/storesum/storesum/internal/httpapi"
	"github.com/storesum/storesum/internal/vfs"
)

const minTakeoverTimeout = 100 * time.Millisecond

// minDiskTimeout is longer than one operation takes on a busy disk that works.
const minDiskTimeout = 20 * time.Second

type gatewayOptions struct {
	bundleDirectory, dataDirectory string
	listenAddress, manualClock     string
	aggregatorAddresses            map[string]string
	peerURL                        string
	takeoverTimeout                time.Duration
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
	flags.StringVar(&options.peerURL, "peer", "",
		"URL of the store's other gateway; one of the two is active, and the other a standby")
	flags.DurationVar(&options.takeoverTimeout, "takeover-timeout", 2*time.Minute,
		"how long --peer must be silent before this gateway takes over")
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
	group, ctx := errgroup.WithContext(ctx)
	supervisor, err := p.startMember(ctx)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, p.member.SetRole(ctx, standby.Standby)) }()
	p.registerMetrics()
	listener, err := p.bundle.ListenHTTP(p.options.listenAddress)
	if err != nil {
		return err
	}
	handler := p.getTuner().WrapHandler(p.member)
	p.config.Logger.Info("gateway listening", "address", listener.Addr(), "role", p.member.GetState().Role)
	go p.renewer.Run(ctx, p.sendHeartbeat)
	group.Go(func() error { return httpapi.Serve(ctx, listener, handler, p.config.Logger) })
	if supervisor != nil {
		group.Go(func() error { return supervisor.Run(ctx) })
	}
	return group.Wait()
}

// startMember starts a standby and returns its supervisor. Without --peer, it starts the gateway and returns nil.
func (p *gatewayProcess) startMember(ctx context.Context) (*standby.Supervisor, error) {
	if p.options.peerURL == "" {
		p.member = standby.NewMember(0, p.config.ManualTime, p.startGateway)
		return nil, p.member.SetRole(ctx, standby.Active)
	}
	peerURL, err := url.Parse(p.options.peerURL)
	switch {
	case err != nil || peerURL.Host == "" || peerURL.Scheme != "http" && peerURL.Scheme != "https":
		return nil, fmt.Errorf("--peer is %q; expected a URL such as https://gateway-b.example.com:7600", p.options.peerURL)
	case p.options.takeoverTimeout < minTakeoverTimeout:
		return nil, fmt.Errorf("--takeover-timeout is %v; expected at least %v",
			p.options.takeoverTimeout, minTakeoverTimeout)
	case len(p.config.Catalog.Stores[0].Lanes) == 0:
		return nil, fmt.Errorf("--peer needs lanes, whose outboxes supply the standby, and store %s has none in chain "+
			"revision %d; add them, and copy the store's current catalog.json into the bundle",
			p.bundle.ID, p.config.Catalog.Revision)
	}
	epoch, err := gateway.ReadEpoch(p.config)
	activeUntil, timeError := gateway.ReadActiveUntil(p.config)
	if err := cmp.Or(err, timeError); err != nil {
		return nil, fmt.Errorf("open %s: %w", p.options.dataDirectory, err)
	}
	p.member = standby.NewMember(epoch, p.config.ManualTime, p.startGateway)
	monitor := &vfs.Monitor{}
	p.config.Directory = monitor.WrapDirectory(p.config.Directory)
	p.member.IsDiskHung = func() bool { return monitor.GetLongestWait() > max(p.options.takeoverTimeout, minDiskTimeout) }
	p.member.SetActiveUntil(slices.MinFunc([]time.Time{activeUntil, cmp.Or(p.config.ManualTime, time.Now())},
		time.Time.Compare))
	p.member.StandbyHandler = server.NewStandbyHandler(server.StandbyConfig{
		POSToken: p.bundle.POSToken, AdminToken: p.bundle.AdminToken, LocalSuffix: p.bundle.LocalSuffix,
		Metrics: p.metrics, GetState: p.member.GetState, SetManualClock: p.member.SetManualClock,
	})
	transport := &http.Transport{}
	p.bundle.ConfigurePeerTransport(transport)
	peer := standby.Peer{
		URL: peerURL.JoinPath("v1", "role").String(), POSToken: p.bundle.POSToken, Client: &http.Client{Transport: transport},
	}
	catalogSource := client.NewGateway(p.options.peerURL, p.bundle.AdminToken, p.bundle.ConfigurePeerTransport)
	go p.renewer.FollowPeer(ctx, catalogSource, func() bool { return p.member.GetState().Role == standby.Standby })
	return &standby.Supervisor{
		Member: p.member, FetchPeer: peer.FetchState, Timeout: p.options.takeoverTimeout, Logger: p.config.Logger,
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
			if p.member.GetState().Role == standby.Active {
				return 1
			}
			return 0
		}))
}
