package main

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"github.com/storesum/storesum/internal/feed"
	"github.com/storesum/storesum/internal/operator/inspect"
)

func init() {
	command := &cobra.Command{
		Use:   "feed (--postgres URL | --parquet DIRECTORY)",
		Short: "Keep SQL tables of the chain's figures current, in PostgreSQL or as Parquet files",
		Args:  cobra.NoArgs,
		Example: `  storesum feed --chain-dir bundles --postgres postgres://storesum@warehouse/sales
  storesum feed --chain-dir bundles --parquet sales --once && duckdb -init sales/views.sql`,
	}
	access, flags, f := addAccessFlags(command), command.Flags(), &feed.Feed{}
	addAggregatorFlags(command, access)
	postgresURL := flags.String("postgres", "", "`URL` of the database; PGPASSWORD or ~/.pgpass can hold the password")
	parquetDirectory := flags.String("parquet", "", "`directory` for the files, manifest.json and views.sql")
	command.MarkFlagsMutuallyExclusive("postgres", "parquet")
	flags.BoolVar(&f.Once, "once", false, "stop when the tables have caught up")
	flags.DurationVar(&f.Interval, "interval", 2*time.Second, "pause between two checks for changes")
	flags.DurationVar(&f.Timeout, "timeout", time.Minute,
		"time limit of a request; --once fails after this long without progress")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if f.Interval <= 0 || f.Timeout <= 0 {
			return fmt.Errorf("--interval is %s and --timeout is %s; both must be positive", f.Interval, f.Timeout)
		}
		if *postgresURL+*parquetDirectory == "" {
			return errors.New("pass --postgres URL or --parquet DIRECTORY")
		}
		reader := &inspect.ChangeReader{Access: access}
		err := reader.Refresh()
		if err != nil {
			return err
		}
		defer reader.Close()
		if *postgresURL != "" {
			f.Destination, err = feed.NewPostgresDestination(*postgresURL, f.GetTransactionTimeout())
		} else {
			f.Destination, err = feed.NewParquetDestination(*parquetDirectory)
		}
		if err != nil {
			return err
		}
		defer f.Destination.Close()
		f.ReadChanges, f.Logger = reader.ReadChanges, slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
		return f.Run(command.Context())
	}
	rootCommand.AddCommand(command)
}
