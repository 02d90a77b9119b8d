package gateway

import (
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/wire"
)

// ImportMark describes an import before it sends its transactions.
type ImportMark struct {
	// Dates are the business days that gain a transaction.
	Dates []cell.Day `json:"dates"`
	// RefundTimes are the Unix times of its returns and voids.
	RefundTimes []int64 `json:"refund_times"`
	// Currencies are the codes and symbols that its input names, if the chain file names none.
	Currencies []string `json:"currencies"`
}

// MarkUnverified makes the days of mark inexact until their control totals agree, and returns the version. An import
// calls it before it sends their transactions, so no version has those without the mark.
func (g *Gateway) MarkUnverified(mark ImportMark) (uint64, error) {
	return g.updateState(func(e *engine) error {
		var marked daySet
		for _, day := range slices.Sorted(slices.Values(mark.Dates)) {
			marked.add(day, day)
		}
		e.state.UnverifiedDays.addAll(marked)
		e.watchRevisedDays(marked, mark.RefundTimes)
		e.state.addCurrencyDays(mark.Currencies, marked)
		e.markOutsideLanes(marked)
		e.announceHistory(marked)
		e.needsCheckpoint = true
		return e.refreshCaveats()
	})
}

// refreshUnverifiedCaveats unmarks the verified days, whose totals each later release compares again, and returns the
// caveat of the others and of the days that their imports have revised.
func (e *engine) refreshUnverifiedCaveats() []caveatDays {
	e.markDowntimes()
	e.markTradedDays()
	e.markDifferingRefunds()
	days := slices.Clone(e.state.UnverifiedDays)
	days.removeAll(e.state.VerifiedDays)
	days.removeAll(e.state.Lanes.CoveredDays.subtract(e.listOutsideDays()))
	if !slices.Equal(days, e.state.UnverifiedDays) {
		e.state.UnverifiedDays, e.needsCheckpoint = days, true
	}
	days = slices.Clone(days)
	days.addAll(slices.Concat(e.state.Lanes.AnnouncedDays, e.listCurrencyFlags(),
		e.listRevisedDays(), e.state.listUnlinkedDays(), e.listWatchedFlags()))
	if len(days) == 0 {
		return nil
	}
	return []caveatDays{{privacy.Caveat{Kind: wire.Caveat_UNVERIFIED, IsUnconditional: true}, days}}
}

// mayShowTrade reports whether a flag that follows from any transaction of day may leave. Until the day has ended or
// has cells, it would give the hour of the first basket.
func (e *engine) mayShowTrade(day cell.Day) bool {
	return day < e.getDay(e.builder.releasedThrough) || e.cells.HasDay(day)
}
