package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/storesum/storesum/internal/tools/bench/gatewaybench"
)

func init() {
	var options gatewaybench.Options
	command := &cobra.Command{
		Use:   "gateway",
		Short: "Measure one gateway's throughput, memory, restart time and idle CPU",
		Long: `Fills a real gateway's correction window in batches as fast as it accepts them, kills and restarts
it, and sends one more day a transaction at a time. Fails unless the released totals match the
oracle. Prints JSON. Linux only. TMPDIR selects the disk.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			options.Binary, err = os.Executable()
			if err != nil {
				return err
			}
			options.Directory, err = os.MkdirTemp("", "storesum-gateway-")
			if err != nil {
				return err
			}
			defer os.RemoveAll(options.Directory)
			report, err := gatewaybench.Run(command.Context(), options)
			if err != nil {
				return err
			}
			return printIndentedJSON(command, report)
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.BasketsPerDay, "baskets-per-day", 16_700, "mean sales a day")
	flags.IntVar(&options.DayCount, "days", 33, "days sent in batches")
	benchCommand.AddCommand(command)
}
