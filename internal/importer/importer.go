// Package importer reads one store's till exports (JSON Lines, line-item CSV and ARTS POSLog XML) and
// records them at its gateway. The importer keeps no state: it derives each id from the receipt, and compares
// the receipts with what the gateway has recorded, so a repeated import counts once.
package importer

import (
	"cmp"
	"context"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/importer/csvfile"
	"github.com/storesum/storesum/internal/importer/dayreport"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
)

// Options configures Read.
type Options struct {
	// Catalog is the catalog of the store's bundle.
	Catalog *chain.Catalog
	// Mapping may be nil for JSON Lines.
	Mapping *mapping.Mapping
	// Format is jsonl, csv or poslog. If it is empty, each file's first character selects the format.
	Format string
	// TotalsPath names the file with the tills' daily reports, or is empty.
	TotalsPath string
}

// Import holds the transactions of some files.
type Import struct {
	*mapping.Settings
	sources []*receipt.Source
	// entries is in the order of CompareEntries, which does not depend on the order of the files or their rows.
	// Their ids are distinct.
	entries []*receipt.Entry
	// emptyEntries holds the receipts that have no item.
	emptyEntries []*receipt.Entry
	rejections   []receipt.RejectedRecord
	// conflictingLines holds the JSON lines that reuse the id of an entry. The gateway rejects them and keeps them for
	// a resubmission.
	conflictingLines []*receipt.Entry
	// statedTotals holds the rows of the totals file, and is nil without one.
	statedTotals map[cell.Day]dayreport.Totals
	// plausibleDays is set by rejectImplausibleDates.
	plausibleDays cell.DayRange
	// report holds the counts that do not depend on the gateway.
	report Report
}

// Read parses the files at paths. It fails, before anything is recorded, if a file is unreadable as a whole.
// Bad rows go to the report instead.
func Read(ctx context.Context, paths []string, options Options) (*Import, error) {
	shared, err := mapping.NewSettings(options.Catalog, options.Mapping)
	if err != nil {
		return nil, err
	}
	sources := make([]*receipt.Source, len(paths))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	totalsFile := receipt.NewSource(ctx, shared, options.TotalsPath)
	if options.TotalsPath != "" {
		group.Go(func() error { return totalsFile.ReadFile(csvfile.ReadTotals) })
	}
	for index, path := range paths {
		sources[index] = receipt.NewSource(ctx, shared, path)
		group.Go(func() error {
			return sources[index].ReadFile(func(s *receipt.Source) error { return readExport(s, options.Format) })
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	i, err := combineSources(shared, sources, totalsFile)
	if err == nil {
		err = i.checkTaxFlags()
	}
	if err != nil {
		return nil, err
	}
	return i, nil
}

func combineSources(shared *mapping.Settings, sources []*receipt.Source, totalsFile *receipt.Source) (*Import, error) {
	err := cmp.Or(checkOneCurrency(append(sources, totalsFile)), checkOwnStoreValues(shared, sources),
		checkStoreSpellings(shared, sources), checkStoreSpellings(shared, []*receipt.Source{totalsFile}))
	if err != nil {
		return nil, err
	}
	i := &Import{Settings: shared, sources: sources, statedTotals: totalsFile.Totals}
	for _, s := range sources {
		i.addSource(s)
	}
	if err := i.checkChainCurrency(); err != nil {
		i.report.Warnings = append(i.report.Warnings, err.Error())
	}
	slices.SortStableFunc(i.entries, receipt.CompareEntries)
	i.removeCopies()
	i.removeCopiesWithoutSeconds()
	i.omitVoidsOfEmptyReceipts()
	i.sumOmissions()
	return i, nil
}

// CountTransactions returns the number of distinct transactions in the files.
func (i *Import) CountTransactions() int { return countParts(i.entries) }

func countParts(entries []*receipt.Entry) (count int) {
	for _, e := range entries {
		count += len(e.Parts) - e.RecordedPartCount
	}
	return count
}

func (i *Import) addSource(s *receipt.Source) {
	for _, e := range s.Entries {
		if len(e.Parts) > 0 {
			i.entries = append(i.entries, e)
		} else {
			i.emptyEntries = append(i.emptyEntries, e)
		}
	}
	i.rejections = append(i.rejections, s.Rejections...)
	for value, isOwn := range s.StoreMatches {
		if !isOwn {
			i.report.OtherStores = append(i.report.OtherStores, value)
		}
	}
}
