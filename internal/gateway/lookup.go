package gateway

import (
	"errors"
	"math"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/refusal"
	"github.com/storesum/storesum/internal/txlog"
)

// pageRecordCount bounds the records that one call of ListTransactions reads while tills wait.
const pageRecordCount = 20_000

func (e *engine) readRecord(position txlog.Position) (*link.Record, error) {
	payload, err := e.log.Read(position)
	if err != nil {
		return nil, err
	}
	found := &link.Record{}
	return found, found.Decode(position, payload)
}

// isSaleDeleted reports whether r is linked to a sale whose raw data is deleted.
func (e *engine) isSaleDeleted(r *link.Record) bool {
	return r.SaleSequence != 0 && txlog.Position(r.SaleSequence)-1 < e.state.Log.Start
}

// readSale returns the sale that r is linked to, or nil. Of one that is deleted or lost, only the day is known, which
// is enough to book a refund, and not to cancel it.
func (e *engine) readSale(r *link.Record) (*link.Record, error) {
	position := txlog.Position(r.SaleSequence) - 1
	switch {
	case r.SaleSequence == 0:
		return nil, nil
	case !e.isSaleDeleted(r) && !e.log.IsLost(position):
		return e.readRecord(position)
	case r.Kind == link.KindCancellation || e.cells.IsExpired(r.SaleDay) && !e.state.Recovery.mayHold(r):
		return nil, nil
	}
	sale := basket.Transaction{Sequence: r.SaleSequence, Day: r.SaleDay, Slot: cell.NoSlot}
	return &link.Record{Kind: link.KindSale, Transaction: sale}, nil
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
	// OwnRefundCents sums the lines of a void whose original was unknown at its arrival.
	OwnRefundCents int64 `json:"own_refund_cents,omitempty"`
	// HasDerivedID is set if an import has derived ID.
	HasDerivedID bool `json:"derived_id,omitempty"`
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
		return e.scanRecords(positions, func(r *link.Record) error {
			recordCount++
			if recordCount > pageRecordCount {
				page.NextCursor = int64(r.Sequence) - 1
				return errPageFull
			}
			if !r.IsDerived() && selected.contains(e.getDay(r.Time)) {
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

func describeRecord(r *link.Record) RecordedTransaction {
	sum := r.SumLines()
	described := RecordedTransaction{
		ID: r.ID, Time: time.Unix(r.Time, 0).UTC(), OriginalID: r.OriginalID, Units: sum.Units, AmountCents: sum.Cents,
		HasDerivedID: r.HasDerivedID,
	}
	switch r.Kind {
	case link.KindSale:
		described.Type = pos.Sale
	case link.KindReturn:
		described.Type = pos.Return
	default:
		described.Type, described.Units, described.AmountCents = pos.Void, 0, 0
		if r.HasOwnLines() {
			described.OwnRefundCents = sum.Cents
		}
	}
	return described
}
