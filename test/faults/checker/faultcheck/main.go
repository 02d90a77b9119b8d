// Command faultcheck runs the black-box checker; see docs/internals/fault-checker.md.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/test/faults/checker"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	root := &cobra.Command{
		Use: "faultcheck", Short: "Check storesum's promises against a recorded history", SilenceUsage: true,
	}
	root.AddCommand(newLocalCommand(), newExternalCommand(), newRecheckCommand())
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func newLocalCommand() *cobra.Command {
	var options checker.LocalOptions
	var runCount, parallelCount int
	command := &cobra.Command{
		Use: "local", Short: "Start local clusters and inject faults into them", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if runCount < 1 || parallelCount < 1 {
				return fmt.Errorf("--runs is %d and --parallel is %d; both must be at least 1", runCount, parallelCount)
			}
			if options.ReplicaCount < 3 {
				return fmt.Errorf("--replicas is %d; the faults need at least 3", options.ReplicaCount)
			}
			total := checker.NewReport()
			var group errgroup.Group
			group.SetLimit(parallelCount)
			for index := range runCount {
				runOptions := options
				runOptions.Seed += uint64(index)
				group.Go(func() error { return runSeed(command.Context(), runOptions, total) })
			}
			if err := group.Wait(); err != nil {
				return err
			}
			return printReport(total)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Binary, "binary", "./storesum", "the storesum executable")
	flags.StringVar(&options.Directory, "directory", os.TempDir(), "parent of each run's files, kept if it fails")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the first run; each later run adds 1")
	flags.IntVar(&options.FaultCount, "faults", 400, "least number of faults in each run")
	flags.BoolVar(&options.HasSites, "sites", false, "use three sites, with round trips of 30, 50 and 70 ms")
	flags.BoolVar(&options.HasSlowNodes, "slow-nodes", false, "add throttled aggregators, and slow links between them")
	flags.BoolVar(&options.HasRepair, "repair", false, "add a spare, and use automatic repair for membership changes")
	flags.BoolVar(&options.HasPair, "pair", false, "add a store with two relays and a standby gateway")
	flags.BoolVar(&options.HasDoubts, "doubts", false, "like --pair, with bad lines, imports and wrong clocks")
	flags.BoolVar(&options.HasPages, "pages", false, "add the dashboard's pages, and let days pass more slowly")
	flags.IntVar(&options.ReplicaCount, "replicas", 3, "replication factor")
	flags.IntVar(&options.AggregatorCount, "aggregators", 0, "number of aggregators, if above --replicas")
	flags.IntVar(&runCount, "runs", 4, "number of runs, each on a new cluster")
	flags.IntVar(&parallelCount, "parallel", 4, "number of clusters at a time")
	return command
}

// runSeed runs one cluster in a new subdirectory of options.Directory, and adds its report to total.
func runSeed(ctx context.Context, options checker.LocalOptions, total *checker.Report) (err error) {
	options.Binary, err = filepath.Abs(options.Binary)
	if err != nil {
		return err
	}
	options.Directory, err = os.MkdirTemp(options.Directory, fmt.Sprintf("faultcheck-%d-", options.Seed))
	if err != nil {
		return err
	}
	report, err := checker.RunLocal(ctx, options)
	if err := cmp.Or(ctx.Err(), err); err != nil { // An interrupted run has no verdict.
		return fmt.Errorf("seed %d, in %s: %w", options.Seed, options.Directory, err)
	}
	total.Merge(report)
	if !report.HasPassed() {
		fmt.Printf("seed %d FAILED; its files are in %s\n%v\n", options.Seed, options.Directory, report)
		return nil
	}
	fmt.Printf("seed %d passed %d faults\n", options.Seed, report.CountFaults())
	return os.RemoveAll(options.Directory)
}

func newExternalCommand() *cobra.Command {
	var options checker.ExternalOptions
	command := &cobra.Command{
		Use: "external", Short: "Put load on a new cluster that is already running", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.StepInterval <= 0 {
				return fmt.Errorf("--step-interval is %v; it must be positive", options.StepInterval)
			}
			report, err := checker.RunExternal(command.Context(), options)
			if err := cmp.Or(command.Context().Err(), err); err != nil {
				return err
			}
			return printReport(report)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.BundleDirectory, "chain-dir", "bundles", "output directory of storesum init")
	flags.StringToStringVar(&options.GatewayAddresses, "gateway", nil, "STORE=ADDR of each gateway's HTTP API")
	flags.StringToStringVar(&options.ProxyAddresses, "proxy", nil, "AGGREGATOR=ADDR to listen on for the gateways")
	flags.StringVar(&options.OutputDirectory, "output-dir", ".", "directory for faults.log and a failed run's history")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the workload")
	flags.DurationVar(&options.Duration, "duration", time.Minute, "length of the load; end the faults before it ends")
	flags.DurationVar(&options.StepInterval, "step-interval", checker.DefaultStepInterval,
		"real time of one simulated trading hour")
	return command
}

func newRecheckCommand() *cobra.Command {
	return &cobra.Command{
		Use: "recheck HISTORY_FILE", Short: "Check the saved history of a failed run again", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			history, err := checker.ReadHistory(arguments[0])
			if err != nil {
				return err
			}
			report := checker.NewReport()
			history.Check(report)
			return printReport(report)
		},
	}
}

func printReport(report *checker.Report) error {
	fmt.Println(report)
	if !report.HasPassed() {
		return errors.New("the history has violations or undecided cells")
	}
	return nil
}
