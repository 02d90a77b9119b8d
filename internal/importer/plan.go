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
	"github.com/storesum/storesum/internal/importer/csvfile"
	"github.com/storesum/storesum/internal/importer/dayreport"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
	"github.com/storesum/storesum/internal/receiptid"
)

// importPlan divides the entries of an import by what the gateway has.
type importPlan struct {
	*Import
	recorded *recordedSet
	// gatewayIDs maps the id of an entry to the one under which it is or will be recorded, if that differs.
	gatewayIDs map[string]string
	// unsent is in the order of Import.entries, with the ids that the gateway knows.
	unsent     []*receipt.Entry
	duplicates []*receipt.Entry
	// presumedDays have duplicates that only resemble a till's transactions, so only the tills' totals verify them.
	presumedDays map[cell.Day]bool
	// getEntryDays returns the business day of each entry, by id.
	getEntryDays func() map[string]cell.Day
	// refused holds the entries that are not sent because their day would differ from its totals.
	refused []*receipt.Entry
	// totals holds the control totals with which to close days.
	totals map[cell.Day]dayreport.Totals
	// allRejections holds the rejections of the files, and then those of the plan.
	allRejections []receipt.RejectedRecord
}

// buildPlan compares the import with set, which has only the ids of empty entries if skipsIDCheck is set.
func (i *Import) buildPlan(set *recordedSet, skipsIDCheck bool) (*importPlan, error) {
	p := &importPlan{Import: i, recorded: set, gatewayIDs: map[string]string{}, allRejections: slices.Clip(i.rejections)}
	p.getEntryDays = sync.OnceValue(func() map[string]cell.Day {
		days := make(map[string]cell.Day, len(i.entries))
		for _, e := range i.entries {
			days[e.ID] = e.GetDay()
		}
		return days
	})
	p.totals = maps.Collect(maps.All(i.statedTotals))
	entries := slices.Concat(i.entries, i.emptyEntries)
	matches := set.matchEntries(entries)
	isNew := func(e *receipt.Entry) bool {
		return e.IsReceipt() && matches[e.ID] == nil && len(set.byID) > 0 && !skipsIDCheck
	}
	p.matchLiveReceipts(selectEntries(i.entries, isNew), matches)
	similar := set.findSimilar(selectEntries(i.entries, isNew))
	// A time in an id can have lost its seconds. A single such receipt among exact ones can also be another receipt.
	ambiguousReceipts := selectEntries(entries, func(e *receipt.Entry) bool {
		r := matches[e.ID]
		return r != nil && r.time.Unix() != e.Time.Unix() && !e.LacksSeconds && receiptid.ParseID(e.ID).TimeOfDay != ""
	})
	if len(ambiguousReceipts) == 1 && set.hasSeconds {
		similar[ambiguousReceipts[0]] = matches[ambiguousReceipts[0].ID]
	}
	var fileCopies map[*receipt.Entry]fileCopy
	if !skipsIDCheck {
		fileCopies = i.findFileCopies()
	}
	for _, e := range entries {
		switch recorded, holder := matches[e.ID], set.byID[e.ID]; {
		case !e.IsReceipt():
			p.unsent = append(p.unsent, e)
		case holder != nil && e.IsPredecessor(holder.time):
		case similar[e] != nil && similar[e] != holder:
			p.rejectConflict(e, similar[e], remedySimilar)
		case recorded != nil:
			p.addMatched(e, recorded)
		case fileCopies[e].entry != nil:
			p.rejectFileCopy(e, fileCopies[e])
		case holder != nil && !p.assignFreeID(e, holder):
			p.rejectConflict(e, holder, remedyTakenID)
		case len(e.Parts) > 0:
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
	splits := selectEntries(p.unsent, func(e *receipt.Entry) bool {
		return e.IsReceipt() && e.RecordedPartCount == 0 && receiptid.GetBaseID(e.ID) != "" && p.gatewayIDs[e.ID] == ""
	})
	times := map[string]time.Time{}
	for index := 0; index < len(p.unsent) && len(splits) > 0; index++ {
		times[p.unsent[index].ID] = p.unsent[index].Time
	}
	for _, e := range splits {
		base := p.recorded.byID[receiptid.GetBaseID(e.ID)]
		if times[receiptid.GetBaseID(e.ID)].Equal(e.Time) || base != nil && base.time.Unix() == e.Time.Unix() {
			p.gatewayIDs[e.ID] = e.ID + receiptid.SplitMark
		}
		if skipsIDCheck && p.gatewayIDs[e.ID] != "" {
			p.allRejections = append(p.allRejections, e.BuildRecord(receipt.CodeConflict, fmt.Sprintf(
				"the receipt has the id and time of a part of %q; import it without --no-id-check", receiptid.GetBaseID(e.ID))))
		}
	}
	p.unsent = slices.DeleteFunc(p.unsent, func(e *receipt.Entry) bool { return skipsIDCheck && p.gatewayIDs[e.ID] != "" })
}

func selectEntries(entries []*receipt.Entry, isSelected func(*receipt.Entry) bool) []*receipt.Entry {
	return slices.DeleteFunc(slices.Clone(entries), func(e *receipt.Entry) bool { return !isSelected(e) })
}

// assignFreeID adds the time of day to the id of e, if the import shows that holder is another receipt.
func (p *importPlan) assignFreeID(e *receipt.Entry, holder *recordedReceipt) bool {
	key := receiptid.ParseID(e.ID)
	key.TimeOfDay = e.Time.Format(receiptid.TimeOfDayLayout)
	isFree := holder.isMatched && key.Date != "" && p.recorded.byID[key.FormatID()] == nil
	if isFree {
		p.gatewayIDs[e.ID] = key.FormatID()
	}
	return isFree
}

// linkOriginals gives the unsent receipts the gateway's ids. It rejects a void or return whose original is rejected,
// since the gateway would apply it to whichever receipt gets that id.
func (p *importPlan) linkOriginals() error {
	isUnknown := map[string]bool{}
	for _, r := range p.allRejections {
		recorded := p.recorded.byID[r.ID]
		isUnknown[r.ID] = isUnknown[r.ID] || recorded == nil || r.Duration > csvfile.MaxInterruptedDuration ||
			!mapping.CanBeSameTime(recorded.time, r.Time)
	}
	var linked []*receipt.Entry
	findUnvoidedHalf := p.newHalfFinder()
	for _, e := range p.unsent {
		index := slices.IndexFunc(e.Parts, func(candidate receipt.Transaction) bool {
			id := candidate.OriginalID
			return e.IsReceipt() && id != "" && (isUnknown[id] || p.translateOriginalID(id) == "")
		})
		if index >= 0 {
			isUnknown[e.ID] = true
			p.allRejections = append(p.allRejections, e.BuildRecord(receipt.CodeConflict, fmt.Sprintf(
				"the receipt voids or returns %q, which is rejected or whose id another receipt has; "+
					"import it together with that original", e.Parts[index].OriginalID)))
			continue
		}
		if splitID := p.findSplitID(e); splitID != "" {
			p.allRejections = append(p.allRejections, e.BuildRecord(receipt.CodeConflict, fmt.Sprintf(
				"the void would also cancel receipt %q; export it as a return instead", splitID)))
			continue
		}
		if halfID := findUnvoidedHalf(e); halfID != "" {
			p.allRejections = append(p.allRejections, e.BuildRecord(receipt.CodeConflict, fmt.Sprintf(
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
func (p *importPlan) newHalfFinder() func(e *receipt.Entry) string {
	isVoided, times := map[string]bool{}, map[string]time.Time{}
	for _, e := range p.entries {
		for _, void := range e.Parts {
			if void.Kind == mapping.KindVoid {
				isVoided[void.OriginalID] = true
			}
		}
	}
	for index := 0; index < len(p.entries) && len(isVoided) > 0; index++ {
		times[p.entries[index].ID] = p.entries[index].Time
	}
	getTime := func(id string) time.Time {
		return cmp.Or(times[id], cmp.Or(p.recorded.byID[id], &recordedReceipt{}).time)
	}
	return func(e *receipt.Entry) string {
		for _, void := range e.Parts {
			if void.Kind != mapping.KindVoid || !e.Source.HasCalendarDates || getTime(void.OriginalID).IsZero() {
				continue
			}
			for _, id := range receiptid.ListHalfIDs(void.OriginalID) {
				if !isVoided[id] && getTime(id).Sub(getTime(void.OriginalID)).Abs() <= csvfile.MaxInterruptedDuration {
					return id
				}
			}
		}
		return ""
	}
}

// findSplitID returns a receipt that is recorded under the id and time of a part of one that e voids, or "".
func (p *importPlan) findSplitID(e *receipt.Entry) string {
	for _, void := range e.Parts {
		if void.Kind != mapping.KindVoid || !e.IsReceipt() {
			continue
		}
		originalID := p.translateOriginalID(void.OriginalID)
		id, original := receiptid.FormatPartID(originalID, 1), p.recorded.byID[originalID]
		split := p.recorded.byID[id]
		if split == nil || split.id != id || original != nil && !original.time.Equal(split.time) {
			continue
		}
		if !slices.ContainsFunc(p.entries, func(other *receipt.Entry) bool {
			return other.ID == void.OriginalID && original == nil && other.Time.Unix() != split.time.Unix()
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
	key, holder := receiptid.ParseID(id), p.recorded.byID[id]
	day, hasDay := key.GetDay()
	if !hasDay || p.Mapping.Columns[mapping.ColumnKeys[mapping.ColumnBusinessDate]] == "" ||
		holder != nil && p.GetBusinessDay(holder.time) == day {
		return cmp.Or(holder, &recordedReceipt{id: id}).id
	}
	start, end := p.Store.Calendar.GetDayBounds(day)
	candidates := slices.DeleteFunc(p.recorded.listByNumber(key.Number, start), func(r *recordedReceipt) bool {
		return r.key.Lane != key.Lane || r.time.Before(start) || !r.time.Before(end)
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
func (p *importPlan) getGatewayIDs(e *receipt.Entry, index int) (id, originalID string) {
	if !e.IsReceipt() {
		return e.ID, e.Parts[index].OriginalID
	}
	id = receiptid.FormatPartID(cmp.Or(p.gatewayIDs[e.ID], e.ID), index)
	return id, p.translateOriginalID(e.Parts[index].OriginalID)
}

// translateIDs returns e, or a copy whose transactions have the gateway's ids.
func (p *importPlan) translateIDs(e *receipt.Entry) (*receipt.Entry, error) {
	hasOtherOriginal := func(other receipt.Transaction) bool {
		return p.translateOriginalID(other.OriginalID) != other.OriginalID
	}
	if !e.IsReceipt() || p.gatewayIDs[e.ID] == "" && !slices.ContainsFunc(e.Parts, hasOtherOriginal) {
		return e, nil
	}
	translated := *e
	translated.Parts = slices.Clone(e.Parts)
	for index := range translated.Parts {
		var transaction client.Transaction
		err := json.Unmarshal(e.Parts[index].Encoded, &transaction)
		if err != nil {
			return nil, err
		}
		transaction.ID, transaction.OriginalID = p.getGatewayIDs(e, index)
		translated.Parts[index].Encoded, err = json.Marshal(&transaction)
		if err != nil {
			return nil, err
		}
	}
	return &translated, nil
}
