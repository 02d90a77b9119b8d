package importer

// A new receipt can resemble a recorded one because a mapping has changed, or by accident. Resemblance therefore only
// rejects: it never makes a receipt a duplicate.

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

const (
	// minCoincidentAmountCount is the number of distinct amounts from which equal times and totals are no accident.
	minCoincidentAmountCount = 3
	// Two time zones differ by a multiple of zoneStep. maxZoneShift stays well below a day, after which a till with
	// daily numbers often sells the same item under the same number.
	zoneStep, maxZoneShift = 15 * time.Minute, 19 * time.Hour
)

type laneDay struct {
	lane string
	day  cell.Day
}

type laneSecond struct {
	lane     string
	unixTime int64
}

// mappingChange is a difference between the mapping of this import and that of an earlier one.
type mappingChange struct {
	lane, recordedLane string
	shift              time.Duration
}

// listPossibleTimes returns the times that the receipt has under each date_order.
func (e *entry) listPossibleTimes() []time.Time {
	times := []time.Time{e.time}
	if e.source.dateOrder != "" {
		day := cell.GetDay(e.plainTime)
		for _, other := range listReorderedDays(day, e.source.dateOrder) {
			if other != day {
				times = append(times, e.time.AddDate(0, 0, int(other-day)))
			}
		}
	}
	return times
}

// listChanges returns each change of the lane, time zone or date order that would make e an unmatched receipt.
func (s *recordedSet) listChanges(e *entry, key receiptKey) map[mappingChange]*recordedReceipt {
	changes := map[mappingChange]*recordedReceipt{}
	for _, instant := range e.listPossibleTimes() {
		for _, r := range s.listByNumber(key.number, instant) {
			shift := r.time.Sub(e.time).Round(zoneStep)
			if !r.isMatched && r.time.Sub(instant).Abs() <= maxZoneShift && canBeSameTime(r.time, e.time.Add(shift)) &&
				(shift == 0 || canBeSameLane(key.lane, r.key.lane)) {
				changes[mappingChange{key.lane, r.key.lane, shift}] = r
			}
		}
	}
	return changes
}

// addEvidentChanges adds to isEvident each change under which too many of entries, a lane's day in the order of time,
// have the totals of recorded receipts: most of them, or several successive ones.
func (s *recordedSet) addEvidentChanges(entries []*entry, isEvident map[mappingChange]bool) {
	type evidence struct {
		count, nextIndex int
		runAmounts       []int64
	}
	evidences := map[mappingChange]evidence{}
	for index, e := range entries {
		for change, r := range s.listChanges(e, parseID(e.id)) {
			if isEvident[change] || !r.hasTotals(e.listTotals()) {
				continue
			}
			found := evidences[change]
			// Busy lanes have single receipts with one number, second and total, so one is evidence only after
			// another, or at an end of the lane's day, where exports overlap.
			isExact := r.time.Unix() == e.time.Add(change.shift).Unix() && !e.lacksSeconds && s.hasSeconds &&
				(found.nextIndex == index || index == len(entries)-1)
			if found.nextIndex != index {
				found.runAmounts = nil
			}
			if !slices.Contains(found.runAmounts, r.parts[0].amountCents) {
				found.runAmounts = append(found.runAmounts, r.parts[0].amountCents)
			}
			evidences[change] = evidence{found.count + 1, index + 1, found.runAmounts}
			isEvident[change] = 2*(found.count+1) > len(entries) || len(found.runAmounts) >= minCoincidentAmountCount ||
				r.id == e.id || isExact
		}
	}
}

