package main

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/operator/inspect"
	"github.com/storesum/storesum/internal/tools/demo"
	"github.com/storesum/storesum/internal/tools/simulate"
)

const (
	maxSimulatedDayCount      = 1000
	maxSimulatedBasketsPerDay = 200_000
)

func init() {
	options := demo.SimulationOptions{Chain: simulate.Options{Profile: simulate.Grocery}}
	var firstDate string
	var access *inspect.Access
	command := &cobra.Command{
		Use:   "simulate",
		Short: "Write a synthetic chain and its transactions, or post them to gateways",
		Long: `Generates seeded baskets with returns, voids, late uploads and duplicates, and prints each store's expected
totals as JSON. --output-dir writes chain.yaml and one JSON Lines file per store. --gateway posts to running
gateways of a chain that was initialized from that chain.yaml.`,
		Example: `  storesum simulate --stores 3 --days 7 --output-dir sim
  storesum simulate --stores 3 --days 7 --chain-dir bundles --gateway S0001=127.0.0.1:7600`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.DayCount < 1 || options.DayCount > maxSimulatedDayCount {
				return fmt.Errorf("--days is %d; expected 1 to %d", options.DayCount, maxSimulatedDayCount)
			}
			options.FirstDay = cell.GetDay(time.Now()) - cell.Day(options.DayCount)
			if firstDate != "" {
				options.FirstDay, err = cell.ParseDay(firstDate)
				if err != nil {
					return fmt.Errorf("--from: %w", err)
				}
			}
			if err := checkSimulationFlags(command, options.Chain); err != nil {
				return err
			}
			nodes, err := access.OpenNodes(false, 0)
			if err != nil {
				return err
			}
			options.Gateways = nodes.Stores
			if (len(nodes.Stores) == 0) == (options.OutputDirectory == "") {
				return errors.New("set either --output-dir or --gateway")
			}
			return demo.RunSimulation(command.Context(), options, command.OutOrStdout())
		},
	}
	addSimulationFlags(command, &options.Chain, 3, 0)
	flags := command.Flags()
	flags.IntVar(&options.DayCount, "days", 7, "number of days")
	flags.StringVar(&firstDate, "from", "", "first date, YYYY-MM-DD (default: the days end yesterday)")
	flags.StringVar(&options.OutputDirectory, "output-dir", "", "directory for chain.yaml and STORE.jsonl")
	access = addAccessFlags(command)
	addGatewayFlags(command, access)
	rootCommand.AddCommand(command)
}

func addSimulationFlags(command *cobra.Command, options *simulate.Options, storeCount, basketsPerDay int) {
	flags := command.Flags()
	flags.IntVar(&options.StoreCount, "stores", storeCount, "number of stores")
	flags.IntVar(&options.BasketsPerDay, "baskets-per-day", basketsPerDay,
		"mean baskets per store and day; without it, a small grocery chain has stores of 800 to 16,700")
	flags.StringVar((*string)(&options.Profile), "profile", string(cmp.Or(options.Profile, simulate.Reference)),
		"kind of baskets: grocery (fitted to real ones) or reference (those of the storm benchmark)")
	flags.BoolVar(&options.HasCouponCategory, "coupon-category", false,
		"book a grocery chain's coupons in a category of their own")
	flags.Float64Var(&options.IdentifiedShare, "identified-share", 0,
		"fraction of baskets with a shopper id (default 0.6 for grocery, 0.85 for reference)")
	flags.Uint64Var(&options.Seed, "seed", 1, "random seed")
}

func checkSimulationFlags(command *cobra.Command, options simulate.Options) (err error) {
	if options.StoreCount < 1 || options.StoreCount > chain.MaxStores {
		err = fmt.Errorf("--stores is %d; expected 1 to %d", options.StoreCount, chain.MaxStores)
	}
	if options.BasketsPerDay < 0 || options.BasketsPerDay > maxSimulatedBasketsPerDay {
		err = errors.Join(err, fmt.Errorf("--baskets-per-day is %d; expected 1 to %d",
			options.BasketsPerDay, maxSimulatedBasketsPerDay))
	}
	profile := cmp.Or(options.Profile, simulate.Reference)
	if profile != simulate.Reference && profile != simulate.Grocery {
		err = errors.Join(err, fmt.Errorf("--profile is %q; expected grocery or reference", profile))
	} else if options.HasCouponCategory && profile != simulate.Grocery {
		err = errors.Join(err, errors.New("--coupon-category needs --profile grocery"))
	}
	isValid := options.IdentifiedShare > 0 && options.IdentifiedShare <= 1
	if !isValid && command.Flags().Changed("identified-share") {
		err = errors.Join(err, fmt.Errorf("--identified-share is %g; expected a fraction above 0, up to 1",
			options.IdentifiedShare))
	}
	return err
}
