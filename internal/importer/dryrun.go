package importer

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/importer/receipt"
)

// lowIdentifiedShare is the share of baskets with a shopper id under which a dry run explains the setting.
const lowIdentifiedShare = 0.5

// Folding holds the fractions of sales, by amount, that a store with only these sales would release in each
// form after a settle.
type Folding struct {
	HourlyCategoryShare float64 `json:"hourly_category_share"`
	DailyCategoryShare  float64 `json:"daily_category_share"`
	// HourShare is the fraction that keeps its hour, with or without its category.
	HourShare     float64 `json:"hour_share"`
	WithheldShare float64 `json:"withheld_share"`

	isIgnoringAnonymous bool
}

func (f *Folding) writeText(output io.Writer, identifiedShare float64) {
	fmt.Fprintf(output, "Expected folding, by sales: %.1f%% keep their hour and category, "+
		"%.1f%% their day and category, %.1f%% their hour; %.1f%% are withheld\n",
		100*f.HourlyCategoryShare, 100*f.DailyCategoryShare, 100*f.HourShare, 100*f.WithheldShare)
	if f.isIgnoringAnonymous && identifiedShare < lowIdentifiedShare {
		fmt.Fprintln(output, "Baskets without a shopper id do not count toward privacy.min_shoppers; "+
			"see privacy.anonymous_baskets in the chain file")
	}
}

// DryRun reports what Send would record at an empty gateway, and folds the sales in memory as a gateway does. Its sums
// include the days that differ from their totals.
func (i *Import) DryRun(ctx context.Context, onProgress func(int)) (*Report, error) {
	i.rejectImplausibleDates(time.Now(), false) // The gateway may have a manual clock.
	plan, err := i.buildPlan(newRecordedSet(nil), false)
	if err != nil {
		return nil, err
	}
	report, entries := i.newReport(plan.allRejections), plan.unsent
	if len(plan.totals) > 0 {
		_, sums := plan.sumDays(nil)
		for _, day := range slices.Sorted(maps.Keys(plan.totals)) {
			if differences := sums[day].FindDifferences(plan.totals[day]); differences != nil {
				report.Mismatches = append(report.Mismatches, newRefusal(day, plan.totals[day], differences))
			} else {
				report.VerifiedDays = append(report.VerifiedDays, day.String())
			}
		}
	}
	report.Accepted = countParts(entries)
	for _, e := range i.conflictingLines {
		report.Rejected = append(report.Rejected,
			e.BuildRejection(receipt.CodeConflict, "an earlier transaction has this id and other content"))
	}
	report.setTotals(plan, entries)
	p := &preview{
		Import: i,
		buffer: privacy.NewBuffer(i.Catalog, i.Store.Code), released: privacy.MemoryCells{},
	}
	for index, e := range entries {
		if err := cmp.Or(ctx.Err(), p.addSale(e.Parts[0].Encoded, uint64(index+1))); err != nil {
			return nil, err
		}
		onProgress(len(e.Parts))
	}
	if len(entries) > 0 {
		// The last day must close for its category breakdown to be released.
		_, dayEnd := i.Store.Calendar.GetDayBounds(i.GetBusinessDay(entries[len(entries)-1].Time))
		if err := p.runRelease(dayEnd.Add(i.Catalog.GetLateWindow()+privacy.GracePeriod), true); err != nil {
			return nil, err
		}
	}
	report.Folding = measureFolding(i.Catalog, p.released, p.salesCents)
	return report, nil
}

// preview stands in for a gateway.
type preview struct {
	*Import
	buffer     *privacy.Buffer
	released   privacy.MemoryCells
	salesCents int64
}

func (p *preview) addSale(encoded []byte, sequence uint64) error {
	transaction, err := receipt.ParseTransaction(encoded)
	if err != nil || transaction.Type != pos.Sale {
		return err
	}
	if p.buffer.IsRunDue(transaction.Time) {
		if err := p.runRelease(transaction.Time, false); err != nil {
			return err
		}
	}
	sale := basket.Transaction{
		Sequence: sequence, Shopper: transaction.Shopper, ReceivedAt: transaction.Time,
		Lines: make([]basket.Line, len(transaction.Items)),
	}
	sale.Day, sale.Slot = p.Store.Calendar.GetSlot(transaction.Time)
	for index, item := range transaction.Items {
		category := p.Index.ResolveCategory(item.Category)
		sale.Lines[index] = basket.Line{Category: category, Units: item.Units, AmountCents: item.AmountCents}
		p.salesCents += item.AmountCents
	}
	p.buffer.AddSale(&sale)
	return nil
}

func (p *preview) runRelease(now time.Time, isForced bool) error {
	release, err := p.buffer.Run(privacy.RunOptions{Now: now, IsSettle: isForced}, p.released)
	p.buffer.Prune(cell.GetDay(now) - cell.Day(p.Catalog.CorrectionWindowDays))
	p.released.Apply(release.Cells)
	return err
}

func measureFolding(catalog *chain.Catalog, released privacy.MemoryCells, recordedCents int64) *Folding {
	folding := &Folding{isIgnoringAnonymous: !catalog.Privacy.DistinctAnonymous}
	if recordedCents <= 0 {
		return folding
	}
	sums, total := released.SumMeasure(catalog, cell.SalesCents), float64(recordedCents)
	folding.HourlyCategoryShare = float64(sums.WithHourAndCategory) / total
	folding.DailyCategoryShare = float64(sums.WithCategory) / total
	folding.HourShare, folding.WithheldShare = float64(sums.WithHour)/total, float64(recordedCents-sums.All)/total
	return folding
}
