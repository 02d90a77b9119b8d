package gateway

import (
	"cmp"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/link"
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
	// IDSum is the sum of link.HashID over the transactions, modulo 2^64.
	IDSum uint64 `json:"id_sum,omitempty"`
	// TransactionCount counts them, unless LacksCount is set because a checkpoint before version 7 had deleted some.
	TransactionCount int64 `json:"transaction_count,omitempty"`
	LacksCount       bool  `json:"lacks_count,omitempty"`
	// Cancellations are absent from Sales. RefundedVoids, of sales of the same day, are in both Sales and Paid.
	Cancellations voidTotals `json:"cancellations,omitzero"`
	RefundedVoids voidTotals `json:"refunded_voids,omitzero"`
	// LaterCancellations is the part of Cancellations whose voids are dated on another day.
	LaterCancellations voidTotals `json:"later_cancellations,omitzero"`
	// LaterVoids has the voids of this day's sales and returns that are dated on other days, ascending by time. Copies of
	// the totals share it, so it is never changed in place.
	LaterVoids []laterVoids `json:"later_voids,omitempty"`
	// These are the amounts of the voids of this day that cancelled, or refunded, a sale of another day.
	CancelledEarlierCents int64 `json:"cancelled_earlier_cents,omitempty"`
	RefundedEarlierCents  int64 `json:"refunded_earlier_cents,omitempty"`
	// ReversedEarlierCents sums the refunds of other days that the voids of this day have reversed.
	ReversedEarlierCents int64 `json:"reversed_earlier_cents,omitempty"`
	// EvictedVoidCount counts the voids of this day that have left the rejected list without their originals.
	EvictedVoidCount int64 `json:"evicted_void_count,omitempty"`
	// ReplacedReturns is the part of Paid from copies whose returns are lost, or were deleted before an adoption.
	ReplacedReturns basket.Amount `json:"-"`
	// UnlinkedCount counts the returns of this day that name a sale and are not linked to one.
	UnlinkedCount int64 `json:"unlinked_count,omitempty"`
	// UnlinkedVoids is the part of Paid from voids that are linked to no sale.
	UnlinkedVoids basket.Amount `json:"unlinked_voids,omitzero"`
}

type voidTotals struct {
	Cents int64 `json:"cents"`
	Count int64 `json:"count"`
	Units int64 `json:"units,omitempty"`
}

func newVoidTotals(sum basket.Amount, count int64) voidTotals {
	return voidTotals{Cents: sum.Cents, Count: count, Units: sum.Units}
}

func (t *voidTotals) add(other voidTotals) {
	t.Cents += other.Cents
	t.Count += other.Count
	t.Units += other.Units
}

// A day report can fall between any two voids, so dayTotals.LaterVoids has an entry for each second with one. From
// maxExactVoidCount entries on, a new time is rounded down to laterVoidSeconds, which bounds its length.
const maxExactVoidCount, laterVoidSeconds = 256, 600

// laterVoids is what the voids from Time, in Unix seconds, take out of the totals of an earlier day.
type laterVoids struct {
	Time        int64      `json:"time"`
	Sales       voidTotals `json:"sales,omitzero"`
	RefundCents int64      `json:"refund_cents,omitempty"`
}

// mergeLaterVoids returns a new list with the entries of list and added.
func mergeLaterVoids(list, added []laterVoids) []laterVoids {
	merged := slices.Clone(list)
	compareTimes := func(a, b laterVoids) int { return cmp.Compare(a.Time, b.Time) }
	for _, voids := range added {
		index, found := slices.BinarySearchFunc(merged, voids, compareTimes)
		if !found && len(merged) >= maxExactVoidCount {
			voids.Time -= voids.Time % laterVoidSeconds
			index, found = slices.BinarySearchFunc(merged, voids, compareTimes)
		}
		if !found {
			merged = slices.Insert(merged, index, laterVoids{Time: voids.Time})
		}
		merged[index].Sales.add(voids.Sales)
		merged[index].RefundCents += voids.RefundCents
	}
	return merged
}

func (t voidTotals) negate() voidTotals { return voidTotals{-t.Cents, -t.Count, -t.Units} }

// tillTotals is a day's totals as a till may report them.
type tillTotals struct {
	sales       voidTotals
	refundCents int64
}

// listReports returns the day's totals as the gateway booked them, and as a report has them that was printed before all
// the later voids, or after each.
func (t dayTotals) listReports() []tillTotals {
	booked := tillTotals{newVoidTotals(basket.GetSales(t.Sales), t.Sales[cell.Footfall]), t.Paid.Cents}
	report := booked
	report.sales.add(t.LaterCancellations)
	for _, voids := range t.LaterVoids {
		report.refundCents += voids.RefundCents
	}
	earliest := report
	reports := []tillTotals{booked, report}
	for _, voids := range t.LaterVoids {
		report.sales.add(voids.Sales.negate())
		report.refundCents -= voids.RefundCents
		reports = append(reports, report)
	}
	// A till may apply the later voids of only its sales, or of only its returns.
	reports = append(reports,
		tillTotals{earliest.sales, report.refundCents}, tillTotals{report.sales, earliest.refundCents})
	return slices.Compact(reports)
}

