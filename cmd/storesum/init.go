package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/storesum/storesum/internal/bundle"
)

func init() {
	var chainFilePath, outputDirectory string
	command := &cobra.Command{
		Use:   "init --chain FILE --output-dir DIR",
		Short: "Make a new chain, and write a bundle for each node",
		Long: "Make a new chain, and write a bundle for each node.\n\n" +
			"A rerun only repairs the bundles; storesum cluster apply edits a chain. " +
			"DIR holds the chain's private keys: keep it secret and back it up.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			catalog, err := bundle.Init(chainFilePath, outputDirectory)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "wrote revision %d to %s (aggregators: %d, stores: %d, shards: %d)\n",
				catalog.Revision, outputDirectory, len(catalog.Aggregators), len(catalog.Stores), len(catalog.Placement.Shards))
			directory, err := bundle.OpenDirectory(outputDirectory)
			if err != nil {
				return err
			}
			if directory.HasUnpublishedCertificates() {
				fmt.Fprintln(command.ErrOrStderr(), "warning: only this copy of the output directory can revoke the new "+
					"certificates, until it runs storesum cluster apply")
			}
			return directory.Close()
		},
	}
	addChainFlag(command, &chainFilePath)
	command.Flags().StringVar(&outputDirectory, "output-dir", "", "directory of the chain's catalog, keys and bundles")
	cobra.CheckErr(command.MarkFlagRequired("output-dir"))
	rootCommand.AddCommand(command)
}

func addChainFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "chain", "", "chain file (YAML)")
	cobra.CheckErr(command.MarkFlagRequired("chain"))
}
