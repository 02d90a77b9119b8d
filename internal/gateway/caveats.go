package gateway

import (
	"cmp"
	"maps"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/gateway/txlog"
	"github.com/storesum/storesum/internal/wire"
)

const (
	maxRangesPerCaveat = 8
	maxCaveatCount     = crdt.MaxSummaryRanges / maxRangesPerCaveat
)

// caveatState is the part of a checkpoint from which Summary.Caveats follows.
type caveatState struct {
	// Caveats holds those that no breakdown will replace.
	Caveats caveatList `json:"caveats,omitempty"`
	// ProductCount and RetiredProducts describe the catalog with which markOutdatedDays last ran. The count is 0 before.
	ProductCount    int            `json:"product_count,omitempty"`
	RetiredProducts []cell.Product `json:"retired_products,omitempty"`
	// FirstUnconfirmed is the log position from which an aggregator may have had a newer catalog than the gateway.
	FirstUnconfirmed txlog.Position `json:"first_unconfirmed,omitempty"`
}

type caveatDays struct {
	privacy.Caveat
	Days daySet `json:"days"`
}

// caveatList is ascending by kind and product.
type caveatList []caveatDays

// join returns l with added, within the limits of a summary. Each limit only makes a caveat apply to more.
func (l caveatList) join(added ...caveatDays) (joined caveatList) {
	for _, hasProducts := range []bool{true, false} {
		days := map[privacy.Caveat]daySet{}
		for _, entry := range slices.Concat(l, added) {
			if !hasProducts {
				entry.Product = cell.RestOfStore
			}
			set := days[entry.Caveat]
			set.addAll(entry.Days)
			days[entry.Caveat] = set
		}
		joined = nil
		for _, caveat := range slices.SortedFunc(maps.Keys(days), compareCaveats) {
			set := days[caveat]
			set.coalesceRanges(maxRangesPerCaveat)
			joined = append(joined, caveatDays{caveat, set})
		}
		if len(joined) <= maxCaveatCount {
			break
		}
	}
	return joined
}

func compareCaveats(a, b privacy.Caveat) int {
	if order := cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Product, b.Product)); order != 0 || a == b {
		return order
	}
	if a.IsUnconditional {
		return 1
	}
	return -1
}

func convertCaveats(dated []privacy.DatedCaveat) (entries []caveatDays) {
	for _, caveat := range dated {
		entries = append(entries, caveatDays{caveat.Caveat, daySet{{First: caveat.Day, Last: caveat.Day}}})
	}
	return entries
}

// addReleasedCaveats saves the caveats of a run with its cells.
func (e *engine) addReleasedCaveats(released *privacy.Release) {
	e.state.Caveats = e.state.Caveats.join(convertCaveats(released.Caveats)...)
	for _, entry := range e.state.Caveats {
		for _, day := range released.RetractedBreakdowns {
			if entry.Kind == wire.Caveat_NEGATIVE_HOURLY_CATEGORY && entry.Days.contains(day) {
				daily := entry.Caveat
				daily.Kind = wire.Caveat_NEGATIVE_DAILY_CATEGORY
				e.state.Caveats = e.state.Caveats.join(caveatDays{daily, daySet{{First: day, Last: day}}})
			}
		}
	}
}

// adoptCaveats keeps the caveats of adopted cells for good, since the lines behind those cells are unknown.
func (e *engine) adoptCaveats(base *wire.Summary) {
	var added []caveatDays
	for _, caveat := range base.Caveats {
		key := privacy.Caveat{
			Kind: caveat.Kind, Product: cell.Product(caveat.Product), IsUnconditional: caveat.IsUnconditional,
		}
		added = append(added, caveatDays{key, daySet{crdt.ToDayRange(caveat)}})
	}
	e.state.Caveats = e.state.Caveats.join(added...)
}

// refreshCaveats sets the draft's caveats.
func (e *engine) refreshCaveats() error {
	if err := e.markOutdatedDays(); err != nil {
		return err
	}
	e.draft.caveats = nil
	temporary := append(convertCaveats(e.buffer.ListOpenCaveats()), e.listUnlinkedCaveats()...)
	for _, entry := range e.state.Caveats.join(temporary...) {
		for _, days := range entry.Days {
			e.draft.caveats = append(e.draft.caveats, &wire.Caveat{
				First: int32(days.First), Last: int32(days.Last),
				Kind: entry.Kind, Product: uint32(entry.Product), IsUnconditional: entry.IsUnconditional,
			})
		}
	}
	return nil
}

// listUnlinkedCaveats returns the caveats of the returns whose sales may be in adopted cells. A replay of those sales
// links the returns, and ends the caveats.
func (e *engine) listUnlinkedCaveats() (entries []caveatDays) {
	held := e.state.Quarantine
	if held == nil {
		return nil
	}
	for day, totals := range e.state.Received {
		if totals.UnlinkedCount <= held.Held[day].UnlinkedCount {
			continue
		}
		if days := e.listUnreplayedDays(day); len(days) > 0 {
			days.add(days[0].First, day) // A sum over the whole range is exact.
			caveat := privacy.Caveat{Kind: wire.Caveat_UNLINKED_RETURNS, IsUnconditional: true}
			entries = append(entries, caveatDays{caveat, days})
		}
	}
	return entries
}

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
	var added []caveatDays
	for code, product := range e.catalog.Products {
		wasUnknown := code >= e.state.ProductCount || slices.Contains(e.state.RetiredProducts, cell.Product(code))
		if e.state.ProductCount > 0 && wasUnknown && product.IsCategory() && !product.Retired {
			caveat := privacy.Caveat{Kind: wire.Caveat_OUTDATED_CATALOG, Product: cell.Product(code), IsUnconditional: true}
			added = append(added, caveatDays{Caveat: caveat})
		}
	}
	var days daySet
	if len(added) > 0 {
		isUnknown := func(line basket.Line) bool { return line.Category == e.index.UnknownCategory }
		end := e.log.GetEnd()
		positions := txlog.Range{Start: min(max(e.state.FirstUnconfirmed, e.state.Log.Start), end), End: end}
		err := scanRecords(e.log, positions, func(r *record) error {
			if slices.ContainsFunc(r.Lines, isUnknown) {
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
		e.state.Caveats, e.needsCheckpoint = e.state.Caveats.join(added...), true
	}
	e.needsCheckpoint = e.needsCheckpoint || e.state.ProductCount == 0
	e.state.ProductCount, e.state.RetiredProducts = len(e.catalog.Products), e.listRetired()
	return nil
}

// ObserveWelcome takes note of an aggregator's reply to a heartbeat. A newer catalog follows the welcome that announces
// the time, so only the next welcome of the same connection shows that there was none.
func (g *Gateway) ObserveWelcome(isFirstOfConnection bool) {
	// It logs a failure, after which more lines count as unconfirmed.
	_, _ = g.updateState(func(e *engine) error {
		if e.hasOtherCategories() { // A start with a newer bundle.
			if err := e.refreshCaveats(); err != nil {
				return err
			}
		}
		if !isFirstOfConnection {
			e.state.FirstUnconfirmed = max(e.state.FirstUnconfirmed, e.logEndAtWelcome)
		}
		e.logEndAtWelcome = e.log.GetEnd()
		return nil
	})
}
