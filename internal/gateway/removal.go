package gateway

// An operator removes the transactions of a repeated export. They stay in the log until retention deletes them, and
// every reader of the log skips them. See journal/decisions/removing-a-repeated-export.md.

import (
	"maps"
	"math"
	"slices"
	"sort"
	"strings"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/refusal"
	"github.com/storesum/storesum/internal/txlog"
	"github.com/storesum/storesum/internal/wire"
)

// removedRanges are ascending log positions, between which each transaction is removed.
type removedRanges []txlog.Range

func (ranges removedRanges) contains(r *link.Record) bool {
	position := txlog.Position(r.Sequence) - 1
	index := sort.Search(len(ranges), func(index int) bool { return ranges[index].End > position })
	return index < len(ranges) && ranges[index].Start <= position
}

// RemovalOptions selects the transactions that are dated on Days, and have one of IDs or an id with IDPrefix.
type RemovalOptions struct {
	Days     []cell.Day `json:"dates"`
	IDs      []string   `json:"ids"`
	IDPrefix string     `json:"id_prefix"`
	IsDryRun bool       `json:"dry_run"`
}

// RemovalReport sums the removed transactions, as control totals do.
type RemovalReport struct {
	Version          uint64 `json:"version"`
	TransactionCount int    `json:"transaction_count"`
	Measures
}

// removalPlan is the result of planRemoval.
type removalPlan struct {
	// records has the selected transactions and the records that follow from them, in the order of the log.
	records []*link.Record
	ranges  removedRanges
	// days are the dates of the selected transactions.
	days daySet
	// sales has the sales of each of days that no void has cancelled.
	sales map[cell.Day]*privacy.Removal
}

// RemoveTransactions removes transactions from days whose control totals differ, as if they had never arrived. Only a
// caller on the store's machine may ask for it, since it chooses a sum that leaves.
func (g *Gateway) RemoveTransactions(options RemovalOptions) (report RemovalReport, err error) {
	if len(options.Days) == 0 || len(options.IDs) == 0 && options.IDPrefix == "" {
		return report, refusal.New(refusal.Invalid, `a removal needs "dates", and "ids" or "id_prefix"`)
	}
	report.Version, err = g.updateState(func(e *engine) error {
		plan, err := e.planRemoval(options)
		if err != nil {
			return err
		}
		var sum cell.Values
		for _, r := range plan.records {
			sum.Add(new(r.GetEffect()))
			if !r.IsDerived() {
				report.TransactionCount++
			}
		}
		report.Measures = convertTotals(sum)
		if options.IsDryRun || len(plan.records) == 0 {
			return nil
		}
		return e.applyRemoval(plan)
	})
	return report, err
}

// selectRemovedIDs returns the ids that options selects, and their days.
func (e *engine) selectRemovedIDs(options RemovalOptions) (ids map[string]bool, days daySet, _ error) {
	listedIDs, ids := map[string]bool{}, map[string]bool{}
	for _, id := range options.IDs {
		listedIDs[id] = true
	}
	err := e.scanRecords(txlog.Range{Start: e.state.Log.Start, End: math.MaxInt64}, func(r *link.Record) error {
		isNamed := listedIDs[r.ID] || options.IDPrefix != "" && strings.HasPrefix(r.ID, options.IDPrefix)
		if r.IsDerived() || !isNamed || !slices.Contains(options.Days, e.getDay(r.Time)) {
			return nil
		}
		ids[r.ID] = true
		days.add(e.getDay(r.Time), e.getDay(r.Time))
		return e.checkRemovable(r)
	})
	return ids, days, err
}

func (e *engine) checkRemovable(r *link.Record) error {
	day := e.getDay(r.Time)
	_, isDeleted := e.state.Deleted[day]
	switch {
	case !e.builder.gaps[wire.Gap_CONTROL_TOTAL_MISMATCH].contains(day):
		return refusal.New(refusal.Conflict, "no control totals of %s differ from its transactions; nothing was removed; "+
			"close the day with its true totals first", day)
	case isDeleted || e.state.Recovery.mayHold(r) || !e.state.Recovery.IsProven(day):
		return refusal.New(refusal.Conflict, "the raw data of %s is partly deleted, or follows a loss or a takeover, so the "+
			"gateway cannot tell which cells hold transaction %q; nothing was removed; clear the day's gap instead", day, r.ID)
	}
	return nil
}

