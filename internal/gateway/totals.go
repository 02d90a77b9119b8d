package gateway

import (
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
)

// dayTotals sums transactions or cells for one business date.
type dayTotals struct {
	// Sales has cents, units and footfall.
	Sales cell.Values `json:"sales"`
	// Paid has refunds under the day of the return.
	Paid basket.Amount `json:"paid"`
	// FirstSale is the time of the earliest sale, in Unix seconds, or 0 if there is none or it is not known.
	FirstSale int64 `json:"first_sale,omitempty"`
	// FirstRefund is the same for the refunds in Paid.
	FirstRefund int64 `json:"first_refund,omitempty"`
	// IDSum is the sum of hashID over the transactions, modulo 2^64.
	IDSum uint64 `json:"id_sum,omitempty"`
	// Cancellations are absent from Sales. RefundedVoids, of sales of the same day, are in both Sales and Paid.
	Cancellations voidTotals `json:"cancellations,omitzero"`
	RefundedVoids voidTotals `json:"refunded_voids,omitzero"`
	// LaterCancellations is the part of Cancellations whose voids are dated on another day.
	LaterCancellations voidTotals `json:"later_cancellations,omitzero"`
	// LaterRefundedVoids are the voids of other days that refunded a sale of this one.
	LaterRefundedVoids voidTotals `json:"later_refunded_voids,omitzero"`
	// These are the amounts of the voids of this day that cancelled, or refunded, a sale of another day.
	CancelledEarlierCents int64 `json:"cancelled_earlier_cents,omitempty"`
	RefundedEarlierCents  int64 `json:"refunded_earlier_cents,omitempty"`
	// LaterReversedCents are the refunds of this day that a void of another day has taken out of Paid.
	// ReversedEarlierCents has the same amounts under the day of the void.
	LaterReversedCents   int64 `json:"later_reversed_cents,omitempty"`
	ReversedEarlierCents int64 `json:"reversed_earlier_cents,omitempty"`
	// UnlinkedCount counts the returns of this day that name a sale and are not linked to one.
	UnlinkedCount int64 `json:"unlinked_count,omitempty"`
}

type voidTotals struct {
	Cents int64 `json:"cents"`
	Count int64 `json:"count"`
}

func (t *voidTotals) add(other voidTotals) {
	t.Cents += other.Cents
	t.Count += other.Count
}

// tillTotals is a day's totals as a till may report them.
type tillTotals struct {
	sales       voidTotals
	refundCents int64
}

// listTillTotals returns the totals as the gateway booked them, and then under each other way to count voids. A till
// counts the voids of the same day's sales all as cancellations or all as refunds. Its report has a sale that was
// voided on a later day if it was printed before the void. It counts the voids of earlier days' sales as refunds, or
// not at all. The same holds for a return that was voided on a later day, whose void is a negative refund.
func (t dayTotals) listTillTotals() (candidates []tillTotals) {
	negate := func(v voidTotals) voidTotals { return voidTotals{-v.Cents, -v.Count} }
	sameDay := t.Cancellations
	sameDay.add(negate(t.LaterCancellations))
	reversals := []int64{0, t.LaterReversedCents, -t.ReversedEarlierCents, t.LaterReversedCents - t.ReversedEarlierCents}
	for _, shift := range []voidTotals{{}, sameDay, negate(t.RefundedVoids)} {
		for _, later := range []voidTotals{{}, t.LaterCancellations, negate(t.LaterRefundedVoids)} {
			for _, earlierCents := range []int64{0, t.CancelledEarlierCents, -t.RefundedEarlierCents} {
				sales := voidTotals{t.Sales[cell.SalesCents], t.Sales[cell.Footfall]}
				sales.add(shift)
				sales.add(later)
				for _, reversedCents := range reversals {
					candidates = append(candidates, tillTotals{sales, t.Paid.Cents + shift.Cents + earlierCents + reversedCents})
				}
			}
		}
	}
	return slices.Compact(candidates)
}

