package gateway

// An import of CSV or POSLog derives the ids of its receipts, and the till may post the same receipts under its own.
// An id proves identity only among ids of one origin, so a till's line is also compared with the derived ones by time
// and amounts. See journal/decisions/derived-ids.md.

import (
	"cmp"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/receiptid"
	"github.com/storesum/storesum/internal/txlog"
	"github.com/storesum/storesum/internal/wire"
)

const secondsPerMinute = 60

// amountsKey is equal for two copies of a transaction. UnixTime is a whole minute if the export has no seconds.
type amountsKey struct {
	Type                         pos.Type
	UnixTime, AmountCents, Units int64
}

func getAmountsKey(r *link.Record) amountsKey {
	described := describeRecord(r)
	if described.Type == pos.Void { // Only a void without an original keeps its lines.
		return amountsKey{Type: pos.Void, UnixTime: r.Time}
	}
	return amountsKey{described.Type, r.Time, described.AmountCents, described.Units}
}

// IngestDerived is Ingest for transactions whose ids an import has derived.
func (g *Gateway) IngestDerived(lines []pos.Line, isHistory bool) (IngestReport, error) {
	own := &batch{lines: lines, isHistory: isHistory, hasDerivedIDs: true}
	err := g.saveBatch(own)
	return own.report, err
}

// getStatedTotals leaves out the sums that an import has only asserted, which cannot show that its files are whole.
func (e *engine) getStatedTotals(day cell.Day) ControlTotals {
	return e.state.ControlTotals[day].omitFields(e.state.AssertedTotals[day])
}

// loadIndex returns the index of the transactions of day and origins, or nil if none is as late as unixTime.
func (e *engine) loadIndex(day cell.Day, origins originSet, unixTime int64) (map[amountsKey][]txlog.Position, error) {
	noted := e.state.Origins[day]
	span := noted.getSpan(origins)
	if unixTime > span.LatestTime {
		return nil, nil
	} else if span.index != nil {
		return span.index, nil
	}
	span.index = map[amountsKey][]txlog.Position{}
	isWhole, err := e.scanDay(day, *span, func(r *link.Record) error {
		if e.getOrigin(r)&origins != 0 {
			span.index[getAmountsKey(r)] = append(span.index[getAmountsKey(r)], txlog.Position(r.Sequence)-1)
		}
		return nil
	})
	if isWhole {
		e.state.Origins[day] = noted
	}
	return span.index, err
}

// listEqualTimes returns the times that a copy of a transaction at unixTime can have. An export can have cut or rounded
// the seconds, and so can the source of unixTime if mayLackSeconds is set.
func listEqualTimes(unixTime int64, mayLackSeconds bool) []int64 {
	times, minute := []int64{unixTime}, unixTime-unixTime%secondsPerMinute
	if minute != unixTime {
		times = append(times, minute, minute+secondsPerMinute)
	}
	for offset := int64(1); mayLackSeconds && minute == unixTime && offset < secondsPerMinute; offset++ {
		times = append(times, minute+offset, minute-offset)
	}
	return times
}

// listIndexedCopies returns the transactions of origins, anyImport or originWatcher, that have the amounts of key and
// one of its listEqualTimes.
func (e *engine) listIndexedCopies(
	origins originSet, key amountsKey, mayLackSeconds bool,
) (copies []*link.Record, _ error) {
	for _, key.UnixTime = range listEqualTimes(key.UnixTime, mayLackSeconds) {
		index, err := e.loadIndex(e.getDay(key.UnixTime), origins, key.UnixTime)
		if err != nil {
			return nil, err
		}
		for _, position := range index[key] {
			if position < e.state.Log.Start {
				continue
			}
			found, err := e.readRecord(position)
			if err != nil {
				return nil, err
			}
			copies = append(copies, found)
		}
	}
	return copies, nil
}