// planRemoval changes nothing.
func (e *engine) planRemoval(options RemovalOptions) (*removalPlan, error) {
	ids, days, err := e.selectRemovedIDs(options)
	if err != nil {
		return nil, err
	}
	plan := &removalPlan{days: days, sales: map[cell.Day]*privacy.Removal{}}
	var sales []*link.Record
	isRemoved, isCancelled, followsRemoved := map[uint64]bool{}, map[uint64]bool{}, false
	err = e.scanRecords(txlog.Range{Start: e.state.Log.Start, End: math.MaxInt64}, func(scanned *link.Record) error {
		isSelected := ids[scanned.ID] || scanned.ID == "" && (ids[scanned.OriginalID] || isRemoved[scanned.TargetSequence])
		if !isSelected && ids[scanned.OriginalID] {
			return refusal.New(refusal.Conflict, "transaction %q of %s refunds %q; nothing was removed; remove both, or the "+
				"other copy of that sale", scanned.ID, e.getDay(scanned.Time), scanned.OriginalID)
		}
		if scanned.Kind == link.KindCancellation {
			isCancelled[scanned.SaleSequence] = true
		}
		isSale, extendsRange := scanned.Kind == link.KindSale && days.contains(scanned.Day), followsRemoved
		followsRemoved = isSelected
		if !isSelected && !isSale {
			return nil
		}
		r := new(*scanned)
		r.Lines = slices.Clone(r.Lines)
		if isSale {
			sales = append(sales, r)
		}
		if isSelected {
			if !extendsRange {
				plan.ranges = append(plan.ranges, txlog.Range{Start: txlog.Position(r.Sequence) - 1})
			}
			plan.ranges[len(plan.ranges)-1].End = txlog.Position(r.Sequence)
			plan.records, isRemoved[r.Sequence] = append(plan.records, r), true
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, sale := range sales {
		if plan.sales[sale.Day] == nil {
			plan.sales[sale.Day] = &privacy.Removal{Day: sale.Day, FollowsRemoval: e.state.RemovalDays.contains(sale.Day)}
		}
		sale.Shopper = e.shoppers.selectCounted(sale.Shopper)
		switch removal := plan.sales[sale.Day]; {
		case isCancelled[sale.Sequence]:
		case isRemoved[sale.Sequence]:
			removal.Removed = append(removal.Removed, &sale.Transaction)
		default:
			removal.Kept = append(removal.Kept, &sale.Transaction)
		}
	}
	return plan, e.checkRemovedRefunds(plan, ids)
}

// checkRemovedRefunds refuses to remove the deciding void of a transaction that stays, whose effect would stay too.
func (e *engine) checkRemovedRefunds(plan *removalPlan, ids map[string]bool) error {
	for _, r := range plan.records {
		if r.Kind == link.KindSale && !plan.days.contains(r.Day) {
			return refusal.New(refusal.Conflict, "transaction %q is booked under an earlier calendar; nothing was removed", r.ID)
		}
		if r.IsDerived() || r.Kind == link.KindSale || r.Kind == link.KindReturn || ids[r.OriginalID] || r.HasOwnLines() {
			continue
		}
		voids, err := e.links.FindVoidRecords(r.OriginalID)
		if err != nil {
			return err
		}
		isDeciding := func(void *link.Record) bool { return !void.IsDerived() && !ids[void.ID] && void.Time <= r.Time }
		if !slices.ContainsFunc(voids, isDeciding) {
			return refusal.New(refusal.Conflict, "void %q is the earliest of %q, which stays; nothing was removed; remove "+
				"both, or the later copy of that void", r.ID, r.OriginalID)
		}
	}
	return nil
}

// applyRemoval is one checkpoint, which has the changed cells, the totals and the removed positions.
func (e *engine) applyRemoval(plan *removalPlan) error {
	e.ingestMutex, e.needsCheckpoint = nil, true // No transaction may arrive between the plan and the run.
	linkedIDs, err := e.reverseRemovedRecords(plan.records)
	if err != nil {
		return err
	}
	e.state.Removed = mergeRanges(e.state.Removed, plan.ranges)
	e.state.RemovalDays.addAll(plan.days)
	e.oldestSegment = nil
	if err := e.recountDays(plan.records); err != nil {
		return err
	}
	if err := e.links.UpdateLinks(linkedIDs, e.clock.readTime().now); err != nil {
		return err
	}
	options := privacy.RunOptions{CloseDays: slices.Collect(plan.days.iterateDays)}
	for _, day := range slices.Sorted(maps.Keys(plan.sales)) {
		options.Removals = append(options.Removals, *plan.sales[day])
	}
	err = e.runRelease(options)
	e.state.Unsent = nil // The log no longer reproduces those releases.
	e.logger.Info("operator removed transactions", "days", plan.days)
	return err
}

// reverseRemovedRecords takes the sales of records out of the recorded totals, and gives the fold the reversal of each
// refund. It returns the ids of the refunds' originals.
func (e *engine) reverseRemovedRecords(records []*link.Record) (originalIDs []string, _ error) {
	isUndone := map[uint64]bool{}
	for _, r := range records {
		isUndone[r.TargetSequence] = isUndone[r.TargetSequence] || r.IsUndo
	}
	for _, r := range records {
		if !r.IsDerived() {
			e.state.Activity.getCounts(r.Day)[r.Slot%cell.HoursPerDay]--
		}
		switch effect := r.GetEffect(); {
		case r.Kind == link.KindSale || r.Kind == link.KindCancellation:
			for measure := range effect {
				e.state.Recorded[measure] -= effect[measure]
			}
		case len(r.Lines) > 0 && !r.IsUndo && !isUndone[r.Sequence]:
			sale, err := e.readSale(r)
			if err != nil {
				return nil, err
			}
			e.addToFold(link.BuildUndo(r, e.clock.now), sale)
			originalIDs = append(originalIDs, r.OriginalID)
		}
	}
	return originalIDs, nil
}

// recountDays sums the log again for each day that the removed records had changed.
func (e *engine) recountDays(removed []*link.Record) error {
	changed, recounted := dailyTotals{}, dailyTotals{}
	for _, r := range removed {
		e.addToTotals(changed, r)
	}
	for day := range changed {
		recounted[day] = dayTotals{
			EvictedVoidCount: e.state.Received[day].EvictedVoidCount, LacksCount: e.state.Received[day].LacksCount,
		}
		recounted.add(day, e.state.Deleted[day])
		if noted, isNoted := e.state.Origins[day]; isNoted {
			noted.Imported.index, noted.Watched.index, noted.unlinkedRefunds, noted.dateSchemes = nil, nil, nil, nil
			e.state.Origins[day] = noted
		}
	}
	err := e.scanRecords(txlog.Range{Start: e.state.Log.Start, End: math.MaxInt64}, func(r *link.Record) error {
		e.addToTotals(recounted, r)
		return nil
	})
	for day := range changed {
		e.state.Received[day] = recounted[day]
	}
	return err
}
