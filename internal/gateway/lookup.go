package gateway

import (
	"errors"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/gateway/txlog"
	"github.com/storesum/storesum/internal/refusal"
)

const (
	// maxIndexedReturnCount bounds the returns, and the voids, that can be found by one original_id. Some tills put one
	// constant there for every refund without a receipt, and an index entry for each would cost quadratic time.
	maxIndexedReturnCount = 256
	// pageRecordCount bounds the records that one call of ListTransactions reads while tills wait.
	pageRecordCount = 20_000
)

// hashID returns the key of a transaction's own id in the id index.
func hashID[T string | []byte](id T) uint64 { return xxh3.HashString(string(id)) }

// getVoidKey returns the key of the voids of the transaction whose own key is idHash.
func getVoidKey(idHash uint64) uint64 { return ^idHash }

// getReturnKey returns the key of the returns of the sale whose own key is idHash.
func getReturnKey(idHash uint64) uint64 { return bits.RotateLeft64(idHash, 32) }

// getDerivedKey returns the key of the derived records whose original's own key is idHash.
func getDerivedKey(idHash uint64) uint64 { return ^getReturnKey(idHash) }

// getRenamedKey returns the key of the conflicts that were resubmitted with a suffix to the id whose key is idHash.
func getRenamedKey(idHash uint64) uint64 { return bits.RotateLeft64(idHash, 16) }

// getPartKey returns the key of the parts, dated at unixTime, of the receipt whose own key is idHash. Without the time,
// all ids such as lane3/123 would share one key.
func getPartKey(idHash uint64, unixTime int64) uint64 {
	return xxh3.HashSeed(nil, idHash+uint64(unixTime))
}

// indexTransaction adds the transaction record at position to the id index.
func (e *engine) indexTransaction(position txlog.Position, payload []byte) error {
	id, originalID := decodeIDs(payload)
	if len(id) > 0 {
		e.ids.Insert(hashID(id), position)
	}
	if payload[0]&renamedFlag != 0 || slices.Contains(id, '/') {
		if err := e.indexSentID(position, payload); err != nil {
			return err
		}
	}
	if len(originalID) == 0 {
		return nil
	}
	if len(id) == 0 || payload[0]&copyFlag != 0 {
		e.ids.Insert(getDerivedKey(hashID(originalID)), position)
		return nil
	}
	key := getVoidKey(hashID(originalID))
	if recordKind(payload[0]&kindMask) == kindReturn {
		key = getReturnKey(hashID(originalID))
	}
	return e.insertBounded(key, position)
}

// indexSentID indexes a renamed conflict, or a part of a receipt, under the id by which a void can name it.
func (e *engine) indexSentID(position txlog.Position, payload []byte) error {
	var r record
	if err := r.decode(position, payload); err != nil {
		return err
	}
	if r.suffixBytes > 0 {
		e.ids.Insert(getRenamedKey(hashID(r.getSentID())), position)
	}
	if !r.mayFollowMissingPart() {
		return nil
	}
	return e.insertBounded(getPartKey(hashID(r.getReceiptID()), r.time), position)
}

// insertBounded indexes position under a key that any number of transactions can share.
func (e *engine) insertBounded(key uint64, position txlog.Position) error {
	earlier, err := e.ids.Find(key)
	if len(earlier) < maxIndexedReturnCount {
		e.ids.Insert(key, position)
	}
	return err
}

// findPositions returns the candidates under keys, ascending.
func (e *engine) findPositions(keys ...uint64) (positions []txlog.Position, err error) {
	for _, key := range keys {
		found, err := e.ids.Find(key)
		if err != nil {
			return nil, err
		}
		positions = append(positions, found...)
	}
	slices.Sort(positions)
	return slices.Compact(positions), nil
}

// findRecords returns the records under keys that isMatch selects, oldest first.
func (e *engine) findRecords(isMatch func(*record) bool, keys ...uint64) (matches []*record, err error) {
	positions, err := e.findPositions(keys...)
	for _, position := range positions {
		candidate, err := e.readRecord(position)
		if err != nil {
			return nil, err
		}
		if isMatch(candidate) && !candidate.isOrphaned(e.log, e.state.Recovery.LogStart) {
			matches = append(matches, candidate)
		}
	}
	return matches, err
}

