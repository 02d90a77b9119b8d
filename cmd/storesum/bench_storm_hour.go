package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"

	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/bench/stormbench"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/storehost"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
)

// stormHourFlags holds the flags of bench storm-hour and its subcommands.
type stormHourFlags struct {
	preset     string
	printsJSON bool
	options    stormbench.Options
	local      stormbench.LocalOptions
}

func init() {
	f := &stormHourFlags{}
	f.options, f.local, _ = stormbench.GetPreset("reference")
	command := &cobra.Command{
		Use:   "storm-hour",
		Short: "Measure queries while stores reconnect and release all at once",
		Long: "Starts local aggregators with a generated history, runs a storm under open-loop queries, " +
			"and checks every answer.\n" +
			"Defaults are those of the reference preset, which needs about 25 GB of disk. bench/README.md describes the method.",
		Args:              cobra.NoArgs,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error { return f.applyPreset(command) },
		RunE: func(command *cobra.Command, _ []string) error {
			report, err := stormbench.RunLocal(command.Context(), f.options, f.local)
			if err != nil {
				return err
			}
			return f.printReport(command, report)
		},
	}
	f.addDataFlags(command.PersistentFlags())
	f.addLoadFlags(command.Flags())
	f.addLocalFlags(command.Flags())
	command.AddCommand(f.newChainCommand(), f.newPrepareCommand(), f.newDriveCommand(), &cobra.Command{
		Use:    stormbench.StoreHostArguments[len(stormbench.StoreHostArguments)-1],
		Hidden: true,
		RunE: func(command *cobra.Command, _ []string) error {
			return storehost.Serve(command.Context(), storehost.Pipe{Reader: os.Stdin, WriteCloser: os.Stdout})
		},
	})
	benchCommand.AddCommand(command)
}

func (f *stormHourFlags) addDataFlags(flags *pflag.FlagSet) {
	o := &f.options
	flags.StringVar(&f.preset, "preset", "reference",
		"defaults for the other flags: reference, small (240 stores, 30 dense days) or large (24,000 stores)")
	flags.IntVar(&o.Stores, "stores", o.Stores, "number of stores")
	flags.IntVar(&o.Days, "days", o.Days, "complete days of history")
	flags.StringVar(&o.Cells, "cells", o.Cells, "dense or folded")
	flags.IntVar(&o.BasketsPerStore, "baskets-per-store", o.BasketsPerStore,
		"mean baskets per store-day, for folded cells")
	flags.IntVar(&o.CellMultiplier, "cell-multiplier", o.CellMultiplier,
		"multiplies the categories and the baskets, and so the cells")
	flags.BoolVar(&o.IsUniform, "tidy", false, "one time zone, and no gaps, openings, closings or stalled stores")
	flags.StringVar(&o.Mix, "mix", o.Mix, "pages (the presets of the dashboard of 0.6.0), "+
		"dashboard (those of this build's), "+
		"managers (its polls for one store or district, with districts in the chain file), "+
		"explore (its custom dates and store lists, with 50 store groups in the chain file) or queries (Q1 to Q5)")
	flags.BoolVar(&o.HasUnevenVersions, "uneven-versions", o.HasUnevenVersions,
		"give each store its own version numbers, and some a restore")
	flags.Uint64Var(&o.Seed, "seed", o.Seed, "seed of the data and the queries")
}

