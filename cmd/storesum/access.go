package main

import (
	"cmp"
	"encoding/json"
	"os"

	"github.com/spf13/cobra"

	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/operator/inspect"
)

// addAccessFlags adds the flags that every client command has.
func addAccessFlags(command *cobra.Command) *inspect.Access {
	access := &inspect.Access{Token: os.Getenv("STORESUM_TOKEN"), TokenFileName: bundle.AnalystTokenFile}
	addChainDirectoryFlag(command, &access.Directory)
	command.Flags().StringVar(&access.CAPath, "ca-file", "",
		"certificate of the chain's authority (default: ca.pem in --chain-dir)")
	return access
}

func addChainDirectoryFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "chain-dir", cmp.Or(os.Getenv("STORESUM_CHAIN_DIR"), "."),
		"output directory of storesum init, with addresses, tokens and ca.pem (also STORESUM_CHAIN_DIR)")
}

func addAggregatorFlags(command *cobra.Command, access *inspect.Access) {
	command.Flags().StringSliceVar(&access.AggregatorAddresses, "aggregator", nil,
		"aggregator URL or HOST:PORT; repeatable (default: all in --chain-dir)")
	command.Flags().StringVar(&access.TokenPath, "token-file", "",
		"file with the token (default: STORESUM_TOKEN, else "+access.TokenFileName+" in --chain-dir)")
}

func addGatewayFlags(command *cobra.Command, access *inspect.Access) {
	command.Flags().StringArrayVar(&access.Gateways, "gateway", nil,
		"STORE=ADDRESS of a gateway; repeatable. With --bundle, the address alone")
	command.Flags().StringVar(&access.GatewaysPath, "gateways-file", "", "file with one STORE=ADDRESS per line")
	command.Flags().StringVar(&access.StoreBundle, "bundle", "",
		"one store's bundle directory, to use instead of --chain-dir at that store")
}

func printIndentedJSON(command *cobra.Command, value any) error {
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
