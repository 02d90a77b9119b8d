package main

import (
	"encoding/json"

	"github.com/spf13/cobra"

	"github.com/storesum/storesum/internal/tools/demo"
	"github.com/storesum/storesum/internal/tools/simulate"
)

func init() {
	options := demo.ClusterOptions{Chain: simulate.Options{Profile: simulate.Grocery}}
	command := &cobra.Command{
		Use:   "categories",
		Short: "Measure the category figures of a closed week against the tills, on real processes",
		Long: `Replays two weeks of simulated tills hour by hour, with default settings and no settle. In the second week, the
demand for five categories rises by 25%. Prints, as JSON, the share of sales in rows whose bounds are within 2%, and
the bounds of those changes. It also measures the hourly estimates, and the list of stock-outs on a further day on
which each store runs out of four categories. Fails if a bound excludes the tills' figure.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := completeClusterOptions(command, &options); err != nil {
				return err
			}
			report, err := demo.RunCategories(command.Context(), options)
			if err != nil {
				return err
			}
			return json.NewEncoder(command.OutOrStdout()).Encode(report)
		},
	}
	addClusterFlags(command, &options, demo.DefaultStoreCount, 0)
	benchCommand.AddCommand(command)
}
