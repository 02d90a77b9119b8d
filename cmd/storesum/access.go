package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/operator"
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

// followRevision keeps the next command from sending a token to a node that revision has revoked, if the directory
// lacks that revision. An update of the whole directory sends the operator token, so only a command that already uses
// that token tries it. It returns an error only for a revocation that it has learned and cannot save.
func followRevision(ctx context.Context, access *inspect.Access, revision uint64) error {
	if len(access.AggregatorAddresses) > 0 {
		return nil
	}
	usesOperatorToken := access.TokenFileName == bundle.OperatorTokenFile && access.TokenPath == "" && access.Token == ""
	cached, err := catalogfile.ReadShared(filepath.Join(access.Directory, catalogfile.FileName))
	if isCurrent := err != nil || cached.Revision >= revision; isCurrent {
		return nil
	}
	if usesOperatorToken && bundle.IsOutputDirectory(access.Directory) {
		if err := refreshOutputDirectory(ctx, access.Directory); err != nil {
			fmt.Fprintf(os.Stderr, "storesum: warning: %s lacks chain revision %d: %v\n", access.Directory, revision, err)
		}
	}
	err = access.LearnRevocations(ctx, revision)
	if errors.Is(err, inspect.ErrNoRevocationList) { // The next command asks again.
		fmt.Fprintf(os.Stderr, "storesum: warning: %s lacks chain revision %d: %v\n", access.Directory, revision, err)
		return nil
	}
	return err
}

func refreshOutputDirectory(ctx context.Context, directory string) error {
	const timeout = 5 * time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	o, err := operator.Open(directory, io.Discard)
	if err != nil {
		return err
	}
	return errors.Join(o.RefreshCache(ctx), o.Close())
}

func printIndentedJSON(command *cobra.Command, value any) error {
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
