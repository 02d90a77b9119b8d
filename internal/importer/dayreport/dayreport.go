// Package dayreport computes the daily reports that tills would print for some transactions, so that an import can
// compare them with the real ones before it records anything. It has no I/O.
//
// Agreement here only permits sending. The gateway compares the totals again, and only that comparison verifies a day.
package dayreport

import (
	"slices"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/receiptid"
)

// The keys of Totals, which are the fields of a day close.
const (
	SalesCents       = "sales_cents"
	RefundCents      = "refund_cents"
	Footfall         = "footfall"
	Units            = "units"
	TransactionCount = "transaction_count"
)

// Totals holds the control totals of one business day. An absent key is not compared.
type Totals map[string]int64

// Voided is a sale or return that a void cancels.
type Voided struct {
	*client.RecordedTransaction
	VoidTime time.Time
	// RestCents and RestUnits are what the void undoes: all of it, less the returns up to the void.
	RestCents, RestUnits int64
	HasReturn            bool
}

// ListVoided returns the voided ones of transactions, which have distinct ids, in the order of their voids.
func ListVoided(transactions []client.RecordedTransaction) (voided []Voided) {
	voidTimes, times := map[string]time.Time{}, map[string]time.Time{} // Both by the id of an original.
	for _, t := range transactions {
		earliest, isVoided := voidTimes[*t.OriginalID]
		if t.Type == client.TypeVoid && (!isVoided || t.Time.Before(earliest)) {
			voidTimes[*t.OriginalID] = t.Time
		}
	}
	for _, t := range transactions {
		if _, isVoided := voidTimes[t.ID]; isVoided {
			times[t.ID] = t.Time
		}
	}
	returns := map[string][]client.RecordedTransaction{}
	for index, t := range transactions {
		voidTime := voidTimes[t.ID]
		if baseID := receiptid.GetBaseID(t.ID); times[baseID].Unix() == t.Time.Unix() {
			voidTime = voidTimes[baseID] // A void of ID also voids its parts ID/2, ID/3 and so on.
		}
		if t.Type != client.TypeVoid && !voidTime.IsZero() {
			voided = append(voided, Voided{&transactions[index], voidTime, t.AmountCents, t.Units, false})
		} else if t.Type == client.TypeReturn && !t.Time.After(voidTimes[*t.OriginalID]) {
			returns[*t.OriginalID] = append(returns[*t.OriginalID], t)
		}
	}
	for index := range voided {
		v := &voided[index]
		for _, t := range returns[v.ID] {
			v.RestCents, v.RestUnits, v.HasReturn = max(v.RestCents-t.AmountCents, 0), max(v.RestUnits-t.Units, 0), true
		}
	}
	slices.SortStableFunc(voided, func(a, b Voided) int { return a.VoidTime.Compare(b.VoidTime) })
	return voided
}

type sums struct{ salesCents, refundCents, footfall, units int64 }

func (s sums) add(other sums, sign int64) sums {
	return sums{
		s.salesCents + sign*other.salesCents, s.refundCents + sign*other.refundCents, s.footfall + sign*other.footfall,
		s.units + sign*other.units,
	}
}

// Day sums the transactions of one business day.
type Day struct {
	// gross has the sales and returns, and ownVoids what the voids of the same day undo of them.
	gross, ownVoids sums
	// laterVoids holds what each void on another day takes out of this one, in the order of time.
	laterVoids []sums
	// earlierVoids sums the sales and returns of other days that were voided on this one.
	earlierVoids     sums
	TransactionCount int64
}

// Days holds the days that have a transaction.
type Days map[cell.Day]Day

// SumDays sums transactions, which have distinct ids, by the business days that getDay gives their times.
func SumDays(transactions []client.RecordedTransaction, getDay func(time.Time) cell.Day) Days {
	days, isVoided := Days{}, map[string]bool{}
	for _, v := range ListVoided(transactions) {
		effect, day, voidDay := sums{refundCents: v.AmountCents}, getDay(v.Time), getDay(v.VoidTime)
		if v.Type == client.TypeSale {
			effect = sums{salesCents: v.RestCents, footfall: 1, units: v.RestUnits}
		}
		own, other := days[day], days[voidDay]
		if day == voidDay {
			own.ownVoids = own.ownVoids.add(effect, 1)
		} else {
			own.laterVoids, other.earlierVoids = append(own.laterVoids, effect), other.earlierVoids.add(effect, 1)
		}
		days[voidDay], days[day], isVoided[v.ID] = other, own, true
	}
	for _, t := range transactions {
		day := getDay(t.Time)
		own := days[day]
		if t.Type == client.TypeSale {
			own.gross = own.gross.add(sums{salesCents: t.AmountCents, footfall: 1, units: t.Units}, 1)
		} else if t.Type == client.TypeReturn || !isVoided[*t.OriginalID] { // A void of an unknown id returns its lines.
			own.gross.refundCents += t.AmountCents + t.OwnRefundCents
		}
		own.TransactionCount++
		days[day] = own
	}
	return days
}

// GetTotals returns the report of a till that prints it at the day's end, and counts voids as cancellations. It has
// no units, which a gateway of 0.6.0 refuses.
func (d Day) GetTotals() Totals {
	totals := d.toTotals(d.gross.add(d.ownVoids, -1))
	delete(totals, Units)
	return totals
}

func (d Day) toTotals(s sums) Totals {
	return Totals{
		SalesCents: s.salesCents, RefundCents: s.refundCents, Footfall: s.footfall, TransactionCount: d.TransactionCount,
		Units: s.units,
	}
}

// iterateReports yields the day's sums under each way in which a till may count voids, and for each time of printing.
func (d Day) iterateReports(yield func(sums) bool) {
	sales, returns := d.earlierVoids.salesCents, d.earlierVoids.refundCents
	asRefunds := sums{refundCents: d.ownVoids.salesCents - d.ownVoids.refundCents}
	for _, report := range [...]sums{d.gross.add(d.ownVoids, -1), d.gross.add(asRefunds, 1)} {
		for _, laterVoid := range slices.Concat([]sums{{}}, d.laterVoids) {
			report = report.add(laterVoid, -1)
			for _, refundCents := range [...]int64{0, sales, -returns, sales - returns} {
				if !yield(report.add(sums{refundCents: refundCents}, 1)) {
					return
				}
			}
		}
	}
}

// FindDifferences returns nil if stated is a report of the day. Otherwise it returns each stated total that differs,
// less the day's, for the report with the fewest such totals.
func (d Day) FindDifferences(stated Totals) (fewest Totals) {
	for report := range d.iterateReports {
		differences := Totals{}
		for key, sum := range d.toTotals(report) {
			if total, isStated := stated[key]; isStated && total != sum {
				differences[key] = total - sum
			}
		}
		if len(differences) == 0 {
			return nil
		}
		if fewest == nil || len(differences) < len(fewest) {
			fewest = differences
		}
	}
	return fewest
}
