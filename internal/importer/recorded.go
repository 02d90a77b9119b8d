package importer

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
)

// minCoincidentAmountCount is the number of distinct amounts from which equal times and totals are no accident.
const minCoincidentAmountCount = 3

// recordedReceipt is a receipt that the gateway has.
type recordedReceipt struct {
	id    string
	time  time.Time
	parts []partTotal
	// isMatched is set once an entry of the import is known to be this receipt.
	isMatched bool
}

// recordedSet finds the receipts of an import among those that the gateway has. Their ids differ if the mapping has
// changed, or if a number was recorded in another spelling.
type recordedSet struct {
	// byID also holds each receipt under the normalized spelling of its id.
	byID     map[string]*recordedReceipt
	byMinute map[int64][]*recordedReceipt
}

func newRecordedSet(transactions []client.RecordedTransaction) *recordedSet {
	set := &recordedSet{byID: map[string]*recordedReceipt{}, byMinute: map[int64][]*recordedReceipt{}}
	// ID sorts before ID/2, and ID/9 before ID/10.
	slices.SortFunc(transactions, func(a, b client.RecordedTransaction) int {
		return cmp.Or(cmp.Compare(len(a.ID), len(b.ID)), cmp.Compare(a.ID, b.ID))
	})
	var receipts []*recordedReceipt
	for _, t := range transactions {
		recorded := set.byID[t.ID[:max(strings.LastIndex(t.ID, "/"), 0)]]
		if recorded == nil || t.ID != formatPartID(recorded.id, len(recorded.parts)) || !t.Time.Equal(recorded.time) {
			recorded = &recordedReceipt{id: t.ID, time: t.Time}
			set.byID[t.ID] = recorded
			minute := t.Time.Unix() / secondsPerMinute
			set.byMinute[minute] = append(set.byMinute[minute], recorded)
			receipts = append(receipts, recorded)
		}
		recorded.parts = append(recorded.parts, partTotal{transactionKinds[t.Type], t.AmountCents, t.Units})
	}
	for _, recorded := range receipts {
		if strings.ContainsAny(recorded.id, respellingCharacters) {
			id := parseID(recorded.id).formatID()
			set.byID[id] = cmp.Or(set.byID[id], recorded)
		}
	}
	return set
}

// listUnmatched returns the unmatched receipts whose time can be instant.
func (s *recordedSet) listUnmatched(instant time.Time) (receipts []*recordedReceipt) {
	minute := instant.Unix() / secondsPerMinute
	for _, nearMinute := range [...]int64{minute, minute - 1, minute + 1} {
		for _, r := range s.byMinute[nearMinute] {
			if !r.isMatched && canBeSameTime(r.time, instant) {
				receipts = append(receipts, r)
			}
		}
	}
	return receipts
}

// listPossibleTimes returns the times that the receipt has under this and other values of the mapping's date keys.
func (e *entry) listPossibleTimes() []time.Time {
	times := []time.Time{e.time, e.plainTime}
	if e.source.dateOrder != "" {
		day := cell.GetDay(e.plainTime)
		for _, other := range listReorderedDays(day, e.source.dateOrder) {
			times = append(times, e.plainTime.AddDate(0, 0, int(other-day)))
		}
	}
	return times
}

// listRelevantDates returns the business dates on which the import's receipts, or their originals, can be recorded.
func (i *Import) listRelevantDates() (dates []string) {
	days := map[cell.Day]bool{}
	for _, e := range slices.Concat(i.entries, i.emptyEntries) {
		if !e.isReceipt() {
			continue
		}
		for _, instant := range e.listPossibleTimes() {
			days[i.getBusinessDay(instant)] = true
		}
		for _, p := range e.parts {
			if p.originalID == "" {
				continue
			}
			if day, hasDay := parseID(p.originalID).getDay(); hasDay {
				days[day-1], days[day] = true, true
			}
		}
	}
	for _, day := range slices.Sorted(maps.Keys(days)) {
		if day >= 0 && day <= cell.MaxDay {
			dates = append(dates, day.String())
		}
	}
	return dates
}

func (e *entry) listTotals() []partTotal {
	totals := make([]partTotal, len(e.parts))
	for index, p := range e.parts {
		totals[index] = p.partTotal
	}
	return totals
}

// hasTotals reports whether the receipt's parts are totals, in any order.
func (r *recordedReceipt) hasTotals(totals []partTotal) bool {
	compareTotals := func(a, b partTotal) int {
		return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(a.amountCents, b.amountCents),
			cmp.Compare(a.units, b.units))
	}
	return slices.Equal(slices.SortedFunc(slices.Values(r.parts), compareTotals),
		slices.SortedFunc(slices.Values(totals), compareTotals))
}

// findRenamed returns the unmatched receipt that has the number and time of e, and its lane if both have one.
func (s *recordedSet) findRenamed(e *entry) (found *recordedReceipt) {
	for _, instant := range e.listPossibleTimes() {
		for _, candidate := range s.listUnmatched(instant) {
			key, other := parseID(e.id), parseID(candidate.id)
			isRounded := isRoundingOf(key.number, other.number) || isRoundingOf(other.number, key.number)
			// A number that is a whole id can itself look like a lane and a date.
			isWholeID := strings.HasSuffix(e.id, "-"+candidate.id) || strings.HasSuffix(candidate.id, "-"+e.id)
			isSameNumber := isWholeID || other.number == key.number
			switch {
			case key.lane != other.lane && key.lane != "" && other.lane != "" && !isWholeID:
			case (isSameNumber || isRounded) && candidate.hasTotals(e.listTotals()):
				return candidate
			case isSameNumber && instant.Equal(e.time):
				found = candidate
			}
		}
	}
	return found
}

