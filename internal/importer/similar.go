package importer

// A new receipt can resemble a recorded one because a mapping has changed, or by accident. Resemblance therefore only
// rejects, or leaves its day unverified: it never makes a receipt a proven duplicate.

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
	"github.com/storesum/storesum/internal/receiptid"
)

const (
	// minCoincidentAmountCount is the number of distinct amounts from which equal times and totals are no accident.
	minCoincidentAmountCount = 3
	// Two time zones differ by a multiple of zoneStep. maxZoneShift stays well below a day, after which a till with
	// daily numbers often sells the same item under the same number.
	zoneStep, maxZoneShift = 15 * time.Minute, 19 * time.Hour
)

type laneSecond struct {
	lane     string
	unixTime int64
}

// mappingChange is a difference between the mapping of this import and that of an earlier one.
type mappingChange struct {
	lane, recordedLane string
	shift              time.Duration
}

// listChanges returns each change of the lane, time zone or date order that would make e an unmatched receipt.
func (s *recordedSet) listChanges(e *receipt.Entry, key receiptid.Key) map[mappingChange]*recordedReceipt {
	changes := map[mappingChange]*recordedReceipt{}
	for _, instant := range e.ListPossibleTimes() {
		for _, r := range s.listByNumber(key.Number, instant) {
			shift := r.time.Sub(e.Time).Round(zoneStep)
			if !r.isMatched && r.time.Sub(instant).Abs() <= maxZoneShift && mapping.CanBeSameTime(r.time, e.Time.Add(shift)) &&
				(shift == 0 || receiptid.CanBeSameLane(key.Lane, r.key.Lane)) {
				changes[mappingChange{key.Lane, r.key.Lane, shift}] = r
			}
		}
	}
	return changes
}

// addEvidentChanges adds to isEvident each change under which too many of entries, a lane's day in the order of time,
// have the totals of recorded receipts: most of them, or several successive ones.
func (s *recordedSet) addEvidentChanges(entries []*receipt.Entry, isEvident map[mappingChange]bool) {
	type evidence struct {
		count, nextIndex int
		runAmounts       []int64
	}
	evidences := map[mappingChange]evidence{}
	for index, e := range entries {
		for change, r := range s.listChanges(e, receiptid.ParseID(e.ID)) {
			if isEvident[change] || !r.hasTotals(e.ListTotals()) {
				continue
			}
			found := evidences[change]
			// Busy lanes have single receipts with one number, second and total, so one is evidence only after
			// another, or at an end of the lane's day, where exports overlap.
			isExact := r.time.Unix() == e.Time.Add(change.shift).Unix() && !e.LacksSeconds && s.hasSeconds &&
				(found.nextIndex == index || index == len(entries)-1)
			if found.nextIndex != index {
				found.runAmounts = nil
			}
			if !slices.Contains(found.runAmounts, r.parts[0].AmountCents) {
				found.runAmounts = append(found.runAmounts, r.parts[0].AmountCents)
			}
			evidences[change] = evidence{found.count + 1, index + 1, found.runAmounts}
			isEvident[change] = 2*(found.count+1) > len(entries) || len(found.runAmounts) >= minCoincidentAmountCount ||
				r.id == e.ID || isExact
		}
	}
}

// findSimilar returns the unmatched receipt that each of newEntries probably repeats under another lane, time zone or
// date order, or under another number.
func (s *recordedSet) findSimilar(newEntries []*receipt.Entry) map[*receipt.Entry]*recordedReceipt {
	similar, isEvident := map[*receipt.Entry]*recordedReceipt{}, map[mappingChange]bool{}
	newCounts := map[laneSecond]int{}
	for _, e := range newEntries {
		newCounts[laneSecond{receiptid.ParseID(e.ID).Lane, e.Time.Unix()}]++
	}
	for _, entries := range groupByLaneDay(newEntries) {
		s.addEvidentChanges(entries, isEvident)
	}
	// A whole minute can be a time without seconds, so it counts only in a lane's day that is renumbered.
	wholeMinuteCopies, isRenumberedDay := map[*receipt.Entry]*recordedReceipt{}, map[receipt.LaneDay]bool{}
	for _, e := range newEntries {
		key := receiptid.ParseID(e.ID)
		for change, r := range s.listChanges(e, key) {
			// Under another lane, only the totals distinguish a repeat from that lane's own receipt.
			if isEvident[change] && (change.shift != 0 || r.hasTotals(e.ListTotals())) {
				similar[e] = r
			}
		}
		for _, r := range s.listUnmatched(e.Time) {
			isRounded := !e.Source.HasExactNumber && receipt.IsRoundingOf(key.Number, r.key.Number) ||
				!s.hasExactNumber[cell.GetDay(r.time.UTC())] && receipt.IsRoundingOf(r.key.Number, key.Number)
			// A lane that has one receipt in a second in this import does not have two.
			isRenumbered := key.Lane != "" && key.Lane == r.key.Lane && r.time.Unix() == e.Time.Unix() &&
				newCounts[laneSecond{key.Lane, e.Time.Unix()}] == 1
			switch {
			case !isRounded && !isRenumbered || !r.hasTotals(e.ListTotals()):
			case isRounded:
				similar[e] = r
			case mapping.IsWholeMinute(e.Time):
				wholeMinuteCopies[e] = r
			default:
				similar[e], isRenumberedDay[e.GetLaneDay()] = r, true
			}
		}
	}
	for e, r := range wholeMinuteCopies {
		if isRenumberedDay[e.GetLaneDay()] {
			similar[e] = r
		}
	}
	return similar
}

