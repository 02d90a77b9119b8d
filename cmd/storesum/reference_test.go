package main

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

const (
	referencePath   = "../../docs/reference/commands.md"
	updateCommand   = "go test ./cmd/storesum -update"
	referenceHeader = "# Commands\n\n`" + updateCommand + "` generates this page from the commands' help. " +
		"For the benchmarks, see `storesum bench --help` and [their method](../../bench/README.md).\n"
)

var updatesReference = flag.Bool("update", false, "rewrite "+referencePath)

// formatReference returns one Markdown section for each runnable descendant of parent.
func formatReference(parent *cobra.Command) string {
	var page strings.Builder
	for _, command := range parent.Commands() {
		if !command.IsAvailableCommand() {
			continue
		}
		if command.Runnable() {
			fmt.Fprintf(&page, "\n## %s\n\n```text\n%s\n\n%s```\n",
				command.CommandPath(), cmp.Or(command.Long, command.Short), command.UsageString())
		}
		page.WriteString(formatReference(command))
	}
	return page.String()
}

// The page omits benchCommand, which only main adds to rootCommand.
func TestCommandReferenceIsCurrent(t *testing.T) {
	expected := referenceHeader + formatReference(rootCommand)
	if *updatesReference {
		if err := os.WriteFile(referencePath, []byte(expected), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	actual, err := os.ReadFile(referencePath)
	if err != nil {
		t.Fatal(err)
	}
	if string(actual) != expected {
		t.Errorf("%s differs from the commands' help; run %s", referencePath, updateCommand)
	}
}
