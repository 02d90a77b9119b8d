package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/storesum/storesum/internal/operator"
	"github.com/storesum/storesum/internal/operator/backup"
)

func init() {
	var options operator.RecoverOptions
	var backupPath string
	command := addClusterCommand("recover", "Merge all catalogs and sign a new generation, for a restore or a fork",
		cobra.NoArgs, func(ctx context.Context, o *operator.Operator, _ []string) (err error) {
			if backupPath != "" {
				options.Backup, err = backup.Open(backupPath)
				if err != nil {
					return err
				}
			}
			return o.Recover(ctx, options)
		})
	flags := command.Flags()
	flags.StringVar(&backupPath, "backup", "", "the backup to restore, or a directory of backups for the newest")
	flags.StringArrayVar(&options.CatalogPaths, "catalog", nil,
		"catalog.json of a bundle, a data directory or another output directory (repeatable)")
	flags.StringVar(&options.ChainFilePath, "chain", "", "chain file from which to take the aggregators' new addresses")
}
