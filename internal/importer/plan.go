package importer

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/importer/dayreport"
)

// importPlan divides the entries of an import by what the gateway has.
type importPlan struct {
	*Import
	recorded *recordedSet
	// gatewayIDs maps the id of an entry to the one under which it is or will be recorded, if that differs.
	gatewayIDs map[string]string
	// unsent is in the order of Import.entries, with the ids that the gateway knows.
	unsent     []*entry
	duplicates []*entry
	// getEntryDays returns the business day of each entry, by id.
	getEntryDays func() map[string]cell.Day
	// refused holds the entries that are not sent because their day would differ from its totals.
	refused []*entry
	// totals holds the control totals with which to close days.
	totals map[cell.Day]dayreport.Totals
	// allRejections holds the rejections of the files, and then those of the plan.
	allRejections []rejectedRecord
}

// buildPlan compares the import with set, which has only the ids of empty entries if skipsIDCheck is set.
func (i *Import) buildPlan(set *recordedSet, skipsIDCheck bool) (*importPlan, error) {
	p := &importPlan{Import: i, recorded: set, gatewayIDs: map[string]string{}, allRejections: slices.Clip(i.rejections)}
	p.getEntryDays = sync.OnceValue(func() map[string]cell.Day {
		days := make(map[string]cell.Day, len(i.entries))
		for _, e := range i.entries {
			days[e.id] = e.getDay()
		}
		return days
	})
	p.totals = maps.Collect(maps.All(i.statedTotals))
	entries := slices.Concat(i.entries, i.emptyEntries)
	matches := set.matchEntries(entries)
	isNew := func(e *entry) bool {
		return e.isReceipt() && matches[e.id] == nil && len(set.byID) > 0 && !skipsIDCheck
	}
	similar := set.findSimilar(selectEntries(i.entries, isNew))
	// A time in an id can have lost its seconds. A single such receipt among exact ones can also be another receipt.
	doubtful := selectEntries(entries, func(e *entry) bool {
		r := matches[e.id]
		return r != nil && r.time.Unix() != e.time.Unix() && !e.lacksSeconds && parseID(e.id).timeOfDay != ""
	})
	if len(doubtful) == 1 && set.hasSeconds {
		similar[doubtful[0]] = matches[doubtful[0].id]
	}
	var fileCopies map[*entry]fileCopy
	if !skipsIDCheck {
		fileCopies = i.findFileCopies()
	}
	for _, e := range entries {
		switch recorded, holder := matches[e.id], set.byID[e.id]; {
		case !e.isReceipt():
			p.unsent = append(p.unsent, e)
		case holder != nil && e.isPredecessor(holder.time):
		case similar[e] != nil && similar[e] != holder:
			p.rejectConflict(e, similar[e], remedySimilar)
		case recorded != nil:
			p.addMatched(e, recorded)
		case fileCopies[e].entry != nil:
			p.rejectFileCopy(e, fileCopies[e])
		case holder != nil && !p.assignFreeID(e, holder):
			p.rejectConflict(e, holder, remedyTakenID)
		case len(e.parts) > 0:
			p.unsent = append(p.unsent, e)
		}
	}
	if err := set.checkCoincidences(selectEntries(p.unsent, isNew)); err != nil {
		return nil, err
	}
	p.markSplitReceipts(skipsIDCheck)
	return p, p.linkOriginals()
}

