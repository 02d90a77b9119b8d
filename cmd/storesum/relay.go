package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/gateway/enrolment"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/gateway/relay"
	"github.com/storesum/storesum/internal/gateway/server"
	"github.com/storesum/storesum/internal/httpapi"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/watch"
	"github.com/storesum/storesum/internal/lane"
	"github.com/storesum/storesum/internal/outbox"
	"github.com/storesum/storesum/internal/vfs"
)

type relayOptions struct {
	bundleDirectory, dataDirectory, keyPath string
	lane, listenAddress, peerAddress        string
	gatewayAddresses                        []string
	runtimeDirectory                        string
	manualClock                             string
	maxMebibytes                            uint32
	retentionDays                           uint16
	trustsPeerSilence                       bool
	mappingPath                             string
	watch                                   watch.Config
}

func init() {
	var options relayOptions
	command := &cobra.Command{
		Use:   "relay",
		Short: "Save till transactions on two machines, and deliver them to the store's active gateway",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return runRelay(command.Context(), options) },
	}
	flags := command.Flags()
	flags.StringVar(&options.bundleDirectory, "bundle", "", "the store's bundle directory")
	flags.StringVar(&options.dataDirectory, "data-dir", "", "directory for the outbox; it may be empty or old")
	flags.StringVar(&options.runtimeDirectory, "runtime-dir", "",
		"directory in memory, as under /run; without it, every loss of --data-dir flags its days")
	flags.StringVar(&options.keyPath, "key-file", "",
		"file with a secret that both relays share, as from openssl rand -hex 32")
	flags.StringVar(&options.lane, "lane", "", "this relay's lane, from the store's lanes in the chain file")
	flags.StringVar(&options.listenAddress, "listen", "127.0.0.1:7601",
		"address for tills and the peer; TLS unless it is a loopback address")
	flags.StringSliceVar(&options.gatewayAddresses, "gateway", []string{"127.0.0.1:7600"},
		"address of the store's gateway, and of its standby (repeatable)")
	flags.StringVar(&options.peerAddress, "peer", "", "address of the relay that keeps the second copy")
	flags.BoolVar(&options.trustsPeerSilence, "trust-peer-silence", false,
		"assert that no till reaches a peer that this relay cannot reach, so that the loss of its disk flags no day")
	flags.Uint32Var(&options.maxMebibytes, "max-outbox-mib", uint32(outbox.DefaultMaxBytes>>20),
		"size limit of the outbox")
	flags.Uint16Var(&options.retentionDays, "retention-days", 0,
		"how long delivered transactions stay (default: three correction windows and 8 days)")
	flags.StringVar(&options.manualClock, "manual-clock", "",
		"start a simulated clock at this RFC 3339 time; POST /v1/clock advances it")
	flags.StringVar(&options.watch.Directory, "watch-directory", "",
		"directory in which tills append and rotate JSON Lines, CSV or POSLog files")
	flags.StringArrayVar(&options.watch.Patterns, "watch-pattern", []string{"*"},
		"shell pattern of the journals and totals files in that directory, in any letter case (repeatable)")
	flags.StringSliceVar(&options.watch.Tills, "watch-tills", nil,
		"the tills whose daily totals close a day, as in 1,2,3 (default: one row for the whole store)")
	flags.DurationVar(&options.watch.IdleTimeout, "watch-idle-timeout", 0,
		"assert that no till pauses this long inside a CSV receipt (default: a lane's last one waits for the night)")
	flags.StringVar(&options.mappingPath, "mapping", "", "mapping file, required for CSV and POSLog")
	for _, name := range []string{"bundle", "data-dir", "key-file", "lane"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	rootCommand.AddCommand(command)
}

func buildRelayConfig(options relayOptions, storeBundle *bundle.Bundle) (config relay.Config, err error) {
	if err := lane.CheckID(options.lane); err != nil {
		return config, fmt.Errorf("--lane %w", err)
	}
	if len(options.gatewayAddresses) == 0 {
		return config, errors.New("--gateway is empty; expected the address of the store's gateway")
	}
	key, err := os.ReadFile(options.keyPath)
	if err != nil {
		return config, fmt.Errorf("--key-file: %w", err)
	}
	config = relay.Config{
		Lane: options.lane, TrustsPeerSilence: options.trustsPeerSilence, HasFileSource: options.watch.Directory != "",
		Logger: slog.New(slog.NewTextHandler(os.Stderr, nil)).With("store", storeBundle.ID, "lane", options.lane),
		Outbox: outbox.Config{Key: bytes.TrimSpace(key), MaxBytes: int64(options.maxMebibytes) << 20},
	}
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Only Linux has one.
	config.RuntimeDirectory, config.BootID = options.runtimeDirectory, string(bootID)
	config.AdminToken = storeBundle.AdminToken
	withTLS := storeBundle.ConfigurePeerTransport
	for _, address := range options.gatewayAddresses {
		config.Gateways = append(config.Gateways, client.NewGateway(address, storeBundle.POSToken, withTLS))
		config.AdminGateways = append(config.AdminGateways, client.NewGateway(address, storeBundle.AdminToken, withTLS))
	}
	if options.peerAddress != "" {
		config.Peer = client.NewGateway(options.peerAddress, relay.DerivePeerToken(config.Outbox.Key), withTLS)
	}
	if options.manualClock != "" {
		config.ManualTime, err = pos.ParseTime(options.manualClock)
		if err != nil {
			return config, fmt.Errorf("--manual-clock: %w", err)
		}
	}
	return config, nil
}

