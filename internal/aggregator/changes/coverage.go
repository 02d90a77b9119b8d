package changes

import (
	"strings"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/coverage"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
	"github.com/storesum/storesum/internal/wire/querypb"
)

// dayFlags is the coverage of some days of one store. It is 0 if they are complete and exact in every respect. Cursors
// hold these values.
type dayFlags uint64

const (
	flagPartial dayFlags = 1 << iota
	flagInexact
	flagInexactHours
	flagInexactCategories
	flagNotEnded
	flagUnverified
	flagPostedLate
	flagWithholding
	flagBehind
	flagUnallocatedReplay
	flagUnavailable
	// flagBeforeRecording, shifted left by a wire.Gap_Reason, is the flag of that reason.
	flagBeforeRecording
	// storeFlags are those that say something about the store itself.
	storeFlags = ^(flagUnverified - 1)
)

// signalNames names the flags from flagNotEnded on.
var signalNames = []string{
	model.SignalNotEnded, model.SignalUnverified, model.SignalPostedLate, model.SignalWithholding, model.SignalBehind,
	model.SignalUnallocatedReplay, model.SignalUnavailable, model.GapBeforeRecording,
}

// setCoverage sets the fields of day that flags decide.
func setCoverage(day *model.StoreDay, flags dayFlags) {
	day.IsComplete, day.IsExact = flags&flagPartial == 0, flags&flagInexact == 0
	day.AreHoursExact = day.IsExact && flags&flagInexactHours == 0
	day.AreCategoriesExact = day.IsExact && flags&flagInexactCategories == 0
	for index, remaining := 0, flags/flagNotEnded; remaining != 0; index, remaining = index+1, remaining>>1 {
		switch {
		case remaining&1 == 0:
		case index < len(signalNames):
			day.Signals = append(day.Signals, signalNames[index])
		default:
			day.Signals = append(day.Signals, strings.ToLower(wire.Gap_Reason(index+1-len(signalNames)).String()))
		}
	}
}

// listRuns returns the coverage of each of a store's days, as a query for that store and day reports it. A flag of one
// day is a flag of every range that has it, so only the ranges with a flag are divided.
func (r *shardReader) listRuns(code chain.StoreCode, days cell.DayRange) (runs []run, err error) {
	scope := r.layout.NewScope(&querypb.Spec{Stores: []chain.StoreCode{code}}, nil)
	for pending := []cell.DayRange{days}; len(pending) > 0 && days.CountDays() > 0; {
		days, pending = pending[len(pending)-1], pending[:len(pending)-1]
		scope.First, scope.Last, scope.Ranges[0] = days.First, days.Last, days
		switch flags, err := r.computeFlags(code, &scope); {
		case err != nil:
			return nil, err
		case flags != 0 && days.First < days.Last:
			middle := days.Last - max(1, cell.Day(days.CountDays()/4)) // Most flags are on the last days.
			pending = append(pending,
				cell.DayRange{First: middle + 1, Last: days.Last}, cell.DayRange{First: days.First, Last: middle})
		case len(runs) == 0 || runs[len(runs)-1].Flags != flags:
			runs = append(runs, run{days.First, flags})
		}
	}
	return runs, nil
}

func (r *shardReader) computeFlags(code chain.StoreCode, scope *layout.Scope) (flags dayFlags, err error) {
	var result model.Result
	answers := []coverage.Answer{{Result: &result, Scope: *scope}}
	answers[0].Postings.AddMarks(scope, scope.Selection.Shards[0], r.statuses[r.Shard])
	err = answers[0].Postings.AddSpanCells(scope, scope.Selection.Shards[0], r.snapshot)
	view := r.tracker.NewView(r.statuses, nil)
	defer view.Release()
	lists := view.ComputeCoverage(answers, r.Time)
	setFlag := func(flag dayFlags, isSet bool) {
		if isSet {
			flags |= flag
		}
	}
	setFlag(flagPartial, result.Status != model.StatusComplete)
	setFlag(flagInexact, !result.IsExact)
	setFlag(flagNotEnded, !result.Coverage.HasEnded)
	setFlag(flagBehind, lists.Behind.Contains(code))
	setFlag(flagWithholding, lists.Withholding.Contains(code))
	setFlag(flagUnverified, lists.Unverified.Contains(code))
	setFlag(flagPostedLate, lists.PostedLate.Contains(code))
	setFlag(flagUnallocatedReplay|flagInexactHours|flagInexactCategories, lists.UnallocatedReplay.Contains(code))
	for _, gap := range lists.Gaps {
		flags |= flagBeforeRecording << wire.Gap_Reason_value[strings.ToUpper(gap.Reason)]
	}
	// A conditional caveat concerns only the rows that a folded cell makes inexact anyway.
	for _, caveat := range view.ListProductCaveats(scope) {
		switch caveat.Kind {
		case wire.Caveat_OUTDATED_CATALOG:
			flags |= flagInexactCategories
		case wire.Caveat_NEGATIVE_HOURLY_CATEGORY, wire.Caveat_NEGATIVE_DAILY_CATEGORY:
			setFlag(flagInexactCategories, caveat.IsUnconditional)
		case wire.Caveat_NEGATIVE_HOUR:
			setFlag(flagInexactHours, caveat.IsUnconditional)
		case wire.Caveat_NEGATIVE_REFUND:
			setFlag(flagInexactHours|flagInexactCategories, caveat.IsUnconditional)
		default:
		}
	}
	return flags, err
}