// listTillTotals returns each report under each way to count voids. A till counts the voids of the same day's sales all
// as cancellations or all as refunds. It counts the voids of earlier days' sales as refunds or not at all, and those of
// earlier days' returns as negative refunds or not at all. A void of an unknown id can be of either kind of day.
func (t dayTotals) listTillTotals() (candidates []tillTotals) {
	sameDay := t.Cancellations
	sameDay.add(t.LaterCancellations.negate())
	reports := t.listReports()
	for _, shift := range []voidTotals{{}, sameDay, t.RefundedVoids.negate()} {
		for _, report := range reports {
			report.sales.add(shift)
			for _, earlierCents := range []int64{
				0, t.CancelledEarlierCents, -t.RefundedEarlierCents, t.UnlinkedVoids.Cents - t.RefundedEarlierCents,
			} {
				refundCents := report.refundCents + shift.Cents + earlierCents
				candidates = append(candidates,
					tillTotals{report.sales, refundCents}, tillTotals{report.sales, refundCents - t.ReversedEarlierCents})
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
	totals.TransactionCount += added.TransactionCount
	totals.Cancellations.add(added.Cancellations)
	totals.RefundedVoids.add(added.RefundedVoids)
	totals.LaterCancellations.add(added.LaterCancellations)
	if len(added.LaterVoids) > 0 {
		totals.LaterVoids = mergeLaterVoids(totals.LaterVoids, added.LaterVoids)
	}
	totals.CancelledEarlierCents += added.CancelledEarlierCents
	totals.RefundedEarlierCents += added.RefundedEarlierCents
	totals.ReversedEarlierCents += added.ReversedEarlierCents
	totals.EvictedVoidCount += added.EvictedVoidCount
	totals.ReplacedReturns = totals.ReplacedReturns.Add(added.ReplacedReturns)
	totals.UnlinkedCount += added.UnlinkedCount
	totals.UnlinkedVoids = totals.UnlinkedVoids.Add(added.UnlinkedVoids)
	t[day] = totals
}

// addToTotals adds r to the day that it changes, and its id to the day of its own time.
func (s *session) addToTotals(totals dailyTotals, r *link.Record) {
	var added dayTotals
	day, sum := r.Day, r.SumLines()
	switch r.Kind {
	case link.KindSale:
		added.Sales, added.FirstSale = r.GetEffect(), r.Time
		if r.IsUndo {
			added.Cancellations = newVoidTotals(sum, 1).negate()
		}
		if r.IsUndo && r.SaleDay != 0 && r.SaleDay != day {
			added.LaterCancellations = added.Cancellations
			totals.add(r.SaleDay, dayTotals{CancelledEarlierCents: -sum.Cents})
		}
	case link.KindCancellation:
		day, added.Sales, added.Cancellations = r.SaleDay, r.GetEffect(), newVoidTotals(sum, 1)
		if voidDay := s.getDay(r.Time); voidDay != day {
			added.LaterCancellations = added.Cancellations
			totals.add(voidDay, dayTotals{CancelledEarlierCents: sum.Cents})
		}
	default:
		added.Paid = sum
		if r.ReplacesLost {
			added.ReplacedReturns = sum
		}
		if len(r.Lines) > 0 {
			added.FirstRefund = r.Time
		}
		if r.Kind == link.KindReturn && r.OriginalID != "" && r.SaleSequence == 0 {
			added.UnlinkedCount = 1
		} else if r.IsCopy && !r.ReplacesLost {
			added.UnlinkedCount = -1
		}
		if r.Kind == link.KindVoid && r.SaleSequence == 0 {
			added.UnlinkedVoids = sum
		}
		if r.Kind == link.KindVoid && r.SaleDay == r.Day {
			added.RefundedVoids = newVoidTotals(sum, 1)
		} else if r.Kind == link.KindVoid {
			added.RefundedEarlierCents = sum.Cents
		}
		if r.IsUndo {
			added.RefundedVoids.Count *= -1
		}
	}
	switch {
	case r.IsDerived() && !r.ReplacesLost:
	case r.Kind == link.KindCancellation || r.Kind == link.KindReturnVoid:
		totals.add(s.getDay(r.Time), dayTotals{IDSum: link.HashID(r.ID), TransactionCount: 1})
	default:
		added.IDSum, added.TransactionCount = link.HashID(r.ID), 1
	}
	totals.add(day, added)
	s.addLaterVoid(totals, r)
}

// addLaterVoid notes r if it is the effect, or the undo, of a void of a transaction of another day.
func (s *session) addLaterVoid(totals dailyTotals, r *link.Record) {
	day, voids := r.SaleDay, laterVoids{Time: r.Time}
	switch {
	case r.Kind == link.KindReturnVoid:
		day, voids.RefundCents = r.Day, -r.SumLines().Cents
	case r.Kind == link.KindSale && r.SaleDay != 0: // It undoes a cancellation, of which it has only the day.
		voidDayStart, _ := s.store.Calendar.GetDayBounds(r.SaleDay)
		day, voids = r.Day, laterVoids{Time: voidDayStart.Unix(), Sales: newVoidTotals(r.SumLines(), 1).negate()}
	case r.Kind == link.KindReturn || r.SaleSequence == 0:
		return
	case r.IsUndo:
		voids.Sales = newVoidTotals(r.SumLines(), -1)
	default:
		voids.Sales = newVoidTotals(r.SumLines(), 1)
	}
	voidDay := s.getDay(voids.Time)
	if voidDay == day {
		return
	}
	totals.add(day, dayTotals{LaterVoids: []laterVoids{voids}})
	if r.Kind == link.KindReturnVoid {
		totals.add(voidDay, dayTotals{ReversedEarlierCents: voids.RefundCents})
	}
}
