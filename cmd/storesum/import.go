package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/importer"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/operator/inspect"
)

type importFlags struct {
	bundleDirectory, gatewayAddress, mappingPath, totalsPath, format string
	isDryRun, isJSON                                                 bool
	sendOptions                                                      importer.SendOptions
}

func init() {
	var options importFlags
	command := &cobra.Command{
		Use:   "import [FILE...]",
		Short: "Record a store's till exports at its gateway",
		Long: `Reads JSON Lines, line-item CSV or ARTS POSLog XML and records the transactions, oldest first,
then closes the days that have ended. Give the files of all lanes in one command. Repeated and overlapping files
count once.

An imported day is exact only with --totals or --trust-files; otherwise it is unverified. A day that would differ
from its totals is refused. --totals without files verifies the days of earlier imports.

The exit status is 1 if a receipt was rejected or a day differs; everything else is recorded.
docs/reference/import-mapping.md describes the mapping file.`,
		Example: `  storesum import --bundle bundles/stores/S0001 --mapping till.yaml --dry-run january.csv
  storesum import --bundle bundles/stores/S0001 --mapping till.yaml --gateway 127.0.0.1:7600 \
    --totals daily-reports.csv january.csv`,
		Args: cobra.ArbitraryArgs,
		RunE: options.runImport,
	}
	flags := command.Flags()
	flags.StringVar(&options.bundleDirectory, "bundle", "", "the store's bundle directory")
	flags.StringVar(&options.gatewayAddress, "gateway", "", "address of the store's gateway")
	flags.StringVar(&options.mappingPath, "mapping", "", "mapping file, required for CSV and POSLog")
	flags.StringVar(&options.totalsPath, "totals", "",
		"CSV of the tills' daily reports: date, sales_cents, refund_cents, footfall and optionally transaction_count")
	flags.BoolVar(&options.sendOptions.TrustsFiles, "trust-files", false,
		"assert that the files have every transaction of their days, which are then exact without --totals")
	flags.StringVar(&options.format, "format", "", "jsonl, csv or poslog (default: by each file's content)")
	flags.BoolVar(&options.isDryRun, "dry-run", false,
		"record nothing; report the identified share and the folding to expect")
	flags.BoolVar(&options.isJSON, "json", false, "print the full report as JSON")
	flags.BoolVar(&options.sendOptions.KeepsDaysOpen, "no-close", false,
		"leave the days that have ended open, for tills that have yet to send their sales")
	flags.BoolVar(&options.sendOptions.SkipsIDCheck, "no-id-check", false,
		"do not search for receipts that the gateway has under other ids")
	cobra.CheckErr(command.MarkFlagRequired("bundle"))
	command.MarkFlagsOneRequired("gateway", "dry-run")
	command.MarkFlagsMutuallyExclusive("no-close", "totals")
	command.MarkFlagsMutuallyExclusive("no-close", "trust-files")
	rootCommand.AddCommand(command)
}

func (f *importFlags) runImport(command *cobra.Command, paths []string) error {
	if len(paths) == 0 && f.totalsPath == "" {
		return errors.New("import needs at least one FILE, or --totals")
	}
	if slices.Contains(paths, standardStreamPath) || f.totalsPath == standardStreamPath {
		return errors.New("import does not take - for standard input, since it reads its input twice; save it to a file")
	}
	delayFirstCollection()
	store, err := bundle.Load(f.bundleDirectory)
	if err != nil {
		return err
	}
	if store.IsAggregator {
		return fmt.Errorf("--bundle %s belongs to aggregator %s; expected a store's bundle",
			f.bundleDirectory, store.ID)
	}
	options := importer.Options{Catalog: store.Catalog, Format: f.format, TotalsPath: f.totalsPath}
	var gateway *client.Gateway
	if !f.isDryRun {
		access := inspect.Access{
			StoreBundle: f.bundleDirectory, Gateways: []string{f.gatewayAddress}, SeeksLocalTokens: true,
		}
		nodes, err := access.OpenNodes(false, 0)
		if err != nil {
			return err
		}
		gateway = nodes.Stores[0].Gateway
		options.Catalog, err = importer.FetchCatalog(command.Context(), gateway, store.Catalog)
		if err != nil {
			return err
		}
	}
	if f.mappingPath != "" {
		options.Mapping, err = mapping.ReadFile(f.mappingPath)
		if err != nil {
			return err
		}
	}
	transactions, err := importer.Read(command.Context(), paths, options)
	if err != nil {
		return err
	}
	onProgress := startProgressBar(command, transactions.CountTransactions())
	var report *importer.Report
	if f.isDryRun {
		report, err = transactions.DryRun(command.Context(), onProgress)
	} else {
		f.sendOptions.OnProgress = onProgress
		report, err = transactions.Send(command.Context(), gateway, f.sendOptions)
	}
	if err != nil {
		return err
	}
	if !f.isJSON {
		report.WriteText(command.OutOrStdout())
	} else if err := printIndentedJSON(command, report); err != nil {
		return err
	}
	return checkImportReport(report)
}

// checkImportReport fails if the import has rejected a record, or a day differs from its totals.
func checkImportReport(report *importer.Report) error {
	if len(report.Mismatches) > 0 {
		return fmt.Errorf("days that differ: %d; check the rejected and skipped records, that the files of all lanes are "+
			"given whole, and that the totals exclude tax. %s", len(report.Mismatches), report.Mismatches[0])
	}
	if len(report.Rejected) > 0 {
		return fmt.Errorf("rejected records: %d; correct them and run the import again with --totals, or end their "+
			"gaps with POST /v1/rejected/resolve if they are no sales. The first: %s",
			len(report.Rejected), report.Rejected[0].Message)
	}
	return nil
}

// startProgressBar returns a function that advances the bar, which is shown only on a terminal.
func startProgressBar(command *cobra.Command, transactionCount int) func(int) {
	if !term.IsTerminal(int(os.Stderr.Fd())) {
		return func(int) {}
	}
	bar := progressbar.NewOptions(max(transactionCount, 1), progressbar.OptionSetWriter(command.ErrOrStderr()),
		progressbar.OptionSetDescription("transactions"), progressbar.OptionShowCount(),
		progressbar.OptionThrottle(time.Second/4), progressbar.OptionClearOnFinish())
	return func(count int) { _ = bar.Add(count) } // A failed write of the bar does not affect the import.
}
