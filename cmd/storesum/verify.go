package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/storesum/storesum/internal/operator/backup"
	"github.com/storesum/storesum/internal/operator/inspect"
)

func init() {
	command := &cobra.Command{
		Use:   "verify",
		Short: "Compare the stores' released totals with every replica",
		Long: "Compare each store's version, digest and totals on every replica, with the released totals of its gateway\n" +
			"if that is listed, and with a backup. The report names each store that it could not check.\n" +
			"The exit status is 1 if any copy differs, lags or cannot be read, or if a store that has opened has no data.",
		Example: "  storesum verify --chain-dir bundles --gateways-file gateways.txt --backup /mnt/backups",
		Args:    cobra.NoArgs,
	}
	access := addAccessFlags(command)
	addAggregatorFlags(command, access)
	addGatewayFlags(command, access)
	var options inspect.VerifyOptions
	flags := command.Flags()
	isJSON := flags.Bool("json", false, "print the report as JSON")
	flags.DurationVar(&options.MaxWait, "wait", 10*time.Second, "how long to retry stores that have not passed")
	timeout := flags.Duration("timeout", time.Minute, "time limit for each request")
	backupPath := flags.String("backup", "", "require at least the versions of this backup, or of a directory's newest")

	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		nodes, err := access.OpenNodes(true, *timeout)
		if err != nil {
			return err
		}
		catalog, err := access.ReadCatalog()
		if err != nil {
			return err
		}
		options.ChainRevision = catalog.Revision
		if *backupPath != "" {
			selected, err := backup.Open(*backupPath)
			if err != nil {
				return err
			}
			options.Backup, options.ReadBackupFootfall = selected.ListStores(), selected.ReadFootfall
			options.BackupFirstDays, err = selected.ListFirstDays()
			if err != nil {
				return err
			}
		}
		report, err := nodes.Verify(command.Context(), options)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, followRevision(command.Context(), access, report.NewestRevision)) }()
		if *isJSON {
			err = printIndentedJSON(command, report)
		} else {
			report.WriteText(command.OutOrStdout())
		}
		if len(report.Problems) > 0 {
			return fmt.Errorf("verification failed; problem count: %d", len(report.Problems))
		}
		return err
	}
	rootCommand.AddCommand(command)
}