func (f *stormHourFlags) addLoadFlags(flags *pflag.FlagSet) {
	o := &f.options
	flags.IntVar(&o.OfflineStores, "offline-stores", 0,
		"stores that reconnect with 9 hours each (default a quarter of the stores)")
	flags.IntVar(&o.ReturnsPerRelease, "returns", o.ReturnsPerRelease, "late returns in each release of a live store")
	flags.Float64Var(&o.TicketlessShare, "ticketless-share", o.TicketlessShare,
		"fraction of the stores that have no TLS session ticket at the storm")
	flags.StringVar(&o.Scenario, "scenario", o.Scenario,
		"storm, reconnect (no burst from the live stores), steady (no stores), rename (cluster apply of one name), "+
			"day-close, recall, backlog (a week's), rolling-restart "+
			"or monday (viewers with open dashboards; locally with --fault kill in three sites)")
	flags.Float64Var(&o.ViewerScale, "viewer-scale", o.ViewerScale,
		"multiplies the viewers of the monday scenario, which are 15,000 at 24,000 stores")
	flags.BoolVar(&o.AcceptsOldWeekRule, "old-week-rule", false,
		"also accept the answers of 0.6.0 for weekly breakdowns; --node-binary implies it")
	flags.Float64Var(&o.Rate, "rate", o.Rate, "dashboard queries per second; a page has about six")
	flags.DurationVar(&o.WarmUp, "warm-up", o.WarmUp, "duration of the untimed queries before the window")
	flags.DurationVar(&o.Window, "window", o.Window,
		"duration of the measured queries; extended until the storm has drained")
	flags.BoolVar(&o.HasSlowLinks, "slow-links", false, "give every store a 600 ms round trip and 256 kbit/s")
	flags.BoolVar(&o.SearchesRate, "rate-search", false,
		"afterward, find the highest rate with a dashboard p99 under 50 ms")
	flags.IntVar(&o.CheckEvery, "check-every", o.CheckEvery,
		"check every Nth answer in full, and only the versions and totals of the others")
	flags.StringVar(&o.ProfileDirectory, "profile-dir", "",
		"save each aggregator's CPU profile, from the start of the storm, in this directory")
	flags.DurationVar(&o.ProfileDuration, "profile-duration", o.ProfileDuration,
		"duration of the CPU profiles, rounded up to seconds")
	flags.BoolVar(&f.printsJSON, "json", false, "print one JSON object")
}

func (f *stormHourFlags) addLocalFlags(flags *pflag.FlagSet) {
	l := &f.local
	flags.IntVar(&l.Aggregators, "aggregators", l.Aggregators, "number of aggregator processes")
	flags.StringVar(&l.Fault, "fault", l.Fault,
		strings.Join(stormbench.Faults, ", ")+": hits one aggregator or site 50 ms into the storm, until the window ends")
	flags.DurationSliceVar(&l.SiteRoundTrips, "site-round-trips", nil,
		"put the aggregators in three sites, with these round trips between sites 0 and 1, 0 and 2, and 1 and 2")
	flags.IntVar(&l.CoresPerAggregator, "cores", l.CoresPerAggregator,
		"cores to pin each aggregator to, if the machine has enough; 0 disables pinning")
	flags.IntVar(&l.FirstCore, "first-core", 0, "first CPU number given to the aggregators")
	flags.StringArrayVar(&l.AggregatorFlags, "aggregator-flag", nil, "pass this flag to each aggregator; repeatable")
	flags.StringVar(&l.NodeBinary, "node-binary", "",
		"path of another build's storesum, which writes the bundles and the history and runs the aggregators")
	flags.BoolVar(&l.UsesTLS, "tls", l.UsesTLS, "analysts use TLS, for which the aggregators listen on all interfaces")
	flags.BoolVar(&l.SharesCores, "shared-cores", false, "pin all aggregators to the same cores")
	flags.StringVar(&l.WorkDirectory, "work-dir", "",
		"directory for the run's temporary files (default the cache or the system's temporary directory)")
	flags.StringVar(&l.CacheDirectory, "cache-dir", "", "keep the history in this directory, and reuse it in later runs")
	flags.BoolVar(&l.MeasuresRestart, "restart", false, "afterward, time an aggregator's restart after SIGKILL")
	flags.BoolVar(&l.MeasuresRebuild, "rebuild", false, "afterward, time an aggregator's start on an empty disk")
}

// applyPreset replaces every value that no flag has set with the preset's.
func (f *stormHourFlags) applyPreset(command *cobra.Command) (err error) {
	explicit := map[*pflag.Flag]string{}
	command.Flags().Visit(func(flag *pflag.Flag) {
		if _, isList := flag.Value.(pflag.SliceValue); !isList {
			explicit[flag] = flag.Value.String()
		}
	})
	lists := f.local
	f.options, f.local, err = stormbench.GetPreset(f.preset)
	f.local.AggregatorFlags, f.local.SiteRoundTrips = lists.AggregatorFlags, lists.SiteRoundTrips
	if err != nil {
		return err
	}
	for flag, value := range explicit {
		if err := flag.Value.Set(value); err != nil {
			return err
		}
	}
	if !command.Flags().Changed("offline-stores") {
		f.options.OfflineStores = f.options.Stores / 4
	}
	if f.options.Scenario == stormbench.ScenarioMonday && !command.Flags().Changed("fault") {
		f.local.Fault = stormbench.FaultKill
	}
	if f.options.Scenario == stormbench.ScenarioMonday && f.local.SiteRoundTrips == nil {
		f.local.SiteRoundTrips = []time.Duration{0, 0, 0}
	}
	f.options.Progress = command.ErrOrStderr()
	f.options.Binary, err = os.Executable()
	if err != nil {
		return err
	}
	return f.options.Validate()
}