// markSplitReceipts gives another id to each new receipt that has the id and time of a part of another. With
// skipsIDCheck it rejects them, since the gateway can have such a receipt under either id.
func (p *importPlan) markSplitReceipts(skipsIDCheck bool) {
	splits := selectEntries(p.unsent, func(e *entry) bool {
		return e.isReceipt() && e.recordedPartCount == 0 && getBaseID(e.id) != "" && p.gatewayIDs[e.id] == ""
	})
	times := map[string]time.Time{}
	for index := 0; index < len(p.unsent) && len(splits) > 0; index++ {
		times[p.unsent[index].id] = p.unsent[index].time
	}
	for _, e := range splits {
		base := p.recorded.byID[getBaseID(e.id)]
		if times[getBaseID(e.id)].Equal(e.time) || base != nil && base.time.Unix() == e.time.Unix() {
			p.gatewayIDs[e.id] = e.id + splitMark
		}
		if skipsIDCheck && p.gatewayIDs[e.id] != "" {
			p.allRejections = append(p.allRejections, e.buildRecord(codeConflict, fmt.Sprintf(
				"the receipt has the id and time of a part of %q; import it without --no-id-check", getBaseID(e.id))))
		}
	}
	p.unsent = slices.DeleteFunc(p.unsent, func(e *entry) bool { return skipsIDCheck && p.gatewayIDs[e.id] != "" })
}

func selectEntries(entries []*entry, isSelected func(*entry) bool) []*entry {
	return slices.DeleteFunc(slices.Clone(entries), func(e *entry) bool { return !isSelected(e) })
}

// assignFreeID adds the time of day to the id of e, if the import shows that holder is another receipt.
func (p *importPlan) assignFreeID(e *entry, holder *recordedReceipt) bool {
	key := parseID(e.id)
	key.timeOfDay = e.time.Format(timeOfDayLayout)
	isFree := holder.isMatched && key.date != "" && p.recorded.byID[key.formatID()] == nil
	if isFree {
		p.gatewayIDs[e.id] = key.formatID()
	}
	return isFree
}

// linkOriginals gives the unsent receipts the gateway's ids. It rejects a void or return whose original is rejected,
// since the gateway would apply it to whichever receipt gets that id.
func (p *importPlan) linkOriginals() error {
	isUnknown := map[string]bool{}
	for _, r := range p.allRejections {
		recorded := p.recorded.byID[r.ID]
		isUnknown[r.ID] = isUnknown[r.ID] || recorded == nil || r.duration > maxInterruptedDuration ||
			!canBeSameTime(recorded.time, r.time)
	}
	var linked []*entry
	findUnvoidedHalf := p.newHalfFinder()
	for _, e := range p.unsent {
		index := slices.IndexFunc(e.parts, func(candidate receiptTransaction) bool {
			id := candidate.originalID
			return e.isReceipt() && id != "" && (isUnknown[id] || p.translateOriginalID(id) == "")
		})
		if index >= 0 {
			isUnknown[e.id] = true
			p.allRejections = append(p.allRejections, e.buildRecord(codeConflict, fmt.Sprintf(
				"the receipt voids or returns %q, which is rejected or whose id another receipt has; "+
					"import it together with that original", e.parts[index].originalID)))
			continue
		}
		if splitID := p.findSplitID(e); splitID != "" {
			p.allRejections = append(p.allRejections, e.buildRecord(codeConflict, fmt.Sprintf(
				"the void would also cancel receipt %q; export it as a return instead", splitID)))
			continue
		}
		if halfID := findUnvoidedHalf(e); halfID != "" {
			p.allRejections = append(p.allRejections, e.buildRecord(codeConflict, fmt.Sprintf(
				"the voided receipt's rows may cross midnight, and its other half is %q; add a void row with that date, "+
					"or pass --no-id-check and give the void its own file if that is another receipt", halfID)))
			continue
		}
		translated, err := p.translateIDs(e)
		if err != nil {
			return err
		}
		linked = append(linked, translated)
	}
	p.unsent = linked
	return nil
}

