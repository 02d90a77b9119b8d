package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/storesum/storesum/internal/tools/demo"
	"github.com/storesum/storesum/internal/tools/simulate"
)

func init() {
	var options demo.Options
	options.Chain.Profile = simulate.Grocery
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run a simulated chain on this machine and serve its dashboard",
		Long: `Starts 3 aggregator processes and one gateway process per store, replays synthetic baskets up to the
present with a regional outage, checks every closed store-day and every replica against a sum of the raw baskets,
and prints the dashboard URL. Ctrl-C stops every process.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.DayCount < 0 || options.DayCount > maxSimulatedDayCount {
				return fmt.Errorf("--days is %d; expected 1 to %d", options.DayCount, maxSimulatedDayCount)
			}
			if err := completeClusterOptions(command, &options.ClusterOptions); err != nil {
				return err
			}
			options.Output = command.OutOrStdout()
			err := demo.Run(command.Context(), options)
			if err != nil && command.Context().Err() != nil {
				return errors.New("interrupted before the check finished")
			}
			return err
		},
	}
	addClusterFlags(command, &options.ClusterOptions, demo.DefaultStoreCount, 0)
	command.Flags().IntVar(&options.DayCount, "days", 0, "days to replay (default 15 to 21, or 3 above 24 stores)")
	command.Flags().BoolVar(&options.KillAggregator, "kill-aggregator", false,
		"kill and restart one aggregator during the replay")
	command.Flags().BoolVar(&options.Exit, "exit", false, "exit after the check, with status 1 on any mismatch")
	rootCommand.AddCommand(command)
}

func addClusterFlags(command *cobra.Command, options *demo.ClusterOptions, storeCount, basketsPerDay int) {
	addSimulationFlags(command, &options.Chain, storeCount, basketsPerDay)
	command.Flags().StringVar(&options.Directory, "dir", "",
		"keep bundles, data and logs in this new directory (default: a temporary one)")
}

func completeClusterOptions(command *cobra.Command, options *demo.ClusterOptions) (err error) {
	if err := checkSimulationFlags(command, options.Chain); err != nil {
		return err
	}
	options.Progress = command.ErrOrStderr()
	options.Binary, err = os.Executable()
	return err
}