func (f *stormHourFlags) printReport(command *cobra.Command, report *stormbench.Report) (err error) {
	if f.printsJSON {
		err = json.NewEncoder(command.OutOrStdout()).Encode(report)
	} else {
		err = report.WriteText(command.OutOrStdout())
	}
	fmt.Fprintln(command.ErrOrStderr(), report.FormatSummary())
	return errors.Join(err, report.CheckAnswers())
}

func (f *stormHourFlags) newChainCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "chain SYNC_ADDRESS,HTTP_ADDRESS[,ZONE]...",
		Short: "Print the benchmark's chain file, with aggregators agg-0, agg-1, ... at the given addresses",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			file := f.options.BuildChainFile()
			for index, argument := range arguments {
				syncAddress, httpAddress, found := strings.Cut(argument, ",")
				if !found {
					return fmt.Errorf("argument %q must be SYNC_ADDRESS,HTTP_ADDRESS, "+
						"such as agg-0.example.com:7400,agg-0.example.com:7500", argument)
				}
				httpAddress, zone, _ := strings.Cut(httpAddress, ",")
				file.Aggregators = append(file.Aggregators, chainfile.FileAggregator{
					ID: workload.FormatAggregatorID(index), SyncAddress: syncAddress, HTTPAddress: httpAddress, Zone: zone,
				})
			}
			return yaml.NewEncoder(command.OutOrStdout()).Encode(file)
		},
	}
}

func (f *stormHourFlags) newPrepareCommand() *cobra.Command {
	var bundleDirectory, dataDirectory string
	command := &cobra.Command{
		Use:   "prepare",
		Short: "Write one aggregator's history into a new data directory",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			byteCount, err := stormbench.Prepare(f.options.History, bundleDirectory, dataDirectory)
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "wrote %d bytes to %s\n", byteCount, dataDirectory)
			}
			return err
		},
	}
	command.Flags().StringVar(&bundleDirectory, "bundle", "", "the aggregator's bundle directory")
	command.Flags().StringVar(&dataDirectory, "data-dir", "", "the aggregator's data directory")
	cobra.CheckErr(command.MarkFlagRequired("bundle"))
	cobra.CheckErr(command.MarkFlagRequired("data-dir"))
	return command
}

func (f *stormHourFlags) newDriveCommand() *cobra.Command {
	var target stormbench.Target
	var stormTime time.Time
	command := &cobra.Command{
		Use:   "drive",
		Short: "Run the stores and the queries against aggregators that are already running",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			f.options.StormTime = stormTime
			report, err := stormbench.DriveCluster(command.Context(), f.options, target)
			if err != nil {
				return err
			}
			return f.printReport(command, report)
		},
	}
	f.addLoadFlags(command.Flags())
	command.Flags().StringVar(&target.InitDirectory, "init-dir", "", "the output directory of storesum init")
	command.Flags().StringSliceVar(&target.DebugAddresses, "debug-address", nil,
		"each aggregator's --debug-listen address, in order, for --profile-dir")
	command.Flags().TimeVar(&stormTime, "storm-time", time.Time{}, []string{time.RFC3339},
		"start the storm at this RFC 3339 time, to align it with a fault or another load machine")
	command.Flags().IntVar(&f.options.StoreMachines, "store-machines", 0,
		"divide the stores between this many load machines")
	command.Flags().IntVar(&f.options.MachineNumber, "machine-number", 0,
		"this load machine's number; 0 sends the long queries "+
			"and, with --store-machines, has no stores and reports the drain")
	cobra.CheckErr(command.MarkFlagRequired("init-dir"))
	return command
}