// findFirstRecord returns the oldest record under key that isMatch selects, or nil.
func (e *engine) findFirstRecord(key uint64, isMatch func(*record) bool) (*record, error) {
	positions, err := e.findPositions(key)
	for _, position := range positions {
		candidate, err := e.readRecord(position)
		if err != nil {
			return nil, err
		}
		if isMatch(candidate) && !candidate.isOrphaned(e.log, e.state.Recovery.LogStart) {
			return candidate, nil
		}
	}
	return nil, err
}

// findTransaction returns the record with id, or nil.
func (e *engine) findTransaction(id string) (*record, error) {
	return e.findFirstRecord(hashID(id), func(r *record) bool { return r.id == id })
}

func (e *engine) readRecord(position txlog.Position) (*record, error) {
	payload, err := e.log.Read(position)
	if err != nil {
		return nil, err
	}
	found := &record{}
	return found, found.decode(position, payload)
}

// isSaleDeleted reports whether r is linked to a sale whose raw data is deleted.
func (e *engine) isSaleDeleted(r *record) bool {
	return r.saleSequence != 0 && txlog.Position(r.saleSequence)-1 < e.state.Log.Start
}

// readSale returns the sale that r is linked to, or nil. Of one that is deleted or lost, only the day is known, which
// is enough to book a refund, and not to cancel it.
func (e *engine) readSale(r *record) (*record, error) {
	position := txlog.Position(r.saleSequence) - 1
	switch {
	case r.saleSequence == 0:
		return nil, nil
	case !e.isSaleDeleted(r) && !e.log.IsLost(position):
		return e.readRecord(position)
	case r.kind == kindCancellation || e.cells.IsExpired(r.saleDay):
		return nil, nil
	}
	sale := basket.Transaction{Sequence: r.saleSequence, Day: r.saleDay, Slot: cell.NoSlot}
	return &record{kind: kindSale, Transaction: sale}, nil
}

// RecordedTransaction describes a saved transaction.
type RecordedTransaction struct {
	ID   string    `json:"id"`
	Type pos.Type  `json:"type"`
	Time time.Time `json:"time"`
	// OriginalID is never omitted, so that a client can tell an empty one from the reply of an earlier release.
	OriginalID string `json:"original_id"`
	// Units and AmountCents sum the lines of a sale or return, and are 0 for a void.
	Units       int64 `json:"units"`
	AmountCents int64 `json:"amount_cents"`
}

// TransactionPage is the result of ListTransactions. It may be empty although more pages follow.
type TransactionPage struct {
	Transactions []RecordedTransaction `json:"transactions"`
	// NextCursor is 0 on the last page.
	NextCursor int64 `json:"next_cursor,omitempty"`
}

// ListTransactions returns one page of the retained transactions that are dated on days. The first cursor is 0.
func (g *Gateway) ListTransactions(days []cell.Day, cursor int64) (TransactionPage, error) {
	var selected daySet
	for _, day := range days {
		selected.add(day, day)
	}
	page := TransactionPage{Transactions: []RecordedTransaction{}}
	errPageFull := errors.New("the page is full")
	recordCount := 0
	err := g.readState(func(e *engine) error {
		positions := txlog.Range{Start: max(cursor, e.state.Log.Start), End: math.MaxInt64}
		if cursor > e.state.Log.Start && !e.log.HasRecord(cursor) {
			return refusal.New(refusal.Invalid, "cursor %d is not the next_cursor of a page", cursor)
		}
		return e.scanRecords(positions, func(r *record) error {
			recordCount++
			if recordCount > pageRecordCount {
				page.NextCursor = int64(r.Sequence) - 1
				return errPageFull
			}
			if !r.isDerived() && selected.contains(e.getDay(r.time)) {
				page.Transactions = append(page.Transactions, describeRecord(r))
			}
			return nil
		})
	})
	if errors.Is(err, errPageFull) {
		return page, nil
	}
	return page, err
}

func describeRecord(r *record) RecordedTransaction {
	sum := r.sumLines()
	described := RecordedTransaction{
		ID: r.id, Time: time.Unix(r.time, 0).UTC(), OriginalID: r.originalID, Units: sum.Units, AmountCents: sum.Cents,
	}
	switch r.kind {
	case kindSale:
		described.Type = pos.Sale
	case kindReturn:
		described.Type = pos.Return
	default:
		described.Type, described.Units, described.AmountCents = pos.Void, 0, 0
	}
	return described
}
