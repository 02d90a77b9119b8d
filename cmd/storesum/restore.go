package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/operator"
	"github.com/storesum/storesum/internal/operator/backup"
)

func init() {
	command := &cobra.Command{
		Use:   "restore",
		Short: "Write and check one aggregator's data directory from a backup",
		Long: "Write and check one aggregator's data directory from a backup. It overwrites nothing.\n" +
			"Run storesum cluster recover --backup once, and this for each aggregator, and then start them.\n" +
			"The stores send what is newer than the backup.",
		Example: "  storesum restore --from /mnt/backups --catalog catalog.json \\\n" +
			"    --bundle /etc/storesum/bundle --data-dir /var/lib/storesum",
		Args: cobra.NoArgs,
	}
	var options backup.RestoreOptions
	flags := command.Flags()
	source := flags.String("from", "", "a backup, or a directory of backups for the newest one")
	catalogPath := flags.String("catalog", "",
		"a copy of the output directory's catalog.json after cluster recover; for that file itself, restore runs it")
	bundleDirectory := flags.String("bundle", "", "the aggregator's bundle directory")
	dataDirectory := flags.String("data-dir", "", "the aggregator's new data directory")
	flags.BoolVar(&options.SkipsRecovery, "skip-recover", false,
		"do without cluster recover: to test a backup, or if every copy of the root key is lost")
	flags.String("issued", "", "")
	cobra.CheckErr(errors.Join(flags.MarkDeprecated("issued", "the catalog lists the certificates"),
		command.MarkFlagRequired("from"), command.MarkFlagRequired("bundle"), command.MarkFlagRequired("data-dir")))

	command.RunE = func(command *cobra.Command, _ []string) error {
		if *catalogPath == "" && options.SkipsRecovery {
			return errors.New("set --catalog to the newest catalog.json that you have, such as the bundle's or the backup's")
		}
		if *catalogPath == "" {
			return fmt.Errorf("set --catalog, because the backup and the bundle may lack a revocation: %w",
				backup.ErrNotRecovered)
		}
		nodeBundle, err := bundle.Load(*bundleDirectory)
		if err != nil {
			return err
		}
		selected, err := backup.Open(*source)
		if err != nil {
			return err
		}
		if directory := filepath.Dir(*catalogPath); !options.SkipsRecovery && bundle.IsOutputDirectory(directory) {
			if err := recoverForRestore(command, directory, selected); err != nil {
				return err
			}
		}
		options.Content, err = backup.ReadCatalog(*catalogPath)
		if err != nil {
			return err
		}
		stores, err := selected.Restore(nodeBundle, options, *dataDirectory)
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "restored and checked the %d stores of %s as of %s, from %s\n",
			len(stores), nodeBundle.ID, selected.StartTime.Format(time.RFC3339), selected.Path)
		fmt.Fprintln(command.OutOrStdout(), "each is unavailable until its gateway reconnects or you clear its gaps, "+
			"unless it was revoked before the backup")
		return nil
	}
	rootCommand.AddCommand(command)
}

func recoverForRestore(command *cobra.Command, outputDirectory string, selected *backup.Backup) error {
	o, err := operator.Open(outputDirectory, command.OutOrStdout())
	if err != nil {
		return err
	}
	defer o.Close()
	return o.Recover(command.Context(), operator.RecoverOptions{Backup: selected})
}