func runRelay(ctx context.Context, options relayOptions) (err error) {
	// Only a signed catalog can replace the bundle's, and those that the gateways send are not.
	signedCatalogDirectory := filepath.Join(options.dataDirectory, "bundle-catalog")
	storeBundle, err := bundle.LoadForNode(options.bundleDirectory, signedCatalogDirectory)
	if err != nil {
		return err
	}
	if storeBundle.IsAggregator {
		return fmt.Errorf("--bundle %s is an aggregator's; expected a store's", options.bundleDirectory)
	}
	config, err := buildRelayConfig(options, storeBundle)
	if err != nil {
		return err
	}
	directory, err := vfs.Lock(options.dataDirectory)
	if err != nil {
		return err
	}
	defer directory.Close()
	config.Outbox.Directory = directory
	node, err := relay.Open(config)
	if err != nil {
		return fmt.Errorf("open %s: %w", options.dataDirectory, err)
	}
	defer func() { err = errors.Join(err, node.Close()) }()
	follower, err := followCatalog(options, storeBundle, node)
	if err != nil {
		return err
	}
	follower.Gateways = config.AdminGateways
	if err := storeBundle.Save(signedCatalogDirectory); err != nil { // A relay must start on a full disk.
		config.Logger.Warn("the bundle's catalog has no copy in the data directory", "error", err)
	}
	sources := []func(context.Context) error{follower.Run}
	if options.watch.Directory != "" {
		options.watch.Options.Catalog, options.watch.Logger = follower.GetCatalog(), config.Logger
		options.watch.RefreshCatalog = follower.Refresh
		options.watch.StateDirectory, options.watch.Key = filepath.Join(options.dataDirectory, "watch"), config.Outbox.Key
		watcher, err := newWatcher(options, node)
		if err != nil {
			return fmt.Errorf("--watch-directory: %w", err)
		}
		sources = append(sources, watcher.Run)
		node.SetSourceFlush(watcher.FlushDay)
	}
	listener, err := storeBundle.ListenHTTP(options.listenAddress)
	if err != nil {
		return err
	}
	handler := server.NewRelayHandler(node, storeBundle.POSToken, storeBundle.AdminToken, storeBundle.LocalSuffix,
		relay.DerivePeerToken(config.Outbox.Key))
	config.Logger.Info("relay listening", "address", listener.Addr())
	serve := func(ctx context.Context) error { return httpapi.Serve(ctx, listener, handler, config.Logger) }
	renewer := enrolment.NewRenewer(storeBundle, follower.GetCatalog(), nil, config.Logger)
	go renewer.Run(ctx, func() {})
	go renewer.FollowCatalog(ctx, follower.GetCatalog)
	return node.Run(ctx, append(sources, serve)...)
}

// followCatalog keeps the revocations of storeBundle and the retention of node current.
func followCatalog(
	options relayOptions,
	storeBundle *bundle.Bundle,
	node *relay.Relay,
) (*relay.CatalogFollower, error) {
	follower, err := relay.OpenCatalogFollower(filepath.Join(options.dataDirectory, "catalog"), storeBundle.Catalog)
	if err != nil {
		return nil, err
	}
	follower.OnChange = func(catalog *chain.Catalog) {
		storeBundle.SetRevokedSerials(catalog.RevokedSerials)
		dayCount := cmp.Or(int(options.retentionDays), 3*catalog.CorrectionWindowDays+8)
		node.SetRetention(time.Duration(dayCount) * 24 * time.Hour)
	}
	follower.OnChange(follower.GetCatalog())
	return follower, nil
}

func newWatcher(options relayOptions, node *relay.Relay) (_ *watch.Watcher, err error) {
	if options.mappingPath != "" {
		options.watch.Options.Mapping, err = mapping.ReadFile(options.mappingPath)
		if err != nil {
			return nil, err
		}
	}
	return watch.New(options.watch, node)
}
