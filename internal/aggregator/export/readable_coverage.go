package export

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/jsonreply"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// causeKind is why a store lacks sales on some days. The order is the precedence among several stores.
type causeKind int

const (
	causeUnavailable causeKind = iota
	causeBehind
	causeGap
	causeUnrecorded
	causeWithholding
	causeUnended
	// The kinds from causeCleared on make no row partial.
	causeCleared
	causePostedLate
	causeClearedSilence
	causeKindCount
)

// The reasons for a row without amounts, in the dashboard's words.
const (
	absenceZero     = ""
	absenceMissing  = "Not received"
	absenceClosed   = "Closed"
	absenceWithheld = "Folded or zero"
)

var (
	absences = [causeKindCount]string{
		causeUnavailable: "Unavailable", causeBehind: absenceMissing, causeGap: absenceMissing, causeUnrecorded: "No data",
		causeWithholding: absenceWithheld, causeCleared: "Lost or zero", causePostedLate: "Posted late or zero",
	}
	// groupNotes describes a kind in a row of several stores. A store counts as incomplete as it does on the dashboard.
	groupNotes = [causeKindCount]string{
		causeGap: "%s incomplete", causeUnrecorded: "%s started recording later",
		causeWithholding: "%s with a day still open", causeCleared: "%s with a cleared gap",
	}
	allDays = cell.DayRange{First: 0, Last: cell.MaxDay}
)

type cause struct {
	kind causeKind
	days cell.DayRange
	note string
}

// coveredStore is a store that the result reports on.
type coveredStore struct {
	*chain.Store
	causes []cause
	// firstUnreleasedDay is the first day of which no hour is before Coverage.Through.
	firstUnreleasedDay cell.Day
}

// rowCoverage is the coverage of the stores and days of one row.
type rowCoverage struct {
	isPartial bool
	note      string
	// absence applies if the row has no amounts.
	absence string
}

func parseDayRange(from, to string) cell.DayRange {
	first, _ := cell.ParseDay(from) // The engine has formatted both.
	last, _ := cell.ParseDay(to)
	return cell.DayRange{First: first, Last: last}
}

func collectSelectedStores(result *model.Result) model.StoreSet {
	selected := slices.Clone(result.Coverage.Unavailable)
	for code := range result.IterateVersions() {
		selected.Add(code)
	}
	return selected
}

// listCoveredStores returns the selected stores that are open during the range or that coverage names. A removed
// store that has sent nothing, as after a mistyped id, was never open.
func (b *readableBuilder) listCoveredStores() (stores []*coveredStore) {
	coverage, days := &b.result.Coverage, parseDayRange(b.result.From, b.result.To)
	selected, storesByID := collectSelectedStores(b.result), map[string]*coveredStore{}
	for index := range b.catalog.Stores {
		store := &coveredStore{Store: &b.catalog.Stores[index], firstUnreleasedDay: cell.MaxDay}
		if code, isVisible := b.result.Directory.GetStoreCode(store.ID); isVisible && selected.Contains(code) {
			stores, storesByID[store.ID] = append(stores, store), store
		}
	}
	b.addCauses(storesByID)
	var reporting model.StoreSet
	for code, version := range b.result.IterateVersions() {
		if version > 0 {
			reporting.Add(code)
		}
	}
	stores = slices.DeleteFunc(stores, func(s *coveredStore) bool {
		isOpen := *cmp.Or(s.Opened, &days.Last) <= days.Last && *cmp.Or(s.Closed, &days.First) >= days.First
		code, _ := b.result.Directory.GetStoreCode(s.ID)
		return len(s.causes) == 0 && (s.Removed && !reporting.Contains(code) || !isOpen)
	})
	for index := 0; index < len(stores) && !coverage.HasEnded; index++ {
		store := stores[index]
		firstUnendedDay, _ := store.Calendar.GetSlot(coverage.Through)
		lastReleasedDay, _ := store.Calendar.GetSlot(coverage.Through.Add(-time.Second))
		store.firstUnreleasedDay = lastReleasedDay + 1
		unendedDays := cell.DayRange{First: min(firstUnendedDay, days.Last), Last: cell.MaxDay}
		store.causes = append(store.causes, cause{causeUnended, unendedDays, "Range not ended"})
	}
	return stores
}

