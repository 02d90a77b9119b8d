package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/aggregator/explain"
	"github.com/storesum/storesum/internal/queryflags"
)

func init() {
	command := &cobra.Command{
		Use:   "explain (--from DATE [--to DATE] | --range NAME)",
		Short: "Split a change of sales into baskets, penetration, units and price, and rank its stores and categories",
		Example: `  storesum explain --chain-dir bundles --range last_week
  storesum explain --chain-dir bundles --range last_period --compare-days 364 --category milk --json`,
		Args: cobra.NoArgs,
	}
	access, flags := addAccessFlags(command), command.Flags()
	addAggregatorFlags(command, access)
	queryFlags := pflag.NewFlagSet("", pflag.ContinueOnError)
	query := queryflags.AddFlags(queryFlags)
	for _, name := range []string{
		"from", "to", "range", "region", "store", "store-group", "attribute", "department", "category", "hour-of-day",
		"compare-days", "limit",
	} {
		flags.AddFlag(queryFlags.Lookup(name))
	}
	query.CompareDays, flags.Lookup("compare-days").DefValue = 7, "7"
	flags.Lookup("limit").Usage = "maximum row count of each ranking (default 10)"
	command.MarkFlagsOneRequired("from", "range")
	printsJSON := flags.Bool("json", false, "print the reply of /v1/explain")
	timeout := flags.Duration("timeout", time.Minute, "time limit of the request")

	command.RunE = func(command *cobra.Command, _ []string) error {
		analyst, err := access.OpenAnalyst()
		if err != nil {
			return err
		}
		defer analyst.Close()
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		explanation, err := analyst.ExplainChange(ctx, &client.ExplainRequest{
			From: query.From, To: cmp.Or(query.To, query.From), Range: query.Range, Filter: query.Filter,
			CompareDays: query.CompareDays, Limit: query.Limit,
		})
		if err != nil {
			return fmt.Errorf("explain: %w", err)
		}
		if *printsJSON {
			err = json.MarshalWrite(command.OutOrStdout(), explanation, json.Deterministic(true))
		} else {
			err = explain.WriteText(command.OutOrStdout(), explanation)
		}
		return cmp.Or(err, followRevision(ctx, access, explanation.ChainRevision))
	}
	rootCommand.AddCommand(command)
}
