package balance

import (
	"maps"
	"slices"

	"github.com/storesum/storesum/internal/cell"
)

// DayFacts is what a gateway knows about one day, apart from the ledger.
type DayFacts struct {
	// HasEvidence is set if the tills' own record of the day agrees with the log.
	HasEvidence bool
	// AwaitsReplay is set while a replay that needs no operator has yet to end. It can stop between a sale and its void.
	AwaitsReplay bool
	// IsReplayed is set once that replay has every source of the day. That is no evidence.
	IsReplayed bool
	// HasTotals is set if control totals decide that, and not a closure.
	HasTotals bool
	// IsCleared is set if the operator has accepted the day with the transactions that it has now.
	IsCleared bool
	// SaleCount counts the log's sales, including the cancelled ones.
	SaleCount int64
	// IsFinal is set if the day's refunds can leave in this release.
	IsFinal bool
	// IsDeleted is set if raw data of the day has been deleted since the adoption.
	IsDeleted bool
	// DeletedSales sums the sales among that data.
	DeletedSales Amounts
	// HasUnlinkedReturn and HasUnlinkedVoid are set if such a transaction names an original that the log lacks.
	HasUnlinkedReturn, HasUnlinkedVoid bool
}

// Corrections has, by the day that books them, amounts that have left the balance. The caller makes them pending.
type Corrections map[cell.Day]Amounts

func (c Corrections) takeFromBalance(g *group, taken Amounts) {
	day := g.getLastDay()
	g.Balance, c[day] = g.Balance.Subtract(taken), c[day].Add(taken)
	if c[day] == (Amounts{}) {
		delete(c, day)
	}
}

// takeIfCertain takes a correction of any sign from a proven group. In another, a negative measure may only mean that
// the log lacks transactions.
func (c Corrections) takeIfCertain(g *group, taken Amounts) {
	if g.isProven() || !taken.hasNegativeMeasure() {
		c.takeFromBalance(g, taken)
	}
}

// RecoverDeleted returns the sales that only deleted has, with their days' refunds paid, and flags their groups.
// deleted has, by day, the effects of the transactions that have left the log. They stay out of the balance, since a
// replay brings them again.
func (l *Ledger) RecoverDeleted(deleted map[cell.Day]Amounts) Corrections {
	corrections := Corrections{}
	for _, g := range l.Groups {
		excess := g.Balance
		for _, day := range g.Days {
			excess = excess.Add(deleted[day])
		}
		if excess != g.Balance && (excess.Footfall > 0 || g.IsFlagged) {
			g.setFlag()
			excess = excess.Subtract(g.sumRebookedRefunds()) // deleted has them too, if its sums had them as refunds.
			corrections.takeIfCertain(g, excess.SelectSales())
			corrections.takeIfCertain(g, excess.selectPaid())
		}
	}
	return corrections
}

// reconciliation is the working state of one call of Reconcile.
type reconciliation struct {
	*Ledger
	getFacts    func(cell.Day) DayFacts
	windowDays  cell.Day
	corrections Corrections
	// wholeSince is the day from which the log has every transaction.
	wholeSince cell.Day
	// correctableSince follows the last deleted day with uncertain sale dates. Its refunds may belong to any earlier
	// day, and can no longer be linked.
	correctableSince cell.Day
	hasChanged       bool
}

// Reconcile applies the evidence, and returns what may be released. windowDays is the longest time from a sale to a
// refund that revises it. hasChanged reports whether the ledger must be saved.
func (l *Ledger) Reconcile(getFacts func(cell.Day) DayFacts, windowDays int) (_ Corrections, hasChanged bool) {
	r := &reconciliation{Ledger: l, getFacts: getFacts, windowDays: cell.Day(windowDays), corrections: Corrections{}}
	r.applyDeletions()
	for _, g := range l.Groups {
		r.applyEvidence(g)
		r.rebookVoids(g)
		if g.isProven() {
			r.forgetRefundAmounts(g)
		}
	}
	r.wholeSince = max(l.FindLastUnprovenDay()+1, l.LinkableSince)
	r.flagDependentDays()
	for _, g := range l.Groups {
		// The log has a sale or a refund that the cells lack, such as imported history.
		hasNewRefund := g.Balance.Paid.Cents > 0 && (g.HasArrival || g.HasRecord)
		if g.Balance.Footfall > 0 || hasNewRefund && !slices.ContainsFunc(g.Days, r.awaitsOriginal) {
			r.flagGroup(g)
		}
		r.discardRepeatedArrivals(g)
		awaitsReplay := slices.ContainsFunc(g.UnprovenDays, func(day cell.Day) bool { return getFacts(day).AwaitsReplay })
		if g.IsFlagged && !awaitsReplay || r.isKnown(g) {
			r.correctSalesAndPaid(g)
		}
	}
	r.correctSaleDates()
	r.verifyReversibleDays()
	maps.DeleteFunc(l.VoidedDays, func(_, saleDay cell.Day) bool {
		return saleDay >= max(r.wholeSince, r.correctableSince)
	})
	return r.corrections, r.hasChanged || len(r.corrections) > 0
}

