// Command storesum runs the nodes, clients and tools of a storesum chain.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// Each command file adds its command to one of these in an init function.
var (
	rootCommand = &cobra.Command{
		Use:               "storesum",
		Short:             "Chain-wide retail analytics from privacy-safe store summaries",
		SilenceUsage:      true,
		SilenceErrors:     true,
		PersistentPreRunE: refuseStandardStreams,
	}
	benchCommand = &cobra.Command{Use: "bench", Short: "Run a benchmark"}
)

// standardStreamPath is standard output in --output, and standard input as the token of enrol.
const standardStreamPath = "-"

// refuseStandardStreams keeps every other flag from reading or creating a path named standardStreamPath.
func refuseStandardStreams(command *cobra.Command, _ []string) (err error) {
	command.Flags().Visit(func(flag *pflag.Flag) {
		if flag.Value.String() == standardStreamPath && flag.Name != "output" {
			err = fmt.Errorf("--%s does not take - for standard input or output", flag.Name)
		}
	})
	return err
}

func main() {
	cobra.EnableTraverseRunHooks = true
	rootCommand.AddCommand(benchCommand)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := rootCommand.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "storesum:", err)
		os.Exit(1)
	}
}
