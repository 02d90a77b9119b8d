package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/storesum/storesum/internal/operator"
	"github.com/storesum/storesum/internal/pki"
)

func init() {
	var chainFilePath, outputDirectory string
	command := &cobra.Command{
		Use:   "init --chain FILE --output-dir DIR",
		Short: "Validate a chain file and write a bundle for each node",
		Long: "Validate a chain file and write a bundle for each node.\n\n" +
			"A rerun keeps existing keys, tokens and codes. " +
			"DIR holds the chain's private keys and numbering: keep it secret and back it up.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := operator.PrepareInit(command.Context(), chainFilePath, outputDirectory, isCutoffConfirmed); err != nil {
				return err
			}
			catalog, err := pki.Init(chainFilePath, outputDirectory)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "wrote revision %d to %s (aggregators: %d, stores: %d, shards: %d)\n",
				catalog.Revision, outputDirectory, len(catalog.Aggregators), len(catalog.Stores), len(catalog.Placement.Shards))
			return nil
		},
	}
	addChainFlag(command, &chainFilePath)
	addCutoffFlag(command)
	command.Flags().StringVar(&outputDirectory, "output-dir", "", "directory of the chain's catalog, keys and bundles")
	cobra.CheckErr(command.MarkFlagRequired("output-dir"))
	rootCommand.AddCommand(command)
}

func addChainFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "chain", "", "chain file (YAML)")
	cobra.CheckErr(command.MarkFlagRequired("chain"))
}