// discardRepeatedArrivals keeps g exact if it was too old to change, and its whole replay equals its cells.
func (r *reconciliation) discardRepeatedArrivals(g *group) {
	if g.HasArrival && !g.IsFlagged && g.Balance.SelectSales() == (Amounts{}) && g.Balance.Paid.IsZero() &&
		!slices.ContainsFunc(g.Days, func(day cell.Day) bool { return !r.getFacts(day).IsReplayed }) {
		g.HasArrival, r.hasChanged = false, true
	}
}

func (r *reconciliation) flagGroup(g *group) {
	r.hasChanged = r.hasChanged || !g.IsFlagged
	g.setFlag()
}

func (r *reconciliation) isDeleted(day cell.Day) bool { return r.getFacts(day).IsDeleted }

func (r *reconciliation) isFinal(g *group) bool { return r.getFacts(g.getLastDay()).IsFinal }

func (r *reconciliation) applyDeletions() {
	r.hasChanged = r.raiseLinkableSince(r.isDeleted)
	for _, g := range r.Groups {
		for _, day := range g.Days {
			if g.hasUncertainSaleDates() && r.isDeleted(day) {
				r.correctableSince = max(r.correctableSince, day+1)
			}
			if len(g.PromptVoids)+len(g.NegativeEffects) > 0 && r.isDeleted(day) {
				g.PromptVoids, g.NegativeEffects, r.hasChanged = nil, nil, true
			}
			if r.isDeleted(day) {
				r.forgetRefundAmounts(g)
			}
		}
	}
}

func (l *Ledger) raiseLinkableSince(isDeleted func(cell.Day) bool) (isRaised bool) {
	lastUnprovenDay := l.FindLastUnprovenDay()
	for _, g := range l.Groups {
		for _, day := range g.Days {
			if max(l.LinkableSince, l.FirstRetainedDay) <= day && day <= lastUnprovenDay && isDeleted(day) {
				l.LinkableSince, isRaised = day+1, true
			}
		}
	}
	return isRaised
}

// BeginDoubt precedes MarkUnproven without an adoption. The days before firstRetainedDay are already deleted, so
// another disk could not have linked a refund to them either, and they block no correction.
func (l *Ledger) BeginDoubt(isDeleted func(cell.Day) bool, firstRetainedDay cell.Day) {
	l.raiseLinkableSince(isDeleted)
	l.FirstRetainedDay = firstRetainedDay
}

// mayLackOriginals reports whether an original that a refund of day names can be of a day that is not whole. A void
// still finds its original on the day after the window.
func (r *reconciliation) mayLackOriginals(day cell.Day) bool {
	firstDay := day - r.windowDays
	if r.getFacts(day).HasUnlinkedVoid {
		firstDay--
	}
	return max(firstDay, 0) < r.wholeSince
}

// isDependent reports whether a transaction that the log may lack would change the effect of a refund of day.
func (r *reconciliation) isDependent(day cell.Day) bool {
	facts := r.getFacts(day)
	saleDay, hasVoid := r.VoidedDays[day]
	return hasVoid && saleDay < max(r.wholeSince, r.correctableSince) ||
		(facts.HasUnlinkedReturn || facts.HasUnlinkedVoid) && r.mayLackOriginals(day)
}

// flagDependentDays leaves out the released groups that were never flagged: their refunds were booked before the
// loss.
func (r *reconciliation) flagDependentDays() {
	for day := r.wholeSince; r.wholeSince > 0 && day <= r.wholeSince+r.windowDays; day++ {
		if g := r.findGroup(day); (g == nil || g.WasFlagged || !g.WasReleased) && r.isDependent(day) {
			r.flagGroup(r.ensureGroup(day))
		}
	}
}

// refundLeadDays is how many business days a refund can precede its sale: 24 hours, across a day of 23.
const refundLeadDays = 2

