package main

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/operator/backup"
)

func init() {
	command := &cobra.Command{
		Use:   "backup",
		Short: "Add a backup of the central data to a directory, while the chain runs",
		Long: "Add a backup of the central data to a directory, while the chain runs. It fetches only what has changed\n" +
			"since the previous backup there. Each backup is complete, so any of them can be copied or deleted.",
		Example: "  storesum backup --chain-dir bundles --to /mnt/backups --keep 14",
		Args:    cobra.NoArgs,
	}
	var options backup.Options
	access := addAccessFlags(command)
	access.TokenFileName = bundle.OperatorTokenFile
	addAggregatorFlags(command, access)
	flags := command.Flags()
	flags.StringVar(&options.Directory, "to", "", "directory of this chain's backups")
	keepCount := flags.Uint16("keep", 0, "after a success, delete all but this many backups (default: keep all)")
	flags.BoolVar(&options.IsFull, "full", false, "fetch everything, and share no file with earlier backups")
	flags.DurationVar(&options.RetryTimeout, "wait", time.Minute, "how long to retry a shard that cannot be read")
	cobra.CheckErr(command.MarkFlagRequired("to"))

	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		options.Aggregators, err = access.OpenAggregators()
		if err != nil {
			return err
		}
		options.KeepCount = int(*keepCount)
		options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
		result, err := backup.Create(command.Context(), options)
		if result != nil {
			fmt.Fprintf(command.OutOrStdout(), "wrote %s: %d stores at chain revision %d; fetched %d bytes\n",
				result.Path, len(result.Stores), result.Catalog.Revision, result.FetchedBytes)
		}
		return err
	}
	rootCommand.AddCommand(command)
}
