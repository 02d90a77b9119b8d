package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/storesum/storesum/internal/operator/backup"
	"github.com/storesum/storesum/internal/pki"
)

func init() {
	command := &cobra.Command{
		Use:   "restore",
		Short: "Write and check one aggregator's data directory from a backup",
		Long: "Write and check one aggregator's data directory from a backup. It contacts no node and overwrites nothing.\n" +
			"Run it for each aggregator, and then start them. The stores send what is newer than the backup.",
		Example: "  storesum restore --from /mnt/backups --catalog catalog.json --issued issued.json \\\n" +
			"    --bundle /etc/storesum/bundle --data-dir /var/lib/storesum",
		Args: cobra.NoArgs,
	}
	source := command.Flags().String("from", "", "a backup, or a directory of backups for the newest one")
	catalogPath := command.Flags().String("catalog", "", "a fresh copy of catalog.json in the output directory (required)")
	issuedPath := command.Flags().String("issued", "",
		"a fresh copy of authority/issued.json in the output directory, which shows the stores that were retired")
	bundleDirectory := command.Flags().String("bundle", "", "the aggregator's bundle directory")
	dataDirectory := command.Flags().String("data-dir", "", "the aggregator's new data directory")
	cobra.CheckErr(errors.Join(
		command.MarkFlagRequired("from"), command.MarkFlagRequired("bundle"), command.MarkFlagRequired("data-dir")))

	command.RunE = func(command *cobra.Command, _ []string) error {
		if *catalogPath == "" {
			return errors.New("set --catalog to a fresh copy of catalog.json in the output directory: " +
				"the backup and the bundle may lack a revocation, which a restore from them alone would undo")
		}
		catalog, err := backup.ReadCatalog(*catalogPath)
		if err != nil {
			return err
		}
		options := backup.RestoreOptions{Catalog: catalog, Time: time.Now()}
		if *issuedPath != "" {
			options.Issued, err = pki.ReadIssued(*issuedPath)
			if err != nil {
				return err
			}
		}
		nodeBundle, err := pki.Load(*bundleDirectory)
		if err != nil {
			return err
		}
		selected, err := backup.Open(*source)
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
			"unless --issued shows that it was revoked before the backup")
		return nil
	}
	rootCommand.AddCommand(command)
}