// matchEntries returns the recorded receipt of each entry that has one, by the entry's id.
func (s *recordedSet) matchEntries(entries []*entry) map[string]*recordedReceipt {
	matches := map[string]*recordedReceipt{}
	findByID := func(e *entry) *recordedReceipt { return s.byID[e.id] }
	for _, findReceipt := range []func(*entry) *recordedReceipt{findByID, s.findRenamed} {
		for _, e := range entries {
			if !e.isReceipt() || matches[e.id] != nil || len(s.byID) == 0 {
				continue
			}
			if recorded := findReceipt(e); recorded != nil {
				// A receipt without its seconds can be several receipts of e's file, which all conflict with it.
				recorded.isMatched = recorded.time.Unix() == e.time.Unix() || recorded.hasTotals(e.listTotals())
				matches[e.id] = recorded
			}
		}
	}
	return matches
}

// checkCoincidences refuses an import in which most new receipts of a lane and date have the time and totals of
// unmatched receipts. Single receipts do so by accident, but these were recorded from other id columns or by a till.
func (s *recordedSet) checkCoincidences(newEntries []*entry) error {
	type laneDate struct {
		lane string
		day  cell.Day
	}
	balances, amounts, examples := map[laneDate]int{}, map[laneDate][]int64{}, map[laneDate][2]string{}
	for _, e := range newEntries {
		if !e.isReceipt() || len(s.byID) == 0 {
			continue
		}
		group, candidates := laneDate{parseID(e.id).lane, cell.GetDay(e.time)}, s.listUnmatched(e.time)
		index := slices.IndexFunc(candidates, func(r *recordedReceipt) bool { return r.hasTotals(e.listTotals()) })
		if index < 0 {
			balances[group]--
			continue
		}
		balances[group]++
		amounts[group] = append(amounts[group], e.parts[0].amountCents)
		examples[group] = [2]string{e.id, candidates[index].id}
	}
	for group, example := range examples {
		slices.Sort(amounts[group])
		if balances[group] > 0 && len(slices.Compact(amounts[group])) >= minCoincidentAmountCount {
			return fmt.Errorf("receipts of %s are already recorded under other ids, such as %q as %q; map the lane "+
				"and receipt columns of the earlier import, or pass --no-id-check if they are other sales",
				group.day, example[0], example[1])
		}
	}
	return nil
}

// importPlan divides the entries of an import by what the gateway has.
type importPlan struct {
	// unsent is in the order of Import.entries, with the ids that the gateway knows.
	unsent     []*entry
	duplicates []*entry
	conflicts  []rejectedRecord
}

// buildPlan compares the import with set.
func (i *Import) buildPlan(set *recordedSet) (plan importPlan, err error) {
	entries := slices.Concat(i.entries, i.emptyEntries)
	matches := set.matchEntries(entries)
	translateID := func(id string) string {
		if recorded := cmp.Or(matches[id], set.byID[id]); recorded != nil {
			return recorded.id
		}
		return id
	}
	for _, e := range entries {
		recorded, totals := matches[e.id], e.listTotals()
		isSameTime := recorded != nil && canBeSameTime(recorded.time, e.time)
		// A later export can add a return to a recorded receipt.
		isPrefix := isSameTime && recorded.time.Unix() == e.time.Unix() &&
			slices.Equal(recorded.parts, totals[:min(len(recorded.parts), len(totals))])
		switch {
		case recorded == nil && len(totals) == 0:
		case isSameTime && recorded.hasTotals(totals):
			plan.duplicates = append(plan.duplicates, e)
		case recorded == nil || isPrefix:
			translated, err := e.translateIDs(translateID)
			if err != nil {
				return plan, err
			}
			plan.unsent = append(plan.unsent, translated)
		default:
			plan.conflicts = append(plan.conflicts, buildConflict(e, fmt.Sprintf(
				"the receipt is already recorded as %q, at %s and with %d minor units, from another file or mapping",
				recorded.id, recorded.time.In(e.time.Location()).Format(time.RFC3339), recorded.parts[0].amountCents)))
		}
	}
	return plan, set.checkCoincidences(plan.unsent)
}

// translateIDs returns e, or a copy whose transactions have other ids.
func (e *entry) translateIDs(translateID func(string) string) (*entry, error) {
	hasOtherOriginal := func(p part) bool { return translateID(p.originalID) != p.originalID }
	if !e.isReceipt() || translateID(e.id) == e.id && !slices.ContainsFunc(e.parts, hasOtherOriginal) {
		return e, nil
	}
	translated := *e
	translated.parts = slices.Clone(e.parts)
	for index := range translated.parts {
		var transaction client.Transaction
		err := json.Unmarshal(e.parts[index].encoded, &transaction)
		if err != nil {
			return nil, err
		}
		transaction.ID = formatPartID(translateID(e.id), index)
		transaction.OriginalID = translateID(transaction.OriginalID)
		translated.parts[index].encoded, err = json.Marshal(&transaction)
		if err != nil {
			return nil, err
		}
	}
	return &translated, nil
}
