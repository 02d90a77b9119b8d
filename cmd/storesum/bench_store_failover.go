package main

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/storesum/storesum/internal/tools/bench/failoverbench"
)

func init() {
	var options failoverbench.Options
	var isJSON, isVerbose bool
	command := &cobra.Command{
		Use:   "store-failover",
		Short: "Kill, pause, partition, wipe and roll back a store's two machines while its tills sell",
		Long: `Runs three aggregators and a store with two gateways and two relays. Compares what the tills had
confirmed with the central answers, and fails if a transaction is lost or doubled, or a closed day
is flagged. 200 faults take about 8 minutes. Linux only. TMPDIR selects the disk.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			options.Binary, err = os.Executable()
			if err == nil && options.Directory == "" {
				options.Directory, err = os.MkdirTemp("", "storesum-failover-")
				defer os.RemoveAll(options.Directory)
			}
			if err != nil {
				return err
			}
			options.Progress = io.Discard
			if isVerbose {
				options.Progress = command.ErrOrStderr()
			}
			report, err := failoverbench.Run(command.Context(), options)
			if err != nil {
				return err
			}
			if isJSON {
				return errors.Join(printIndentedJSON(command, report), report.Check())
			}
			printFailoverReport(command.OutOrStdout(), report)
			return report.Check()
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.FaultCount, "faults", 200, "number of faults")
	flags.IntVar(&options.TillCount, "tills", 20, "number of checkout lanes")
	flags.IntVar(&options.BasketsPerDay, "baskets-per-day", 16_700, "mean sales a day; a day takes 48 s")
	flags.IntVar(&options.LatencySampleCount, "latency-samples", 3000, "timed requests to a relay, and to a gateway")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the sales and the faults")
	flags.BoolVar(&options.HasSilentFailures, "silent-failures", false,
		"a killed machine refuses no connection, and the relays run with --trust-peer-silence")
	flags.StringVar(&options.Directory, "dir", "", "new directory in which to keep the data and logs")
	flags.BoolVar(&isJSON, "json", false, "print JSON")
	flags.BoolVar(&isVerbose, "verbose", false, "print each fault to standard error")
	benchCommand.AddCommand(command)
}

func printFailoverReport(output io.Writer, report failoverbench.Report) {
	fmt.Fprintf(output, "Faults:       %d, of which %d offline\n", report.FaultCount, report.OfflineFaultCount)
	fmt.Fprintf(output, "Transactions: %d confirmed, %d lost, %d doubled\n",
		report.ConfirmedCount, report.LostCount, report.DuplicateCount)
	fmt.Fprintf(output, "Closed days:  %d, of which %d inexact and %d with late postings\n",
		report.ClosedDayCount, report.InexactDayCount, report.PostedLateDayCount)
	fmt.Fprintf(output, "Till wait:    at most %.0f ms\n", report.MaxTillWaitMS)
	fmt.Fprintf(output, "p99:          %.2f ms through a relay, %.2f ms direct\n", report.RelayMS.P99, report.DirectMS.P99)
	for _, problem := range report.Problems {
		fmt.Fprintln(output, problem)
	}
}
