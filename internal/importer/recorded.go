package importer

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
)

// recordedReceipt is a receipt that the gateway has.
type recordedReceipt struct {
	id    string
	key   receiptKey
	time  time.Time
	parts []partTotal
	// originalIDs has the link of each part.
	originalIDs []string
	// isMatched is set once an entry of the import is known to be this receipt.
	isMatched bool
}

// numberDay is a receipt number on a UTC day.
type numberDay struct {
	number string
	day    cell.Day
}

// recordedSet finds the receipts of an import among those that the gateway has. Their ids differ if the mapping has
// changed, or if a number was recorded in another spelling.
type recordedSet struct {
	// byID also holds each receipt under the normalized spelling of its id.
	byID     map[string]*recordedReceipt
	byMinute map[int64][]*recordedReceipt
	byNumber map[numberDay][]*recordedReceipt
	// hasExactNumber holds the UTC days that have a receipt number that no spreadsheet has rounded.
	hasExactNumber map[cell.Day]bool
	hasSeconds     bool
}

// joinParts sorts transactions, and groups them into receipts.
func joinParts(transactions []client.RecordedTransaction) (receipts []*recordedReceipt) {
	// ID sorts before ID/2, and ID/9 before ID/10.
	slices.SortFunc(transactions, func(a, b client.RecordedTransaction) int {
		return cmp.Or(cmp.Compare(len(a.ID), len(b.ID)), cmp.Compare(a.ID, b.ID))
	})
	byID := make(map[string]*recordedReceipt, len(transactions))
	for _, t := range transactions {
		recorded := byID[getBaseID(t.ID)]
		if recorded == nil || t.Type == client.TypeSale || // Only the first part is a sale.
			t.ID != formatPartID(recorded.id, len(recorded.parts)) || !t.Time.Equal(recorded.time) {
			recorded = &recordedReceipt{id: t.ID, time: t.Time}
			byID[t.ID] = recorded
			receipts = append(receipts, recorded)
		}
		recorded.parts = append(recorded.parts, partTotal{transactionKinds[t.Type], t.AmountCents, t.Units})
		recorded.originalIDs = append(recorded.originalIDs, *t.OriginalID)
	}
	return receipts
}

func newRecordedSet(transactions []client.RecordedTransaction) *recordedSet {
	set := &recordedSet{
		byID: map[string]*recordedReceipt{}, byMinute: map[int64][]*recordedReceipt{},
		byNumber: map[numberDay][]*recordedReceipt{}, hasExactNumber: map[cell.Day]bool{},
	}
	for _, r := range joinParts(transactions) {
		r.key, set.byID[r.id] = parseID(r.id), r
		set.indexReceipt(r)
		if strings.ContainsAny(r.id, respellingCharacters) {
			set.byID[r.key.formatID()] = cmp.Or(set.byID[r.key.formatID()], r)
		}
	}
	return set
}

func (s *recordedSet) indexReceipt(r *recordedReceipt) {
	minute, number := r.time.Unix()/secondsPerMinute, numberDay{r.key.number, cell.GetDay(r.time.UTC())}
	s.byMinute[minute], s.byNumber[number] = append(s.byMinute[minute], r), append(s.byNumber[number], r)
	s.hasExactNumber[number.day] = s.hasExactNumber[number.day] || isExactLongNumber(number.number)
	s.hasSeconds = s.hasSeconds || !isWholeMinute(r.time)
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

// listByNumber returns the receipts with number on the UTC day of instant and on the days next to it.
func (s *recordedSet) listByNumber(number string, instant time.Time) []*recordedReceipt {
	day := cell.GetDay(instant.UTC())
	return slices.Concat(s.byNumber[numberDay{number, day - 1}], s.byNumber[numberDay{number, day}],
		s.byNumber[numberDay{number, day + 1}])
}

// listComparedTransactions returns what the gateway has on the import's days. Under SkipsIDCheck the gateway compares
// equal ids itself, so only those of the receipts without items are returned, for which nothing is sent.
func (s *sender) listComparedTransactions(ctx context.Context) ([]client.RecordedTransaction, error) {
	if !s.SkipsIDCheck {
		return s.listTransactions(ctx, s.listRelevantDates(slices.Concat(s.entries, s.emptyEntries)))
	}
	recorded, err := s.listTransactions(ctx, s.listRelevantDates(s.emptyEntries))
	isEmpty := map[string]bool{}
	for _, e := range s.emptyEntries {
		isEmpty[e.id] = true
	}
	return slices.DeleteFunc(recorded, func(t client.RecordedTransaction) bool { return !isEmpty[t.ID] }), err
}

// listRelevantDates returns the business dates on which entries, or their originals, can be recorded.
func (i *Import) listRelevantDates(entries []*entry) []string {
	days := map[cell.Day]bool{}
	for _, e := range entries {
		if !e.isReceipt() {
			continue
		}
		for _, instant := range e.listPossibleTimes() {
			day := i.getBusinessDay(instant)
			days[day-1], days[day], days[day+1] = true, true, true
		}
		for _, p := range e.parts {
			if p.originalID == "" {
				continue
			}
			if day, hasDay := parseID(p.originalID).getDay(); hasDay {
				days[day-1], days[day], days[day+1] = true, true, true
			}
		}
	}
	return formatDates(days)
}

// formatDates returns the representable ones of days, in order.
func formatDates(days map[cell.Day]bool) (dates []string) {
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

// findRenamed returns the unmatched receipt that has the number and time of e, and its lane if both have one. Unless
// isSameSecond is set, one of the times may have lost its seconds.
func (s *recordedSet) findRenamed(e *entry, isSameSecond bool) (found *recordedReceipt) {
	for _, r := range s.listUnmatched(e.time) {
		key := parseID(e.id)
		// A number that is a whole id can itself look like a lane and a date.
		isSameNumber := key.number == r.id || r.key.number == e.id ||
			key.number == r.key.number && canBeSameLane(key.lane, r.key.lane)
		if !isSameNumber || isSameSecond && r.time.Unix() != e.time.Unix() {
			continue
		}
		if r.hasTotals(e.listTotals()) {
			return r
		}
		found = r
	}
	return found
}

// matchEntries returns, by id, the recorded receipt that has the number and time of each entry. An id alone is no
// match, since another mapping can have given it to another receipt.
func (s *recordedSet) matchEntries(entries []*entry) map[string]*recordedReceipt {
	matches := map[string]*recordedReceipt{}
	for _, findReceipt := range []func(*entry) *recordedReceipt{
		func(e *entry) *recordedReceipt { return s.byID[e.id] },
		func(e *entry) *recordedReceipt { return s.findRenamed(e, true) },
		func(e *entry) *recordedReceipt { return s.findRenamed(e, false) },
	} {
		for _, e := range entries {
			if !e.isReceipt() || matches[e.id] != nil || len(s.byID) == 0 {
				continue
			}
			if recorded := findReceipt(e); recorded != nil && canBeSameTime(recorded.time, e.time) {
				// A receipt without its seconds can be several receipts of e's file, which all conflict with it.
				recorded.isMatched = recorded.time.Unix() == e.time.Unix() || recorded.hasTotals(e.listTotals())
				matches[e.id] = recorded
			}
		}
	}
	return matches
}