func groupByLaneDay(entries []*receipt.Entry) map[receipt.LaneDay][]*receipt.Entry {
	groups := map[receipt.LaneDay][]*receipt.Entry{}
	for _, e := range entries {
		group := e.GetLaneDay()
		groups[group] = append(groups[group], e)
	}
	return groups
}

// coincidenceRule says when the receipts of a lane's day have the times and totals of other receipts too often.
type coincidenceRule struct {
	needsSeconds bool
	// The receipts must be over one in shareRatio, or else successive ones must have runAmountCount distinct amounts.
	shareRatio, runAmountCount int
}

// Within one minute, a busy store with few prices often has equal totals.
var coincidenceRules = []coincidenceRule{{true, 10, minCoincidentAmountCount}, {false, 2, 10}}

// controlShift gives the second at which receipts can have equal totals only by chance.
const controlShift = 17 * time.Second

// findCoincident returns an unmatched receipt that has the totals of e at instant, or nil.
func (s *recordedSet) findCoincident(e *receipt.Entry, instant time.Time, needsSeconds bool) *recordedReceipt {
	for _, r := range s.listUnmatched(instant) {
		isExact := r.time.Unix() == instant.Unix() && !mapping.IsWholeMinute(e.Time)
		if (isExact || !needsSeconds) && r.hasTotals(e.ListTotals()) {
			return r
		}
	}
	return nil
}

// findCoincidence returns the id of one of entries and that of its unmatched receipt, if they meet rule, and do so well
// beyond the matches that they have by chance at another second.
func (s *recordedSet) findCoincidence(entries []*receipt.Entry, rule coincidenceRule) (ids [2]string, isMet bool) {
	const chanceFactor, maxExpectedRunCount = 2, 1e-4
	chanceCount, count, runLength, amounts, runAmounts := 0, 0, 0, map[int64]bool{}, map[int64]bool{}
	for _, e := range entries {
		if rule.needsSeconds && s.findCoincident(e, e.Time.Add(controlShift), true) != nil {
			chanceCount++
		}
	}
	chance := float64(chanceCount) / float64(len(entries))
	for _, e := range entries {
		r := s.findCoincident(e, e.Time, rule.needsSeconds)
		if r == nil {
			clear(runAmounts)
			runLength = 0
			continue
		}
		count, runLength = count+1, runLength+1
		amounts[e.Parts[0].AmountCents], runAmounts[e.Parts[0].AmountCents] = true, true
		isRunUnlikely := math.Pow(chance, float64(runLength))*float64(len(entries)) < maxExpectedRunCount
		if len(runAmounts) >= rule.runAmountCount && isRunUnlikely ||
			(count-chanceFactor*chanceCount)*rule.shareRatio > len(entries) && len(amounts) >= minCoincidentAmountCount {
			return [2]string{e.ID, r.id}, true
		}
	}
	return ids, false
}

// checkCoincidences refuses an import in which many new receipts of a lane and date have the time and totals of
// unmatched receipts. Single receipts do so by accident, but these were recorded from other id columns or by a till.
func (s *recordedSet) checkCoincidences(newEntries []*receipt.Entry) error {
	for group, entries := range groupByLaneDay(newEntries) {
		for _, rule := range coincidenceRules {
			if ids, isMet := s.findCoincidence(entries, rule); isMet {
				return fmt.Errorf("receipts of %s are already recorded under other ids, such as %q as %q; map the lane "+
					"and receipt columns of the earlier import, or remove the rows that a live till has sent, or pass "+
					"--no-id-check if they are other sales", group.Day, ids[0], ids[1])
			}
		}
	}
	return nil
}
