package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"
)

func init() {
	command := &cobra.Command{
		Use:   "settle",
		Short: "Release everything that the listed stores have recorded",
		Long: "Release everything that the listed stores have recorded, and wait until a majority of replicas has it.\n" +
			"A forced release closes the open hour and folds more sales than a normal one, so run it after closing time.\n" +
			"From another machine it only closes the ended days.",
		Example: "  storesum settle --chain-dir bundles --gateway S0001=10.1.0.5:7600\n" +
			"  storesum settle --bundle /etc/storesum/bundle --gateway https://127.0.0.1:7600",
		Args: cobra.NoArgs,
	}
	access := addAccessFlags(command)
	access.SeeksLocalTokens = true
	addGatewayFlags(command, access)
	skipWait := command.Flags().Bool("no-wait", false,
		"do not wait for the aggregators' acknowledgement, as at an offline store")
	timeout := command.Flags().Duration("timeout", 30*time.Second, "time limit for each store")

	command.RunE = func(command *cobra.Command, _ []string) error {
		nodes, err := access.OpenNodes(false, *timeout)
		if err != nil {
			return err
		}
		if len(nodes.Stores) == 0 {
			return errors.New("no gateway to settle: set --gateway STORE=ADDRESS or --gateways-file")
		}
		return nodes.Settle(command.Context(), command.OutOrStdout(), !*skipWait)
	}
	rootCommand.AddCommand(command)
}
