package main

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/storesum/storesum/internal/gateway/enrolment"
)

const maxEnrolmentTokenBytes = 64 << 10

func init() {
	command := &cobra.Command{
		Use:     "enrol --bundle DIR TOKEN",
		Aliases: []string{"enroll"},
		Short:   "Create a store's bundle on its gateway machine, from a one-time token",
		Long: "Create a store's bundle on its gateway machine, from a token of storesum cluster invite. " +
			"The key is generated here.\nA TOKEN of - is read from standard input. It is safe to rerun the command.",
		Args: cobra.MinimumNArgs(1),
	}
	directory := command.Flags().String("bundle", "", "directory to write, and then to pass to storesum gateway")
	overrides := command.Flags().StringToString("aggregator-address", nil,
		"ID=ADDR overrides an aggregator's sync address (repeatable)")
	cobra.CheckErr(command.MarkFlagRequired("bundle"))

	command.RunE = func(command *cobra.Command, arguments []string) error {
		token := strings.Join(arguments, " ")
		if token == standardStreamPath {
			input, err := io.ReadAll(io.LimitReader(command.InOrStdin(), maxEnrolmentTokenBytes))
			if err != nil {
				return err
			}
			token = string(input)
		}
		storeID, err := enrolment.CreateBundle(command.Context(), token, *directory, *overrides)
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "enrolled store %s; its bundle is in %s\n", storeID, *directory)
		return nil
	}
	rootCommand.AddCommand(command)
}