// findDerivedCopy returns the transaction of another origin that added, a sale or return, repeats, or nil. The refunds
// that name added then become refunds of that transaction.
func (e *engine) findDerivedCopy(added *link.Record, transaction *pos.Transaction) (*link.Record, error) {
	if added.SuffixBytes > 0 || added.Kind == link.KindVoid {
		return nil, nil
	}
	copies, err := e.listAwaitedCopies(added)
	switch {
	case err != nil || len(copies) > 0:
	case added.HasDerivedID:
		copies, err = e.listWatchedCopies(added, transaction)
	case added.Time-secondsPerMinute < e.state.LatestImportedTime:
		copies, err = e.listIndexedCopies(anyImport, getAmountsKey(added), added.IsWatched)
	}
	if err != nil || len(copies) == 0 {
		return nil, err
	}
	repeated, err := e.selectRepeated(copies, added, transaction)
	if repeated != nil && repeated.Kind == link.KindSale {
		err = e.links.RedirectRefunds(added.ID, repeated, added.ReceivedAt)
	}
	return repeated, err
}

// listWatchedCopies returns the watched transactions that have the shopper and lines of added, an import's, in its
// minute. The importer has compared the times and amounts, but gets no shoppers from the gateway.
func (e *engine) listWatchedCopies(added *link.Record, transaction *pos.Transaction) ([]*link.Record, error) {
	if transaction.Shopper == basket.Anonymous || e.state.Origins[added.Day].Origins&originWatcher == 0 {
		return nil, nil
	}
	copies, err := e.listIndexedCopies(originWatcher, getAmountsKey(added), true)
	return slices.DeleteFunc(copies,
		func(other *link.Record) bool { return !e.hasSameShopperAndLines(other, added, *transaction) }), err
}

// hasSameShopperAndLines compares other with added, the record of transaction. A receipt number tells one with a
// derived id from the shopper's second purchase in that minute, so its time is not compared.
func (e *engine) hasSameShopperAndLines(other, added *link.Record, transaction pos.Transaction) bool {
	if added.IsWatched || added.HasDerivedID {
		transaction.Time = time.Unix(other.Time, 0)
	}
	return other.Shopper != basket.Anonymous && e.shoppers.hasSameContent(other, transaction)
}

// selectRepeated returns the one of copies that added repeats. That needs the same shopper and lines, or the tills'
// totals to agree without it and the same second or shopper. Any other makes it a conflict, unless only the minute is
// equal and the shopper is another.
func (e *engine) selectRepeated(
	copies []*link.Record, added *link.Record, transaction *pos.Transaction,
) (*link.Record, error) {
	hasSameShopperAndLines := func(other *link.Record) bool { return e.hasSameShopperAndLines(other, added, *transaction) }
	if transaction.HasDerivedID { // Two mappings can derive different ids, so only within a minute do those count.
		copies = slices.DeleteFunc(copies, func(other *link.Record) bool {
			isSameSecond := other.Time == added.Time && added.Time%secondsPerMinute != 0
			return !isSameSecond && !receiptid.CanBeRespelledID(other.ID, added.ID) && !hasSameShopperAndLines(other)
		})
	}
	hasOtherShopper := func(other *link.Record) bool {
		return e.shoppers.isCurrent(other.Shopper) && e.shoppers.isCurrent(transaction.Shopper) &&
			other.Shopper != transaction.Shopper && other.Shopper != transaction.CasedShopper
	}
	// An export can have the loyalty id of a sale that the till posts with a payment token.
	copies = slices.DeleteFunc(copies,
		func(other *link.Record) bool { return hasOtherShopper(other) && other.Time != added.Time })
	if len(copies) == 0 {
		return nil, nil
	}
	for _, other := range copies {
		hasOtherNumber := (added.IsWatched || added.HasDerivedID) &&
			receiptid.ParseID(other.ID).Number != receiptid.ParseID(added.ID).Number
		if hasSameShopperAndLines(other) && !hasOtherNumber {
			return other, nil
		}
	}
	index := slices.IndexFunc(copies, func(other *link.Record) bool {
		hasSameShopper := e.shoppers.isCurrent(other.Shopper) && other.Shopper == transaction.Shopper
		return hasSameShopper || other.Time == added.Time && !hasOtherShopper(other)
	})
	// VerifiedDays is that of the last release.
	if index >= 0 && e.state.VerifiedDays.contains(added.Day) && e.getStatedTotals(added.Day).canVerify() &&
		e.compareControlTotals(added.Day, e.countWaitingVoids()[added.Day]) == nil {
		return copies[index], nil
	}
	rejected := newRejection(CodeConflict, "another source has recorded a transaction with this time and these "+
		"amounts under another id; if it is this one, send the day's control totals, and otherwise resubmit this one "+
		"with id_suffix")
	if added.Kind == link.KindSale { // The copy confirms its date, so the day of its arrival is no gap.
		rejected.originalDay = added.Day
	}
	return nil, rejected
}

