package gateway

import (
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/txlog"
	"github.com/storesum/storesum/internal/wire"
)

// hasOtherCategories reports whether the catalog's products have changed since markOutdatedDays last ran.
func (e *engine) hasOtherCategories() bool {
	return e.state.ProductCount != len(e.catalog.Products) || !slices.Equal(e.state.RetiredProducts, e.listRetired())
}

func (e *engine) listRetired() (retired []cell.Product) {
	for code := range e.catalog.Products {
		if e.catalog.Products[code].Retired {
			retired = append(retired, cell.Product(code))
		}
	}
	return retired
}

// markOutdatedDays gives each category that the catalog has gained a caveat, on the days with lines that counted as
// "unknown" while the chain may already have had it. Which category such a line named is neither kept nor disclosed.
func (e *engine) markOutdatedDays() error {
	if !e.hasOtherCategories() {
		return nil
	}
	// The compiler records a category that is listed again as a new folded product with only that member.
	isRecorded := map[cell.Product]bool{}
	for _, product := range e.catalog.Products[min(e.state.ProductCount, len(e.catalog.Products)):] {
		if len(product.Members) == 1 {
			isRecorded[product.Members[0]] = true
		}
	}
	var added []caveatDays
	for code, product := range e.catalog.Products {
		// A new code was listed in some revision that this gateway has missed, even if it is retired by now.
		isListedAgain := (!product.Retired || isRecorded[cell.Product(code)]) &&
			slices.Contains(e.state.RetiredProducts, cell.Product(code))
		if e.state.ProductCount > 0 && product.IsCategory() && (code >= e.state.ProductCount || isListedAgain) {
			caveat := privacy.Caveat{Kind: wire.Caveat_OUTDATED_CATALOG, Product: cell.Product(code), IsUnconditional: true}
			added = append(added, caveatDays{Caveat: caveat})
		}
	}
	var days daySet
	if len(added) > 0 {
		end := e.log.GetEnd()
		positions := txlog.Range{Start: min(max(e.state.FirstUnconfirmed, e.state.Log.Start), end), End: end}
		err := e.scanRecords(positions, func(r *link.Record) error {
			if e.hasUnknownLine(r) {
				days.add(r.Day, r.Day)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	if len(days) > 0 {
		for index := range added {
			added[index].Days = days
		}
		e.state.UnreportedCaveats, e.needsCheckpoint = e.state.UnreportedCaveats.join(added...), true
	}
	for day := range days.iterateDays {
		cells, err := e.cells.ReadDay(day)
		if err != nil {
			return err
		}
		e.reportOutdatedDays(cells)
	}
	e.needsCheckpoint = e.needsCheckpoint || e.state.ProductCount == 0
	e.state.ProductCount, e.state.RetiredProducts = len(e.catalog.Products), e.listRetired()
	return nil
}

func (e *engine) hasUnknownLine(r *link.Record) bool {
	return slices.ContainsFunc(r.Lines, func(line basket.Line) bool { return line.Category == e.index.UnknownCategory })
}

// markOutdatedRecord gives every category a caveat on the day of r, if r has an "unknown" line whose name a relay has
// looked up in other categories than the gateway's. categoryHash is that of pos.Transaction.
func (e *engine) markOutdatedRecord(r *link.Record, categoryHash string) {
	if categoryHash != "" && categoryHash != e.index.GetCategoryHash() && e.lacksCategoryCaveat(r) {
		e.addCategoryCaveat(r.Day)
	}
}

// markOutdatedLog follows the loss of the checkpoint, which had the categories under which the log was written. Unless
// its last version is of this revision, each "unknown" line may be of any category.
func (e *engine) markOutdatedLog() error {
	if e.logged.summary.GetChainRevision() == e.catalog.Revision {
		return nil
	}
	return e.scanRecords(txlog.Range{Start: e.state.Log.Start, End: e.log.GetEnd()}, func(r *link.Record) error {
		if e.lacksCategoryCaveat(r) {
			e.addCategoryCaveat(r.Day)
		}
		return nil
	})
}

var anyCategoryCaveat = privacy.Caveat{
	Kind: wire.Caveat_OUTDATED_CATALOG, Product: cell.RestOfStore, IsUnconditional: true,
}

// lacksCategoryCaveat reports whether r has an "unknown" line, and its day no anyCategoryCaveat.
func (e *engine) lacksCategoryCaveat(r *link.Record) bool {
	return e.hasUnknownLine(r) && !slices.ContainsFunc(e.state.UnreportedCaveats,
		func(entry caveatDays) bool { return entry.Caveat == anyCategoryCaveat && entry.Days.contains(r.Day) })
}

func (e *engine) addCategoryCaveat(day cell.Day) {
	added := caveatDays{anyCategoryCaveat, daySet{{First: day, Last: day}}}
	e.state.UnreportedCaveats, e.needsCheckpoint = e.state.UnreportedCaveats.join(added), true
}

// reportOutdatedDays reports the unreported caveats of each day on which one of cells, which are released, has
// "unknown" apart from the rest of store.
func (e *engine) reportOutdatedDays(cells []cell.Cell) {
	if len(e.state.UnreportedCaveats) == 0 {
		return
	}
	var days daySet
	for _, c := range cells {
		if c.Product == e.index.UnknownCategory ||
			slices.Contains(e.catalog.Products[c.Product].Members, e.index.UnknownCategory) {
			days.add(c.Day, c.Day)
		}
	}
	var added []caveatDays
	for _, entry := range e.state.UnreportedCaveats {
		for day := range days.iterateDays {
			if entry.Days.contains(day) {
				added = append(added, caveatDays{entry.Caveat, daySet{{First: day, Last: day}}})
			}
		}
	}
	e.state.Caveats = e.state.Caveats.join(added...)
}

// ObserveHelloResponse takes note of an aggregator's reply to a heartbeat. A newer catalog follows the hello response
// that announces the time, so only the next hello response of the same connection shows that there was none.
func (g *Gateway) ObserveHelloResponse(isFirstOfConnection bool) {
	// It logs a failure, after which more lines count as unconfirmed.
	_, _ = g.updateState(func(e *engine) error {
		if e.hasOtherCategories() { // A start with a newer bundle.
			if err := e.refreshCaveats(); err != nil {
				return err
			}
		}
		if !isFirstOfConnection {
			e.state.FirstUnconfirmed = max(e.state.FirstUnconfirmed, e.logEndAtHelloResponse)
		}
		e.logEndAtHelloResponse = e.log.GetEnd()
		return nil
	})
}