// newHalfFinder returns a function that finds a receipt that the import does not void, and that has the lane and number
// of one that e voids, and a close time on the next or previous calendar date. It returns "" if there is none.
func (p *importPlan) newHalfFinder() func(e *entry) string {
	isVoided, times := map[string]bool{}, map[string]time.Time{}
	for _, e := range p.entries {
		for _, void := range e.parts {
			if void.kind == kindVoid {
				isVoided[void.originalID] = true
			}
		}
	}
	for index := 0; index < len(p.entries) && len(isVoided) > 0; index++ {
		times[p.entries[index].id] = p.entries[index].time
	}
	getTime := func(id string) time.Time {
		return cmp.Or(times[id], cmp.Or(p.recorded.byID[id], &recordedReceipt{}).time)
	}
	return func(e *entry) string {
		for _, void := range e.parts {
			if void.kind != kindVoid || !e.source.hasCalendarDates || getTime(void.originalID).IsZero() {
				continue
			}
			key := parseID(void.originalID)
			day, hasDay := key.getDay()
			for _, otherDay := range [...]cell.Day{day - 1, day + 1} {
				key.date = otherDay.Time().Format(idDateLayout)
				id := key.formatID()
				if hasDay && !isVoided[id] && getTime(id).Sub(getTime(void.originalID)).Abs() <= maxInterruptedDuration {
					return id
				}
			}
		}
		return ""
	}
}

// findSplitID returns a receipt that is recorded under the id and time of a part of one that e voids, or "".
func (p *importPlan) findSplitID(e *entry) string {
	for _, void := range e.parts {
		if void.kind != kindVoid || !e.isReceipt() {
			continue
		}
		originalID := p.translateOriginalID(void.originalID)
		id, original := formatPartID(originalID, 1), p.recorded.byID[originalID]
		split := p.recorded.byID[id]
		if split == nil || split.id != id || original != nil && !original.time.Equal(split.time) {
			continue
		}
		if !slices.ContainsFunc(p.entries, func(other *entry) bool {
			return other.id == void.originalID && original == nil && other.time.Unix() != split.time.Unix()
		}) {
			return id
		}
	}
	return ""
}

// translateOriginalID returns the gateway's id of an original, or "" if that would name another receipt. Beside
// columns.business_date, the date in id is a business day, whatever date an earlier mapping put in the recorded id.
func (p *importPlan) translateOriginalID(id string) string {
	if translated := p.gatewayIDs[id]; translated != "" || id == "" {
		return translated
	}
	key, holder := parseID(id), p.recorded.byID[id]
	day, hasDay := key.getDay()
	if !hasDay || p.mapping.Columns[columnKeys[columnBusinessDate]] == "" ||
		holder != nil && p.getBusinessDay(holder.time) == day {
		return cmp.Or(holder, &recordedReceipt{id: id}).id
	}
	start, end := p.store.Calendar.GetDayBounds(day)
	candidates := slices.DeleteFunc(p.recorded.listByNumber(key.number, start), func(r *recordedReceipt) bool {
		return r.key.lane != key.lane || r.time.Before(start) || !r.time.Before(end)
	})
	switch {
	case len(candidates) == 1:
		return candidates[0].id
	case len(candidates) == 0 && holder == nil:
		return id
	}
	return ""
}

// getGatewayIDs returns the ids under which the gateway knows a part of e and its original.
func (p *importPlan) getGatewayIDs(e *entry, index int) (id, originalID string) {
	if !e.isReceipt() {
		return e.id, e.parts[index].originalID
	}
	return formatPartID(cmp.Or(p.gatewayIDs[e.id], e.id), index), p.translateOriginalID(e.parts[index].originalID)
}

// translateIDs returns e, or a copy whose transactions have the gateway's ids.
func (p *importPlan) translateIDs(e *entry) (*entry, error) {
	hasOtherOriginal := func(other receiptTransaction) bool {
		return p.translateOriginalID(other.originalID) != other.originalID
	}
	if !e.isReceipt() || p.gatewayIDs[e.id] == "" && !slices.ContainsFunc(e.parts, hasOtherOriginal) {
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
		transaction.ID, transaction.OriginalID = p.getGatewayIDs(e, index)
		translated.parts[index].encoded, err = json.Marshal(&transaction)
		if err != nil {
			return nil, err
		}
	}
	return &translated, nil
}
