package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/storesum/storesum/internal/buildinfo"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

func init() {
	rootCommand.Version = fmt.Sprintf("%s (%s, %s/%s, protocol version %d, catalog format %d)",
		buildinfo.GetVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH, wire.ProtocolVersion, chain.CatalogFormat)
	rootCommand.SetVersionTemplate("storesum {{.Version}}\n")
	rootCommand.AddCommand(&cobra.Command{
		Use:   "version",
		Short: "Print the version of this binary",
		Args:  cobra.NoArgs,
		Run: func(command *cobra.Command, _ []string) {
			fmt.Fprintln(command.OutOrStdout(), "storesum", rootCommand.Version)
		},
	})
}
