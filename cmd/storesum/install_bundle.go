package main

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/storesum/storesum/internal/bundle"
)

func init() {
	command := &cobra.Command{
		Use:   "install-bundle AGGREGATOR",
		Short: "Copy an aggregator's bundle from a read-only archive into a writable directory",
		Long: "Copy an aggregator's bundle from a read-only archive, such as a Kubernetes Secret, into a writable " +
			"directory.\nIt replaces the certificates and tokens there, and keeps the catalog, which the node updates.",
		Args: cobra.ExactArgs(1),
	}
	archivePath := command.Flags().String("archive", "", "gzipped tar archive of aggregators/ID from storesum init")
	directory := command.Flags().String("bundle", "", "directory to write, and then to pass to storesum aggregator")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("archive"), command.MarkFlagRequired("bundle")))
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		archive, err := os.Open(*archivePath)
		if err != nil {
			return err
		}
		defer archive.Close()
		return bundle.Install(arguments[0], archive, *directory)
	}
	rootCommand.AddCommand(command)
}
