package main

import (
	"context"
	"runtime/debug"
	"sync"

	"github.com/spf13/cobra"

	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/operator"
)

var clusterCommand = &cobra.Command{
	Use:   "cluster",
	Short: "Change a running chain: its chain file, aggregators, gateways and certificates",
	Long:  "Change a running chain from any copy of the output directory. Rerun an interrupted command to resume it.",
}

type clusterProcedure func(ctx context.Context, o *operator.Operator, arguments []string) error

// addClusterCommand adds a subcommand that runs procedure on the locked output directory.
func addClusterCommand(use, summary string, check cobra.PositionalArgs, procedure clusterProcedure) *cobra.Command {
	var outputDirectory string
	command := &cobra.Command{Use: use, Short: summary, Args: check}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		debug.SetGCPercent(400) // Nearly all that a command allocates stays live: the catalogs and the parsed chain file.
		o, err := operator.Open(outputDirectory, command.OutOrStdout())
		if err != nil {
			return err
		}
		defer o.Close()
		o.Warnings = command.ErrOrStderr()
		return procedure(command.Context(), o, arguments)
	}
	addChainDirectoryFlag(command, &outputDirectory)
	command.Flags().StringVar(&outputDirectory, "output-dir", outputDirectory, "the same as --chain-dir")
	command.MarkFlagsMutuallyExclusive("chain-dir", "output-dir")
	clusterCommand.AddCommand(command)
	return command
}

// The commands that apply the chain file.
func init() {
	rootCommand.AddCommand(clusterCommand)
	var chainFilePath string
	var isRemovalConfirmed, isOverwriteConfirmed, isDryRun, isLost bool
	readFile := sync.OnceValues(func() (*chainfile.File, error) { return chainfile.ReadFile(chainFilePath) })
	addCommand := func(use, summary string, check cobra.PositionalArgs, procedure clusterProcedure) *cobra.Command {
		command := addClusterCommand(use, summary, check,
			func(ctx context.Context, o *operator.Operator, arguments []string) error {
				o.IsRemovalConfirmed, o.IsOverwriteConfirmed = isRemovalConfirmed, isOverwriteConfirmed
				o.ReadChainFile = func(string) (*chainfile.File, error) { return readFile() }
				return procedure(ctx, o, arguments)
			})
		// A large chain file takes as long to parse as the output directory takes to open.
		command.PreRun = func(*cobra.Command, []string) { go func() { _, _ = readFile() }() }
		addChainFlag(command, &chainFilePath)
		command.Flags().BoolVar(&isOverwriteConfirmed, "confirm-overwrite", false,
			"accept a chain file that overwrites edits from another copy of the output directory")
		command.Flags().BoolVar(&isRemovalConfirmed, "confirm-removal", false,
			"accept a chain file that no longer lists a store or category that has data")
		return command
	}

	apply := addCommand("apply", "Send the edited chain file to all nodes, without moving shards", cobra.NoArgs,
		func(ctx context.Context, o *operator.Operator, _ []string) error {
			if isDryRun {
				return o.PreviewChanges(ctx, chainFilePath)
			}
			return o.Apply(ctx, chainFilePath)
		})
	apply.Flags().BoolVar(&isDryRun, "dry-run", false, "only show the changes, and what each does to history")

	addCommand("rebalance", "Move shards after a change of weights, zones or replication_factor", cobra.NoArgs,
		func(ctx context.Context, o *operator.Operator, _ []string) error {
			return o.Rebalance(ctx, chainFilePath, operator.MembershipChange{})
		})
	addCommand("add-aggregator ID...", "Move shards to aggregators that were added to the chain file",
		cobra.MinimumNArgs(1), func(ctx context.Context, o *operator.Operator, ids []string) error {
			return o.Rebalance(ctx, chainFilePath, operator.MembershipChange{AddedIDs: ids})
		})
	remove := addCommand("remove-aggregator ID...", "Move shards off aggregators that were deleted from the chain file",
		cobra.MinimumNArgs(1), func(ctx context.Context, o *operator.Operator, ids []string) error {
			return o.Rebalance(ctx, chainFilePath, operator.MembershipChange{RemovedIDs: ids, IsLost: isLost})
		})
	replace := addCommand("replace-aggregator OLD_ID NEW_ID",
		"Move one aggregator's shards to its replacement in the chain file", cobra.ExactArgs(2),
		func(ctx context.Context, o *operator.Operator, ids []string) error {
			return o.ReplaceAggregator(ctx, chainFilePath, ids[0], ids[1], isLost)
		})
	for _, command := range []*cobra.Command{remove, replace} {
		command.Flags().BoolVar(&isLost, "lost", false,
			"assert that the departing aggregator is gone for good, and not only cut off")
	}
}
