package main

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/storesum/storesum/internal/bundle"
)

func init() {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the state of the aggregators, and the health of the stores as they see it",
		Long: "Show the state of the aggregators, and the health of the stores as they see it.\nThe exit status is 1 " +
			"if an aggregator is unreachable, not ready, without a quorum for reads or writes,\nor has an expired " +
			"certificate, or if a --gateway is unreachable or disconnected.",
		Args: cobra.NoArgs,
	}
	access := addAccessFlags(command)
	addAggregatorFlags(command, access)
	addGatewayFlags(command, access)
	isJSON := command.Flags().Bool("json", false, "print each node's full status, and every store, as JSON")
	includeAllStores := command.Flags().Bool("stores", false, "list every store, not only the first with a problem")
	timeout := command.Flags().Duration("timeout", 5*time.Second, "time limit for each node")

	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		nodes, err := access.OpenNodes(access.StoreBundle == "" || len(access.AggregatorAddresses) > 0, *timeout)
		if err != nil {
			return err
		}
		if len(nodes.Aggregators) > 0 {
			access.TokenFileName = bundle.OperatorTokenFile
			if endpoints, err := access.OpenAggregators(); err == nil { // An analyst's directory has no such file.
				nodes.OperatorAggregators = endpoints
			}
		}
		catalog, err := access.ReadCatalog()
		if err != nil {
			return err
		}
		report, table := nodes.GetStatus(command.Context()), command.OutOrStdout()
		report.ChainRevision = catalog.Revision
		defer func() { err = errors.Join(err, followRevision(command.Context(), access, report.FindNewestRevision())) }()
		if *isJSON {
			table = io.Discard
			err = printIndentedJSON(command, report)
		}
		unhealthyCount := report.WriteTable(table)
		report.WriteStores(table, *includeAllStores)
		if unhealthyCount > 0 {
			return fmt.Errorf("%d of %d nodes are unhealthy", unhealthyCount, len(nodes.Aggregators)+len(nodes.Stores))
		}
		return err
	}
	rootCommand.AddCommand(command)
}