// mayRepeatImportedVoid reports whether void, a till's with lines and without an original, has the second of an
// imported void, or its minute and amount.
func (e *engine) mayRepeatImportedVoid(void *link.Record) (bool, error) {
	if void.HasDerivedID || void.SuffixBytes > 0 {
		return false, nil
	}
	copies, err := e.listIndexedCopies(anyImport, getAmountsKey(void), false)
	for _, other := range copies {
		original, err := e.links.FindOriginal(other.OriginalID)
		if err != nil || other.Time == void.Time || cmp.Or(original, other).SumLines().Cents == void.SumLines().Cents {
			return true, err
		}
	}
	return false, err
}

// checkWaitingVoids precedes each release. It removes each till's void without an original that an import has recorded
// too. Such a void waits, or is a conflict if its sale is one.
func (e *engine) checkWaitingVoids() error {
	var sequences []int64
	for index := range e.rejected.Entries {
		entry := &e.rejected.Entries[index]
		isImported, err := e.isImportedVoid(entry)
		if err != nil {
			return err
		}
		// Another lane may still deliver the original.
		mayHaveOvertaken := entry.isVoid() && len(e.store.Lanes) > 0 && !entry.HasDerivedID &&
			entry.Transaction.Time.Unix() >= e.builder.releasedThrough
		if !isImported && entry.isWaitingVoid() && !mayHaveOvertaken {
			e.addPossibleOriginalDays(entry, entry.Transaction.OriginalID)
		} else if isImported {
			sequences, e.rejected.needsSnapshot = append(sequences, entry.Sequence), true
		}
	}
	e.rejected.removeSequences(sequences)
	return nil
}

// isImportedVoid reports whether entry is a void that an import has recorded under another id: one has its time, and
// the tills' count has no other.
func (e *engine) isImportedVoid(entry *RejectedEntry) (bool, error) {
	if !entry.isVoid() || entry.HasDerivedID || e.state.LatestImportedTime == 0 {
		return false, nil
	}
	if !entry.isWaitingVoid() {
		original, err := e.links.FindOriginal(entry.Transaction.OriginalID)
		if original != nil || err != nil || entry.Code != CodeConflict {
			return false, err
		}
	}
	voidTime := entry.Transaction.Time
	copies, err := e.listIndexedCopies(anyImport, amountsKey{Type: pos.Void, UnixTime: voidTime.Unix()}, false)
	if err != nil {
		return false, err
	}
	voidDay := e.getDay(voidTime.Unix())
	count := e.getStatedTotals(voidDay).TransactionCount
	return len(copies) > 0 && count != nil && *count == e.state.Received[voidDay].TransactionCount, nil
}

// addPossibleOriginalDays makes gaps of the days on which the original of entry, whose id is not recorded, can be
// recorded under an id of another origin.
func (e *engine) addPossibleOriginalDays(entry *RejectedEntry, originalID string) {
	origin, dates := originTill, listDerivedDates(originalID)
	instant, _ := e.store.Calendar.GetDayBounds(entry.Day)
	if entry.Transaction != nil {
		instant = entry.Transaction.Time
	}
	switch unmarked := &e.state.Unmarked; {
	case entry.HasDerivedID:
		origin = originImport
	case entry.IsWatched:
		origin = originWatcher
	case entry.Sequence <= unmarked.LastRejection:
		origin = unmarked.getOrigin(e.getDay(instant.Unix()), entry.RejectedAt.Sub(instant))
	}
	if origin&(originTill|anyUnknown) != 0 && entry.isAnyVoid() {
		dates = nil // The date in a till's id is too weak a reason to let a void be lost.
	}
	days := e.getOriginalDays(dates, instant.Unix(), origin)
	for day := range e.selectOriginDays(days, origin).iterateDays {
		if !slices.Contains(entry.RevisedDays, day) && !e.builder.gaps[wire.Gap_CLEARED].contains(day) {
			entry.RevisedDays, entry.HidesNoAmount, e.rejected.needsSnapshot = append(entry.RevisedDays, day), false, true
		}
	}
}