func (b *readableBuilder) addCauses(storesByID map[string]*coveredStore) {
	addCause := func(id string, c cause) {
		if store := storesByID[id]; store != nil {
			store.causes = append(store.causes, c)
		}
	}
	coverage := &b.result.Coverage
	for _, id := range b.result.ListStoreIDs(coverage.Unavailable) {
		addCause(id, cause{causeUnavailable, allDays, "Unavailable"})
	}
	for id, since := range jsonreply.IterateBehindStores(b.result) {
		c := cause{causeBehind, allDays, "Nothing received"}
		if instant, err := time.Parse(time.RFC3339, since); err == nil && storesByID[id] != nil {
			c.days.First, _ = storesByID[id].Calendar.GetSlot(instant)
			c.note += " since " + since
		}
		addCause(id, c)
	}
	for _, gap := range coverage.Gaps {
		note := fmt.Sprintf("Gap from %s to %s (%s)", gap.From, gap.To, strings.ReplaceAll(gap.Reason, "_", " "))
		addCause(gap.Store, cause{classifyGap(gap.Reason), parseDayRange(gap.From, gap.To), note})
	}
	const openNote = "A day is still open"
	isDated := map[string]bool{}
	for _, days := range coverage.WithheldDays {
		isDated[days.Store] = true
		addCause(days.Store, cause{causeWithholding, parseDayRange(days.From, days.To), openNote})
	}
	for _, id := range b.result.ListStoreIDs(coverage.Withholding) {
		if !isDated[id] {
			addCause(id, cause{causeWithholding, allDays, openNote})
		}
	}
	for _, id := range b.result.ListStoreIDs(coverage.PostedLate) {
		addCause(id, cause{causePostedLate, allDays, "Some sales posted late"})
	}
}

func classifyGap(reason string) causeKind {
	switch reason {
	case model.GapBeforeRecording:
		return causeUnrecorded
	case model.GapCleared:
		return causeCleared
	case model.GapClearedSilence:
		return causeClearedSilence
	}
	return causeGap
}

// overlapsDays reports whether r has a day that is offset days before one of the ascending days.
func overlapsDays(r cell.DayRange, days []cell.Day, offset int) bool {
	index, _ := slices.BinarySearch(days, r.First+cell.Day(offset))
	return index < len(days) && days[index] <= r.Last+cell.Day(offset)
}

// canHideSales reports whether a row of dayCount days can lack sales for a cause of kind. An exact result has every
// late posting within its range, but not on its own day.
func (b *readableBuilder) canHideSales(kind causeKind, dayCount int) bool {
	if kind == causePostedLate {
		return !b.result.IsExact || dayCount < parseDayRange(b.result.From, b.result.To).CountDays()
	}
	return absences[kind] != absenceZero
}

// getGroupKind returns the kind under which groupNotes counts a store.
func getGroupKind(kind causeKind) causeKind {
	if kind == causeClearedSilence {
		return causeCleared
	}
	return max(kind, causeGap)
}

// computeRowCoverage applies the causes on the ascending days, and on the days that they are compared with.
func (b *readableBuilder) computeRowCoverage(stores []*coveredStore, days []cell.Day) (row rowCoverage) {
	var storeCounts [causeKindCount]int
	var notes []string
	absenceKind, isTrading, hasStarted := causeKindCount, false, false
	for _, store := range stores {
		isStoreTrading := slices.ContainsFunc(days, store.IsTradingDay)
		isTrading = isTrading || isStoreTrading
		hasStarted = hasStarted || isStoreTrading && days[0] < store.firstUnreleasedDay
		var isCounted [causeKindCount]bool
		for _, c := range store.causes {
			isOwn := overlapsDays(c.days, days, 0)
			isCompared := c.kind != causeUnrecorded &&
				(overlapsDays(c.days, days, b.query.CompareDays) || overlapsDays(c.days, days, b.query.AlsoCompareDays))
			if !isOwn && !isCompared {
				continue
			}
			// A store can trade despite a closure, so a closure excuses only what the store has reported.
			isExpected := isStoreTrading || c.kind <= causeBehind && slices.ContainsFunc(days, store.IsWithinDates)
			if isOwn && isExpected && b.canHideSales(c.kind, len(days)) {
				absenceKind = min(absenceKind, c.kind)
			}
			row.isPartial = row.isPartial || c.kind < causeCleared
			if kind := getGroupKind(c.kind); !b.hasStoreRows && groupNotes[kind] != "" {
				if !isCounted[kind] {
					isCounted[kind] = true
					storeCounts[kind]++
				}
			} else if !slices.Contains(notes, c.note) {
				notes = append(notes, c.note)
			}
		}
	}
	var counts []string
	for kind, count := range storeCounts {
		if count > 0 {
			counts = append(counts, fmt.Sprintf(groupNotes[kind], formatCount(count, "store")))
		}
	}
	row.isPartial = row.isPartial && b.result.Status == model.StatusPartial
	notes = append(counts, notes...)
	if !row.isPartial {
		notes = append([]string{"All received"}, notes...)
	}
	row.note = strings.Join(notes, "; ")
	switch {
	case !isTrading && absenceKind > causeBehind:
		row.absence = absenceClosed
	case !hasStarted && absenceKind > causeUnrecorded:
		row.absence = absenceMissing
	case absenceKind < causeKindCount:
		row.absence = absences[absenceKind]
	}
	return row
}