// isKnown reports whether the log determines every measure of g. A refund of any later day can revise it. So can one
// that a slow till has dated just before it, for which a refund of the cells that the log lacks is evidence.
func (r *reconciliation) isKnown(g *group) bool {
	mayLackEarlyRefund := r.wholeSince > 0 && g.Days[0] < r.wholeSince+refundLeadDays &&
		g.Excess.Refunds.Cents < min(g.Excess.Paid.Cents, 0)
	return g.Days[0] >= max(r.wholeSince, r.correctableSince) && !mayLackEarlyRefund && r.isFinal(g) &&
		!slices.ContainsFunc(g.Days, r.isDeleted) && !slices.ContainsFunc(g.Days, r.isDependent)
}

// awaitsOriginal reports whether a void of day lacks an original that a replay may bring. That can be a return, or a
// sale that the void cancels, so the day's refunds paid are unknown.
func (r *reconciliation) awaitsOriginal(day cell.Day) bool {
	return r.getFacts(day).HasUnlinkedVoid && r.mayLackOriginals(day)
}

// selectCertainSales returns the balance of sales of g, less the deleted sales that a void may have cancelled. That
// void can no longer find its sale, so an excess up to their sum may be a sale that the cells rightly lack.
func (r *reconciliation) selectCertainSales(g *group) Amounts {
	sales := g.Balance.SelectSales()
	var cancellable Amounts
	for _, day := range g.Days {
		if !g.isProven() || r.awaitsOriginal(day) {
			cancellable = cancellable.Add(r.getFacts(day).DeletedSales)
		}
	}
	if sales.Footfall <= 0 || cancellable.Footfall <= 0 {
		return sales
	}
	if certain := sales.Subtract(cancellable); !certain.hasNegativeMeasure() {
		return certain
	}
	return Amounts{}
}

// correctSalesAndPaid books the refunds paid on their own day by sale date too, so both bases keep the same sum.
func (r *reconciliation) correctSalesAndPaid(g *group) {
	isCleared := len(g.NegativeEffects) > 0 && r.isCleared(g)
	if isCleared && g.hasExplainedSales() {
		r.corrections.takeFromBalance(g, g.Balance.SelectSales())
	}
	r.corrections.takeIfCertain(g, r.selectCertainSales(g))
	// Released cells can lack a return of the log because they have its void, which may be of any later day.
	mayLackVoid := g.WasReleased && !g.HasArrival && g.Balance.Paid.Cents > 0 && g.getLastDay() < r.wholeSince
	if r.isFinal(g) && !mayLackVoid && !slices.ContainsFunc(g.Days, r.awaitsOriginal) {
		if isCleared && g.hasExplainedPaid() {
			r.corrections.takeFromBalance(g, g.Balance.selectPaid())
		}
		r.corrections.takeIfCertain(g, g.Balance.selectPaid())
	}
}

// correctSaleDates moves refunds to the days of their sales, and ends the flags of the known groups. What those gain in
// all leaves the latest group that stays flagged. Without one, every group that would change waits with a flag.
func (r *reconciliation) correctSaleDates() {
	var known []*group
	var source *group
	var remainder Amounts
	for _, g := range r.Groups {
		if r.isKnown(g) {
			known, remainder.Refunds = append(known, g), remainder.Refunds.Subtract(g.Balance.Refunds)
		} else if g.IsFlagged && r.isFinal(g) && (source == nil || g.getLastDay() > source.getLastDay()) {
			source = g
		}
	}
	if source != nil {
		r.corrections.takeFromBalance(source, remainder)
		// The remainder may be that of a reversible day, which an earlier source would leave without a flag.
		for _, day := range r.ReversibleDays {
			if g := r.ensureGroup(day); !remainder.Refunds.IsZero() && day > source.getLastDay() && !r.isKnown(g) {
				r.flagGroup(g)
			}
		}
	}
	for _, g := range known {
		if source == nil && !remainder.Refunds.IsZero() && !g.Balance.Refunds.IsZero() {
			r.flagGroup(g)
			continue
		}
		r.corrections.takeFromBalance(g, Amounts{Refunds: g.Balance.Refunds})
		g.IsFlagged, r.hasChanged = false, r.hasChanged || g.IsFlagged
	}
}

func (r *reconciliation) verifyReversibleDays() {
	dayCount := len(r.ReversibleDays)
	r.ReversibleDays = slices.DeleteFunc(r.ReversibleDays, func(day cell.Day) bool {
		switch g := r.findGroup(day); {
		case g != nil && r.isKnown(g):
			return true
		case g != nil && g.mayLackRevision():
			return false
		}
		return !slices.ContainsFunc(r.Groups, func(g *group) bool { return g.IsFlagged && g.getLastDay() > day })
	})
	r.hasChanged = r.hasChanged || len(r.ReversibleDays) < dayCount
}