type dailyTotals map[cell.Day]dayTotals

func (t dailyTotals) add(day cell.Day, added dayTotals) {
	totals := t[day]
	totals.Sales.Add(&added.Sales)
	totals.Paid = totals.Paid.Add(added.Paid)
	totals.FirstSale = minNonzero(totals.FirstSale, added.FirstSale)
	totals.FirstRefund = minNonzero(totals.FirstRefund, added.FirstRefund)
	totals.IDSum += added.IDSum
	totals.Cancellations.add(added.Cancellations)
	totals.RefundedVoids.add(added.RefundedVoids)
	totals.LaterCancellations.add(added.LaterCancellations)
	totals.LaterRefundedVoids.add(added.LaterRefundedVoids)
	totals.CancelledEarlierCents += added.CancelledEarlierCents
	totals.RefundedEarlierCents += added.RefundedEarlierCents
	totals.LaterReversedCents += added.LaterReversedCents
	totals.ReversedEarlierCents += added.ReversedEarlierCents
	totals.UnlinkedCount += added.UnlinkedCount
	t[day] = totals
}

// addToTotals adds r to the day that it changes, and its id to the day of its own time.
func (s *session) addToTotals(totals dailyTotals, r *record) {
	var added dayTotals
	day, sum := r.Day, r.sumLines()
	switch r.kind {
	case kindSale:
		added.Sales, added.FirstSale = r.getEffect(), r.time
		if r.isUndo {
			added.Cancellations = voidTotals{-sum.Cents, -1}
		}
		if r.isUndo && r.saleDay != 0 && r.saleDay != day {
			added.LaterCancellations = added.Cancellations
			totals.add(r.saleDay, dayTotals{CancelledEarlierCents: -sum.Cents})
		}
	case kindCancellation:
		day, added.Sales, added.Cancellations = r.saleDay, r.getEffect(), voidTotals{sum.Cents, 1}
		if voidDay := s.getDay(r.time); voidDay != day {
			added.LaterCancellations = added.Cancellations
			totals.add(voidDay, dayTotals{CancelledEarlierCents: sum.Cents})
		}
	default:
		added.Paid = sum
		if len(r.Lines) > 0 {
			added.FirstRefund = r.time
		}
		s.addLaterVoid(totals, r)
		if r.kind == kindReturn && r.originalID != "" && r.saleSequence == 0 {
			added.UnlinkedCount = 1
		} else if r.isCopy {
			added.UnlinkedCount = -1
		}
		if r.kind == kindVoid && r.saleDay == r.Day {
			added.RefundedVoids = voidTotals{sum.Cents, 1}
		} else if r.kind == kindVoid {
			added.RefundedEarlierCents = sum.Cents
		}
		if r.isUndo {
			added.RefundedVoids.Count *= -1
		}
	}
	switch {
	case r.isDerived():
	case r.kind == kindCancellation || r.kind == kindReturnVoid:
		totals.add(s.getDay(r.time), dayTotals{IDSum: hashID(r.id)})
	default:
		added.IDSum = hashID(r.id)
	}
	totals.add(day, added)
}

// addLaterVoid notes r if it is a void that refunds a sale, or reverses a return, of another day.
func (s *session) addLaterVoid(totals dailyTotals, r *record) {
	cents := r.sumLines().Cents
	switch {
	case r.kind == kindVoid && r.saleSequence != 0 && r.saleDay != r.Day:
		refunded := voidTotals{cents, 1}
		if r.isUndo {
			refunded.Count = -1
		}
		totals.add(r.saleDay, dayTotals{LaterRefundedVoids: refunded})
	case r.kind == kindReturnVoid && s.getDay(r.time) != r.Day:
		totals.add(r.Day, dayTotals{LaterReversedCents: -cents})
		totals.add(s.getDay(r.time), dayTotals{ReversedEarlierCents: -cents})
	}
}
