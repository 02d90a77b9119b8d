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
	"github.com/storesum/storesum/internal/importer/dayreport"
)

// Options configures Read.
type Options struct {
	// Catalog is the catalog of the store's bundle.
	Catalog *chain.Catalog
	// Mapping may be nil for JSON Lines.
	Mapping *Mapping
	// Format is jsonl, csv or poslog. If it is empty, each file's first character selects the format.
	Format string
	// TotalsPath names the file with the tills' daily reports, or is empty.
	TotalsPath string
}

// Import holds the transactions of some files.
type Import struct {
	*settings
	sources []*source
	// entries is in the order of compareEntries, which does not depend on the order of the files or their rows.
	// Their ids are distinct.
	entries []*entry
	// emptyEntries holds the receipts that have no item.
	emptyEntries []*entry
	rejections   []rejectedRecord
	// conflictingLines holds the JSON lines that reuse the id of an entry. The gateway rejects them and keeps them for
	// a resubmission.
	conflictingLines []*entry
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
	shared, err := newSettings(options.Catalog, options.Mapping)
	if err != nil {
		return nil, err
	}
	sources := make([]*source, len(paths))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	totalsFile := newSource(ctx, shared, options.TotalsPath)
	if options.TotalsPath != "" {
		group.Go(func() error { return totalsFile.readFile(readTotals) })
	}
	for index, path := range paths {
		sources[index] = newSource(ctx, shared, path)
		group.Go(func() error {
			return sources[index].readFile(func(s *source) error { return s.readExport(options.Format) })
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return combineSources(shared, sources, totalsFile)
}

func combineSources(shared *settings, sources []*source, totalsFile *source) (*Import, error) {
	if err := cmp.Or(checkOneCurrency(append(sources, totalsFile)), shared.checkOwnStoreValues(sources)); err != nil {
		return nil, err
	}
	i := &Import{settings: shared, sources: sources, statedTotals: totalsFile.totals}
	for _, s := range sources {
		i.addSource(s)
	}
	if err := i.checkTaxFlags(); err != nil {
		return nil, err
	}
	if err := i.checkChainCurrency(); err != nil {
		i.report.Warnings = append(i.report.Warnings, err.Error())
	}
	slices.SortStableFunc(i.entries, compareEntries)
	i.removeCopies()
	i.removeCopiesWithoutSeconds()
	i.omitVoidsOfEmptyReceipts()
	i.sumOmissions()
	return i, nil
}

// CountTransactions returns the number of distinct transactions in the files.
func (i *Import) CountTransactions() int { return countParts(i.entries) }

func countParts(entries []*entry) (count int) {
	for _, e := range entries {
		count += len(e.parts) - e.recordedPartCount
	}
	return count
}

func (i *Import) addSource(s *source) {
	for _, e := range s.entries {
		if len(e.parts) > 0 {
			i.entries = append(i.entries, e)
		} else {
			i.emptyEntries = append(i.emptyEntries, e)
		}
	}
	i.rejections = append(i.rejections, s.rejections...)
	for value, isOwn := range s.storeMatches {
		if !isOwn {
			i.report.OtherStores = append(i.report.OtherStores, value)
		}
	}
	for _, warning := range s.warnings {
		i.report.Warnings = append(i.report.Warnings, s.path+": "+warning)
	}
}
