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
	causeUnverified
	causeReplayed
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
		causeUnverified: "Unknown or zero",
	}
	// groupNotes describes a kind in a row of several stores. A store counts as incomplete as it does on the dashboard.
	groupNotes = [causeKindCount]string{
		causeGap: "%s incomplete", causeUnrecorded: "%s started recording later",
		causeWithholding: "%s with a day still open", causeCleared: "%s with a cleared gap",
		causeReplayed: "%s with replayed sales that have no hour or category",
	}
	allDays = cell.DayRange{First: 0, Last: cell.MaxDay}
)

type cause struct {
	kind causeKind
	days cell.DayRange
	note string
	// since, unless it is zero, is the end of the last hour that the cause does not apply to.
	since time.Time
}

// coveredStore is a store that the result reports on.
type coveredStore struct {
	*chain.Store
	causes []cause
	// firstUnreleasedDay is the first day of which no hour is before Coverage.Through.
	firstUnreleasedDay cell.Day
	// code is the store's in the result's directory.
	code uint32
}

// rowCoverage is the coverage of the stores and days of one row.
type rowCoverage struct {
	isPartial, isUnverified bool
	// isRevisable is set if a pending return can be of a sale on one of the days.
	isRevisable bool
	// openedDay is the first day of the oldest store, or 0 if that is unknown.
	openedDay      cell.Day
	comparisonNote string
	note           string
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
			store.code = code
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
		return len(s.causes) == 0 && (s.Removed && !reporting.Contains(s.code) || !isOpen)
	})
	for index := 0; index < len(stores) && !coverage.HasEnded; index++ {
		store := stores[index]
		firstUnendedDay, _ := store.Calendar.GetSlot(coverage.Through)
		lastReleasedDay, _ := store.Calendar.GetSlot(coverage.Through.Add(-time.Second))
		store.firstUnreleasedDay = lastReleasedDay + 1
		unendedDays := cell.DayRange{First: firstUnendedDay, Last: cell.MaxDay}
		store.causes = append(store.causes, cause{kind: causeUnended, days: unendedDays, note: "Range not ended"})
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
		addCause(id, cause{kind: causeUnavailable, days: allDays, note: "Unavailable"})
	}
	for id, since := range jsonreply.IterateBehindStores(b.result) {
		c := cause{kind: causeBehind, days: allDays, note: "Nothing received"}
		if instant, err := time.Parse(time.RFC3339, since); err == nil && storesByID[id] != nil {
			calendar := storesByID[id].Calendar
			c.days.First, _ = calendar.GetSlot(instant)
			c.since = instant.In(calendar.GetLocation(c.days.First))
			c.note += c.since.Format(" since 2006-01-02 15:04") + " store time"
		}
		addCause(id, c)
	}
	for _, gap := range coverage.Gaps {
		note := fmt.Sprintf("Gap from %s to %s (%s)", gap.From, gap.To, strings.ReplaceAll(gap.Reason, "_", " "))
		addCause(gap.Store, cause{kind: classifyGap(gap.Reason), days: parseDayRange(gap.From, gap.To), note: note})
	}
	const openNote = "A day is still open"
	isDated := map[string]bool{}
	for _, days := range coverage.WithheldDays {
		isDated[days.Store] = true
		addCause(days.Store, cause{kind: causeWithholding, days: parseDayRange(days.From, days.To), note: openNote})
	}
	for _, id := range b.result.ListStoreIDs(coverage.Withholding) {
		if !isDated[id] {
			addCause(id, cause{kind: causeWithholding, days: allDays, note: openNote})
		}
	}
	for _, id := range b.result.ListStoreIDs(coverage.PostedLate) {
		addCause(id, cause{kind: causePostedLate, days: allDays, note: "Some sales posted late"})
	}
	for _, id := range b.result.ListStoreIDs(coverage.UnallocatedReplay) {
		addCause(id, cause{kind: causeReplayed, days: allDays, note: "Some replayed sales have no hour or category"})
	}
	clear(isDated)
	for _, days := range coverage.UnverifiedDays {
		isDated[days.Store] = true
		note := fmt.Sprintf("%s from %s to %s", days.Store, days.From, days.To)
		addCause(days.Store, cause{kind: causeUnverified, days: parseDayRange(days.From, days.To), note: note})
	}
	for _, id := range b.result.ListStoreIDs(coverage.Unverified) {
		if !isDated[id] {
			addCause(id, cause{kind: causeUnverified, days: allDays, note: id})
		}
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

// hasEndedBy reports whether an hourly slot of day has ended by instant.
func (s *coveredStore) hasEndedBy(day cell.Day, slot cell.Slot, instant time.Time) bool {
	_, end := s.Calendar.GetSlotBounds(day, slot)
	return !end.After(instant)
}

// computeRowCoverage applies the causes on the ascending days, and on the days that they are compared with. slot is the
// row's local hour, or cell.NoSlot.
func (b *readableBuilder) computeRowCoverage(
	stores []*coveredStore, days []cell.Day, slot cell.Slot,
) (row rowCoverage) {
	var storeCounts [causeKindCount]int
	var notes, unverified []string
	absenceKind, hasStarted, tradingCount, lackingCount := causeKindCount, false, 0, 0
	row.openedDay, row.isRevisable = cell.MaxDay, b.isRevisableDay(days[len(days)-1])
	for _, store := range stores {
		row.openedDay = min(row.openedDay, *cmp.Or(store.Opened, new(cell.Day)))
		isStoreTrading := slices.ContainsFunc(days, store.IsTradingDay)
		storeKind := causeKindCount
		hasStarted = hasStarted || isStoreTrading && days[0] < store.firstUnreleasedDay &&
			(slot == cell.NoSlot || b.result.Coverage.HasEnded || store.hasEndedBy(days[0], slot, b.result.Coverage.Through))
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
			hasArrived := slot != cell.NoSlot && !c.since.IsZero() && store.hasEndedBy(days[len(days)-1], slot, c.since)
			if isOwn && isExpected && !hasArrived && b.canHideSales(c.kind, len(days)) {
				storeKind = min(storeKind, c.kind)
			}
			row.isPartial = row.isPartial || c.kind < causeCleared
			if kind := getGroupKind(c.kind); !b.hasStoreRows && groupNotes[kind] != "" {
				if !isCounted[kind] {
					isCounted[kind] = true
					storeCounts[kind]++
				}
			} else if kind == causeUnverified {
				unverified = append(unverified, c.note)
			} else if !slices.Contains(notes, c.note) {
				notes = append(notes, c.note)
			}
		}
		absenceKind = min(absenceKind, storeKind)
		if isStoreTrading {
			tradingCount++
		}
		if storeKind <= causeUnrecorded {
			lackingCount++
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
	row.isUnverified = len(unverified) > 0
	if row.isUnverified {
		notes = append(notes, fmt.Sprintf(unverifiedNote, formatMembers(unverified, nil)))
	}
	row.comparisonNote = b.describeLeftOutStores(stores)
	row.note = strings.Join(notes, "; ")
	switch {
	case tradingCount == 0 && absenceKind > causeBehind:
		row.absence = absenceClosed
	case !hasStarted && absenceKind > causeUnrecorded:
		row.absence = absenceMissing
	case lackingCount > 0 && 2*lackingCount < tradingCount && b.selectsProducts():
		row.absence = absenceWithheld // A minority of the stores does not explain why the others lack a product.
	case absenceKind < causeKindCount:
		row.absence = absences[absenceKind]
	}
	return row
}

func (b *readableBuilder) selectsProducts() bool {
	return len(b.query.Filter.Department)+len(b.query.Filter.Category) > 0 ||
		slices.Contains(b.query.GroupBy, model.DimensionDepartment) ||
		slices.Contains(b.query.GroupBy, model.DimensionCategory)
}
