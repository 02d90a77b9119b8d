package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/aggregator/export"
	"github.com/storesum/storesum/internal/operator/inspect"
	"github.com/storesum/storesum/internal/queryflags"
)

// queryOptions holds the flags that query and export share.
type queryOptions struct {
	query                  *client.Query
	formatName, outputPath string
	requiresComplete       bool
	access                 *inspect.Access
}

func init() {
	addQueryCommand(&cobra.Command{
		Use:   "query (--from DATE [--to DATE] | --range NAME)",
		Short: "Query the chain's totals, as ids and minor units",
		Example: `  storesum query --chain-dir bundles --from 2027-01-01 --to 2027-01-07 --group-by region,category
  storesum query --chain-dir bundles --from 2027-01-07 --group-by store --order-by -sales_cents --limit 10
  storesum query --chain-dir bundles --from 2027-01-01 --to 2027-01-31 --group-by day,store --output january.parquet
  storesum query --chain-dir bundles --range last_week --group-by attribute.format --compare-days 7 \
    --also-compare-days 364 --columns sales_cents,sales_cents_change_bp,sales_cents_change_bp_2`,
	}, "table (default), csv, json, xlsx or parquet", "standard output", runQuery)
	addQueryCommand(&cobra.Command{
		Use:   "export (--from DATE [--to DATE] | --range NAME)",
		Short: "Save a query as one table with names, currency amounts and dates",
		Example: `  storesum export --chain-dir bundles --range last_week --group-by store --order-by -sales_cents
  storesum export --chain-dir bundles --from 2027-01-01 --to 2027-01-31 --group-by day,region --output january.csv`,
	}, "xlsx (default), csv or parquet", "a file named after the dimensions, range and status", runExport)
}

func addQueryCommand(
	command *cobra.Command, formats, defaultOutput string,
	run func(context.Context, *client.Analyst, *queryOptions) error,
) {
	access, flags := addAccessFlags(command), command.Flags()
	addAggregatorFlags(command, access)
	options := &queryOptions{query: queryflags.AddFlags(flags)}
	command.MarkFlagsOneRequired("from", "range")
	flags.StringVar(&options.formatName, "format", "", formats+"; the extension of --output also selects it")
	flags.StringVarP(&options.outputPath, "output", "o", "",
		"write to this file, or with - to standard output (default: "+defaultOutput+")")
	flags.BoolVar(&options.requiresComplete, "require-complete", false,
		"exit with status 1, after the output, if the result is partial")
	timeout := flags.Duration("timeout", time.Minute, "time limit of the query")

	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		delayFirstCollection()
		analyst, err := access.OpenAnalyst()
		if err != nil {
			return err
		}
		defer analyst.Close()
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		options.access = access
		options.query.To = cmp.Or(options.query.To, options.query.From)
		options.formatName = cmp.Or(options.formatName, strings.TrimPrefix(filepath.Ext(options.outputPath), "."))
		return run(ctx, analyst, options)
	}
	rootCommand.AddCommand(command)
}

func runQuery(ctx context.Context, analyst *client.Analyst, options *queryOptions) (err error) {
	format, err := options.selectRawFormat()
	if err != nil {
		return err
	}
	options.outputPath = cmp.Or(options.outputPath, standardStreamPath)
	if err := options.checkTerminal(format); err != nil {
		return err
	}
	result, err := analyst.Query(ctx, options.query)
	if err != nil {
		return fmt.Errorf("query: %w", err)
	}
	defer func() { err = errors.Join(err, followRevision(ctx, options.access, result.ChainRevision)) }()
	if err := options.writeResult(format, result); err != nil {
		return err
	}
	isStatusShown := format.Name == export.Table.Name && options.outputPath == standardStreamPath
	return options.reportStatus(result.Status, isStatusShown)
}

func runExport(ctx context.Context, analyst *client.Analyst, options *queryOptions) error {
	format, err := export.FindReadableFormat(cmp.Or(options.formatName, export.XLSX.Name))
	if err := cmp.Or(err, options.checkTerminal(format)); err != nil {
		return err
	}
	file, err := analyst.Export(ctx, options.query, format.Name)
	if err != nil {
		return fmt.Errorf("export: %w", err)
	}
	if err := writeOutput(cmp.Or(options.outputPath, file.Name), net.Buffers{file.Content}); err != nil {
		return err
	}
	if options.outputPath == "" {
		fmt.Println(file.Name)
	}
	return options.reportStatus(file.Status, false)
}

func (o *queryOptions) reportStatus(status string, isStatusShown bool) error {
	switch {
	case status == client.StatusComplete:
	case o.requiresComplete:
		return fmt.Errorf("the result has status %s, and --require-complete is set", status)
	case !isStatusShown:
		fmt.Fprintf(os.Stderr, "storesum: warning: the result has status %s; the output lists its coverage\n", status)
	}
	return nil
}

func (o *queryOptions) selectRawFormat() (export.Format, error) {
	if name := o.formatName; name == "" || name == "txt" || strings.EqualFold(name, export.Table.Name) {
		return export.Table, nil
	}
	format, err := export.FindFormat(o.formatName)
	if err != nil {
		return format, fmt.Errorf("%w (or table); set --format", err)
	}
	return format, nil
}

func (o *queryOptions) checkTerminal(format export.Format) error {
	isBinary := format.Name == export.XLSX.Name || format.Name == export.Parquet.Name
	if isBinary && o.outputPath == standardStreamPath && term.IsTerminal(int(os.Stdout.Fd())) {
		return fmt.Errorf("format %s is binary; set --output to a file, or redirect standard output", format.Name)
	}
	return nil
}

func (o *queryOptions) writeResult(format export.Format, result *client.Result) error {
	if o.outputPath == standardStreamPath {
		return format.Write(os.Stdout, o.query, result)
	}
	// Encoding comes first, so that its failure leaves an existing file intact.
	var content chunkList
	if err := format.Write(&content, o.query, result); err != nil {
		return err
	}
	return writeOutput(o.outputPath, content.Buffers)
}

func writeOutput(path string, content net.Buffers) (err error) {
	file := os.Stdout
	if path != standardStreamPath {
		file, err = os.Create(path)
	}
	if err != nil {
		return err
	}
	_, err = content.WriteTo(file)
	return errors.Join(err, file.Close())
}

// chunkList collects output without the repeated copies of a growing bytes.Buffer.
type chunkList struct{ net.Buffers }

func (l *chunkList) Write(data []byte) (int, error) {
	l.Buffers = append(l.Buffers, bytes.Clone(data))
	return len(data), nil
}
