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
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
	"github.com/storesum/storesum/internal/receiptid"
)

// recordedReceipt is a receipt that the gateway has.
type recordedReceipt struct {
	id    string
	key   receiptid.Key
	time  time.Time
	parts []receipt.PartTotal
	// originalIDs has the link of each part.
	originalIDs []string
	// isLive is set if the id is a till's own, which no mapping can give a receipt.
	isLive bool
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
		recorded := byID[receiptid.GetBaseID(t.ID)]
		if recorded == nil || t.Type == client.TypeSale || // Only the first part is a sale.
			t.ID != receiptid.FormatPartID(recorded.id, len(recorded.parts)) || !t.Time.Equal(recorded.time) {
			recorded = &recordedReceipt{id: t.ID, time: t.Time, isLive: !t.HasDerivedID}
			byID[t.ID] = recorded
			receipts = append(receipts, recorded)
		}
		recorded.parts = append(
			recorded.parts,
			receipt.PartTotal{Kind: receipt.TransactionKinds[t.Type], AmountCents: t.AmountCents, Units: t.Units},
		)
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
		r.key, set.byID[r.id] = receiptid.ParseID(r.id), r
		set.indexReceipt(r)
		if strings.ContainsAny(r.id, receiptid.RespellingCharacters) {
			set.byID[r.key.FormatID()] = cmp.Or(set.byID[r.key.FormatID()], r)
		}
	}
	return set
}

func (s *recordedSet) indexReceipt(r *recordedReceipt) {
	minute, number := r.time.Unix()/mapping.SecondsPerMinute, numberDay{r.key.Number, cell.GetDay(r.time.UTC())}
	s.byMinute[minute], s.byNumber[number] = append(s.byMinute[minute], r), append(s.byNumber[number], r)
	s.hasExactNumber[number.day] = s.hasExactNumber[number.day] || receipt.IsExactLongNumber(number.number)
	s.hasSeconds = s.hasSeconds || !mapping.IsWholeMinute(r.time)
}

// listUnmatched returns the unmatched receipts whose time can be instant.
func (s *recordedSet) listUnmatched(instant time.Time) (receipts []*recordedReceipt) {
	minute := instant.Unix() / mapping.SecondsPerMinute
	for _, nearMinute := range [...]int64{minute, minute - 1, minute + 1} {
		for _, r := range s.byMinute[nearMinute] {
			if !r.isMatched && mapping.CanBeSameTime(r.time, instant) {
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
		isEmpty[e.ID] = true
	}
	return slices.DeleteFunc(recorded, func(t client.RecordedTransaction) bool { return !isEmpty[t.ID] }), err
}

// listRelevantDates returns the business dates on which entries, or their originals, can be recorded.
func (i *Import) listRelevantDates(entries []*receipt.Entry) []string {
	days := map[cell.Day]bool{}
	for _, e := range entries {
		if !e.IsReceipt() {
			continue
		}
		for _, instant := range e.ListPossibleTimes() {
			day := i.GetBusinessDay(instant)
			days[day-1], days[day], days[day+1] = true, true, true
		}
		for _, p := range e.Parts {
			if p.OriginalID == "" {
				continue
			}
			if day, hasDay := receiptid.ParseID(p.OriginalID).GetDay(); hasDay {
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

// hasTotals reports whether the receipt's parts are totals, in any order.
func (r *recordedReceipt) hasTotals(totals []receipt.PartTotal) bool {
	compareTotals := func(a, b receipt.PartTotal) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.AmountCents, b.AmountCents),
			cmp.Compare(a.Units, b.Units))
	}
	return slices.Equal(slices.SortedFunc(slices.Values(r.parts), compareTotals),
		slices.SortedFunc(slices.Values(totals), compareTotals))
}

// findRenamed returns the unmatched receipt that has the number and time of e, and its lane if both have one. Unless
// isSameSecond is set, one of the times may have lost its seconds.
func (s *recordedSet) findRenamed(e *receipt.Entry, isSameSecond bool) (found *recordedReceipt) {
	for _, r := range s.listUnmatched(e.Time) {
		key := receiptid.ParseID(e.ID)
		// A number that is a whole id can itself look like a lane and a date.
		isSameNumber := key.Number == r.id || r.key.Number == e.ID ||
			key.Number == r.key.Number && receiptid.CanBeSameLane(key.Lane, r.key.Lane)
		if !isSameNumber || isSameSecond && r.time.Unix() != e.Time.Unix() {
			continue
		}
		if r.hasTotals(e.ListTotals()) {
			return r
		}
		found = r
	}
	return found
}

// matchEntries returns, by id, the recorded receipt that has the number and time of each entry. An id alone is no
// match, since another mapping can have given it to another receipt.
func (s *recordedSet) matchEntries(entries []*receipt.Entry) map[string]*recordedReceipt {
	matches := map[string]*recordedReceipt{}
	for _, findReceipt := range []func(*receipt.Entry) *recordedReceipt{
		func(e *receipt.Entry) *recordedReceipt { return s.byID[e.ID] },
		func(e *receipt.Entry) *recordedReceipt { return s.findRenamed(e, true) },
		func(e *receipt.Entry) *recordedReceipt { return s.findRenamed(e, false) },
	} {
		for _, e := range entries {
			if !e.IsReceipt() || matches[e.ID] != nil || len(s.byID) == 0 {
				continue
			}
			if recorded := findReceipt(e); recorded != nil && mapping.CanBeSameTime(recorded.time, e.Time) {
				// A receipt without its seconds can be several receipts of e's file, which all conflict with it.
				recorded.isMatched = recorded.time.Unix() == e.Time.Unix() || recorded.hasTotals(e.ListTotals())
				matches[e.ID] = recorded
			}
		}
	}
	return matches
}