// findSimilar returns the unmatched receipt that each of newEntries probably repeats under another lane, time zone or
// date order, or under another number.
func (s *recordedSet) findSimilar(newEntries []*entry) map[*entry]*recordedReceipt {
	similar, isEvident := map[*entry]*recordedReceipt{}, map[mappingChange]bool{}
	newCounts := map[laneSecond]int{}
	for _, e := range newEntries {
		newCounts[laneSecond{parseID(e.id).lane, e.time.Unix()}]++
	}
	for _, entries := range groupByLaneDay(newEntries) {
		s.addEvidentChanges(entries, isEvident)
	}
	// A whole minute can be a time without seconds, so it counts only in a lane's day that is renumbered.
	wholeMinuteCopies, isRenumberedDay := map[*entry]*recordedReceipt{}, map[laneDay]bool{}
	for _, e := range newEntries {
		key := parseID(e.id)
		for change, r := range s.listChanges(e, key) {
			// Under another lane, only the totals distinguish a repeat from that lane's own receipt.
			if isEvident[change] && (change.shift != 0 || r.hasTotals(e.listTotals())) {
				similar[e] = r
			}
		}
		for _, r := range s.listUnmatched(e.time) {
			isRounded := !e.source.hasExactNumber && isRoundingOf(key.number, r.key.number) ||
				!s.hasExactNumber[cell.GetDay(r.time.UTC())] && isRoundingOf(r.key.number, key.number)
			// A lane that has one receipt in a second in this import does not have two.
			isRenumbered := key.lane != "" && key.lane == r.key.lane && r.time.Unix() == e.time.Unix() &&
				newCounts[laneSecond{key.lane, e.time.Unix()}] == 1
			switch {
			case !isRounded && !isRenumbered || !r.hasTotals(e.listTotals()):
			case isRounded:
				similar[e] = r
			case isWholeMinute(e.time):
				wholeMinuteCopies[e] = r
			default:
				similar[e], isRenumberedDay[e.getLaneDay()] = r, true
			}
		}
	}
	for e, r := range wholeMinuteCopies {
		if isRenumberedDay[e.getLaneDay()] {
			similar[e] = r
		}
	}
	return similar
}

func (e *entry) getLaneDay() laneDay { return laneDay{parseID(e.id).lane, cell.GetDay(e.time)} }

func groupByLaneDay(entries []*entry) map[laneDay][]*entry {
	groups := map[laneDay][]*entry{}
	for _, e := range entries {
		group := e.getLaneDay()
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

// findCoincident returns an unmatched receipt that has the totals of e at instant, or nil.
func (s *recordedSet) findCoincident(e *entry, instant time.Time, needsSeconds bool) *recordedReceipt {
	for _, r := range s.listUnmatched(instant) {
		isExact := r.time.Unix() == instant.Unix() && !isWholeMinute(e.time)
		if (isExact || !needsSeconds) && r.hasTotals(e.listTotals()) {
			return r
		}
	}
	return nil
}

// findCoincidence returns the id of one of entries and that of its unmatched receipt, if they meet rule, and do so well
// beyond the matches that they have by chance at another second.
func (s *recordedSet) findCoincidence(entries []*entry, rule coincidenceRule) (ids [2]string, isMet bool) {
	const controlShift, chanceFactor, maxExpectedRunCount = 17 * time.Second, 2, 1e-4
	chanceCount, count, runLength, amounts, runAmounts := 0, 0, 0, map[int64]bool{}, map[int64]bool{}
	for _, e := range entries {
		if rule.needsSeconds && s.findCoincident(e, e.time.Add(controlShift), true) != nil {
			chanceCount++
		}
	}
	chance := float64(chanceCount) / float64(len(entries))
	for _, e := range entries {
		r := s.findCoincident(e, e.time, rule.needsSeconds)
		if r == nil {
			clear(runAmounts)
			runLength = 0
			continue
		}
		count, runLength = count+1, runLength+1
		amounts[e.parts[0].amountCents], runAmounts[e.parts[0].amountCents] = true, true
		isRunUnlikely := math.Pow(chance, float64(runLength))*float64(len(entries)) < maxExpectedRunCount
		if len(runAmounts) >= rule.runAmountCount && isRunUnlikely ||
			(count-chanceFactor*chanceCount)*rule.shareRatio > len(entries) && len(amounts) >= minCoincidentAmountCount {
			return [2]string{e.id, r.id}, true
		}
	}
	return ids, false
}

// checkCoincidences refuses an import in which many new receipts of a lane and date have the time and totals of
// unmatched receipts. Single receipts do so by accident, but these were recorded from other id columns or by a till.
func (s *recordedSet) checkCoincidences(newEntries []*entry) error {
	for group, entries := range groupByLaneDay(newEntries) {
		for _, rule := range coincidenceRules {
			if ids, isMet := s.findCoincidence(entries, rule); isMet {
				return fmt.Errorf("receipts of %s are already recorded under other ids, such as %q as %q; map the lane "+
					"and receipt columns of the earlier import, or remove the rows that a live till has sent, or pass "+
					"--no-id-check if they are other sales", group.day, ids[0], ids[1])
			}
		}
	}
	return nil
}
