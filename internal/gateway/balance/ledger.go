// Package balance corrects cells that a gateway has adopted without their transactions. It does no I/O and reads no
// clock. See docs/internals/gateway-recovery.md. Its invariants are:
//
//  1. For each group of days and each measure, cells + pending + balance = the effects of the log, with each
//     prompt void in either booking. So once the log is whole, releasing the balance is exact.
//  2. Only evidence proves that the log has a day whole. No sum does, but one below the adopted cells refutes it.
//  3. A correction of an unproven group lowers neither sales nor refunds paid, since the log may lack transactions.
//     Only a clearing releases one that the negative transactions of the log explain.
//  4. A group that is not unverified counts exactly its transactions, whatever the unproven days hold.
//  5. The corrections of one call of Reconcile add the same amount to both refund bases.
package balance

import (
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
)

// Amounts holds signed sums. Refunds is by sale date, and Paid by return date.
type Amounts struct {
	Sales    basket.Amount `json:"sales,omitzero"`
	Footfall int64         `json:"footfall,omitempty"`
	Refunds  basket.Amount `json:"refunds,omitzero"`
	Paid     basket.Amount `json:"paid,omitzero"`
}

// Add returns a plus other.
func (a Amounts) Add(other Amounts) Amounts {
	return Amounts{a.Sales.Add(other.Sales), a.Footfall + other.Footfall,
		a.Refunds.Add(other.Refunds), a.Paid.Add(other.Paid)}
}

// Subtract returns a minus other.
func (a Amounts) Subtract(other Amounts) Amounts {
	return Amounts{a.Sales.Subtract(other.Sales), a.Footfall - other.Footfall,
		a.Refunds.Subtract(other.Refunds), a.Paid.Subtract(other.Paid)}
}

// SelectSales returns a without its refunds.
func (a Amounts) SelectSales() Amounts { return Amounts{Sales: a.Sales, Footfall: a.Footfall} }

// selectPaid returns the refunds paid, with the day of their payment as their sale date.
func (a Amounts) selectPaid() Amounts { return Amounts{Refunds: a.Paid, Paid: a.Paid} }

func (a Amounts) hasNegativeMeasure() bool {
	return min(a.Sales.Cents, a.Sales.Units, a.Footfall, a.Refunds.Cents, a.Refunds.Units, a.Paid.Cents, a.Paid.Units) < 0
}

// group holds days between which the adopted cells have moved amounts, so that only their sum has a balance.
type group struct {
	Days []cell.Day `json:"days"` // Ascending. The last one books the corrections.
	// UnprovenDays may have transactions that the log lacks.
	UnprovenDays []cell.Day `json:"unproven_days,omitempty"`
	Balance      Amounts    `json:"balance,omitzero"`
	requirement
	// PromptVoids and NegativeEffects describe single records of the log, and are deleted with them.
	PromptVoids     []promptVoid `json:"prompt_voids,omitempty"`
	NegativeEffects []Amounts    `json:"negative_effects,omitempty"`
	// IsFlagged is set while the cells may be wrong, and WasFlagged from then on. The cells of any other group are right
	// as they are, so a partial replay must not change them.
	IsFlagged  bool `json:"is_flagged,omitempty"`
	WasFlagged bool `json:"was_flagged,omitempty"`
	// HasArrival is set once a transaction has arrived that may be new as well as replayed.
	HasArrival bool `json:"has_arrival,omitempty"`
	// HasRefund and HasReversal are set once a refund of the group's sales, or the void of one, has arrived while its day
	// was reversible.
	HasRefund   bool `json:"has_refund,omitempty"`
	HasReversal bool `json:"has_reversal,omitempty"`
	// HasRecord is set if the log had a transaction at the adoption, and retention had deleted none of its day.
	HasRecord bool `json:"has_record,omitempty"`
	// WasReleased is set if the adopted version had every day closed, with nothing withheld or lost.
	WasReleased bool `json:"was_released,omitempty"`
}

func (g *group) getLastDay() cell.Day { return g.Days[len(g.Days)-1] }

func (g *group) isProven() bool { return len(g.UnprovenDays) == 0 }

// hasUncertainSaleDates reports whether the log may book a refund on g that belongs to a sale of another day. In a
// group without a flag the cells are right, so a balance of refunds is an error of the log.
func (g *group) hasUncertainSaleDates() bool { return g.IsFlagged || !g.Balance.Refunds.IsZero() }

// mayLackRevision reports whether the cells may lack a refund or a reversal that has arrived. A refund alone explains
// no shortfall of the log, and a replayed group has an excess for each return whose sale precedes the replay.
func (g *group) mayLackRevision() bool {
	return g.HasReversal && !g.Balance.Refunds.IsZero() || g.HasRefund && !g.isProven() && g.Balance.Refunds.Cents > 0
}

func (g *group) setFlag() { g.IsFlagged, g.WasFlagged = true, true }

// Ledger is the state of a recovery, which its JSON encoding preserves. The zero value has no balance and no flag.
type Ledger struct {
	Groups []*group `json:"groups,omitempty"`
	// VoidedDays has, by the day of a void, the earliest day of a sale that it refunds. What such a void refunds
	// depends on the returns of each day between the two.
	VoidedDays map[cell.Day]cell.Day `json:"voided_days,omitempty"`
	// LinkableSince follows the last day that was deleted while a replay could still bring a refund of its sales.
	LinkableSince cell.Day `json:"linkable_since,omitzero"`
	// FirstRetainedDay is that of the last BeginDoubt.
	FirstRetainedDay cell.Day `json:"first_retained_day,omitzero"`
	// ReversibleDays have refunds that a lost void of a later day's return would reverse. Unlike a flagged day, such a day
	// needs no evidence of its own: that void leaves a balance or a dependence on the later day, which keeps its flag.
	// Another refund can cancel that balance, so a day whose own balance the replay has changed does need evidence.
	ReversibleDays []cell.Day `json:"reversible_days,omitempty"`

	groupsByDay map[cell.Day]*group
}

func (l *Ledger) findGroup(day cell.Day) *group {
	if l.groupsByDay == nil {
		l.groupsByDay = map[cell.Day]*group{}
		for _, g := range l.Groups {
			for _, member := range g.Days {
				l.groupsByDay[member] = g
			}
		}
	}
	return l.groupsByDay[day]
}

func (l *Ledger) ensureGroup(day cell.Day) *group {
	g := l.findGroup(day)
	if g == nil {
		g = &group{Days: []cell.Day{day}}
		l.Groups, l.groupsByDay[day] = append(l.Groups, g), g
	}
	return g
}

// JoinDays puts two days in one group. All its calls precede those of the other methods.
func (l *Ledger) JoinDays(first, second cell.Day) {
	kept, merged := l.ensureGroup(first), l.ensureGroup(second)
	if kept == merged {
		return
	}
	kept.Days = slices.Sorted(slices.Values(append(kept.Days, merged.Days...)))
	for _, day := range merged.Days {
		l.groupsByDay[day] = kept
	}
	l.Groups = slices.DeleteFunc(l.Groups, func(g *group) bool { return g == merged })
}

// AddCounted records amounts of day that are in the cells or pending, and have not come from the log.
func (l *Ledger) AddCounted(day cell.Day, counted Amounts) {
	g := l.ensureGroup(day)
	g.Balance, g.Excess = g.Balance.Subtract(counted), g.Excess.Subtract(counted)
}

// AddEffect records the effect on day of a log record that the adopted cells may hold. isArrival is false for a record
// that the log had at the adoption.
func (l *Ledger) AddEffect(day cell.Day, effect Amounts, isArrival bool) {
	g := l.ensureGroup(day)
	g.Balance, g.IsFlagged, g.HasArrival = g.Balance.Add(effect), g.WasFlagged, g.HasArrival || isArrival
	g.Excess = g.Excess.Add(effect)
	if !effect.Paid.IsZero() {
		g.PaidAmounts = append(g.PaidAmounts, effect.Paid)
	}
	if cents := effect.Refunds.Cents; cents != 0 && slices.Contains(l.ReversibleDays, day) {
		g.HasRefund, g.HasReversal = g.HasRefund || cents > 0, g.HasReversal || cents < 0
	}
}

// TakeUnreleasedPaid removes up to limit from the positive refunds paid of the groups that were not released, flags
// them, and returns the amounts by the day that books them.
func (l *Ledger) TakeUnreleasedPaid(limit basket.Amount) map[cell.Day]basket.Amount {
	amounts := map[cell.Day]basket.Amount{}
	for _, g := range l.Groups {
		paid := g.Balance.Paid
		taken := basket.Amount{Cents: min(paid.Cents, limit.Cents), Units: max(min(paid.Units, limit.Units), 0)}
		if !g.WasReleased && taken.Cents > 0 {
			amounts[g.getLastDay()], g.Balance.Paid, limit = taken, paid.Subtract(taken), limit.Subtract(taken)
			g.setFlag()
		}
	}
	return amounts
}

// MarkRecorded notes the groups of which the log has a transaction at the adoption, and retention has deleted none.
// Another disk may have released those days.
func (l *Ledger) MarkRecorded(hasRecord, isDeleted func(cell.Day) bool) {
	for _, g := range l.Groups {
		g.HasRecord = slices.ContainsFunc(g.Days, hasRecord) && !slices.ContainsFunc(g.Days, isDeleted)
	}
}

// MarkReleased sets WasReleased.
func (l *Ledger) MarkReleased(isReleased func(cell.Day) bool) {
	for _, g := range l.Groups {
		g.WasReleased = !slices.ContainsFunc(g.Days, func(day cell.Day) bool { return !isReleased(day) })
	}
}

// AddVoid records that a void of voidDay refunds a sale of saleDay.
func (l *Ledger) AddVoid(voidDay, saleDay cell.Day) {
	if earlier, found := l.VoidedDays[voidDay]; l.findGroup(saleDay) == nil || found && earlier <= saleDay {
		return
	}
	if l.VoidedDays == nil {
		l.VoidedDays = map[cell.Day]cell.Day{}
	}
	l.VoidedDays[voidDay] = saleDay
}

// MarkUnproven records that the log may lack transactions of day.
func (l *Ledger) MarkUnproven(day cell.Day) {
	if g := l.ensureGroup(day); !slices.Contains(g.UnprovenDays, day) {
		g.UnprovenDays = append(g.UnprovenDays, day)
	}
}

// ForgetEmptyDays undoes MarkUnproven and FlagDay for the groups from first on that have no amount.
func (l *Ledger) ForgetEmptyDays(first cell.Day) {
	l.Groups, l.groupsByDay = slices.DeleteFunc(l.Groups, func(g *group) bool {
		return g.Days[0] >= first && g.Balance == Amounts{} && g.Excess == Amounts{} && g.MinSaleCount == 0
	}), nil
}

// FlagDay records that the cells of the group of day may be wrong.
func (l *Ledger) FlagDay(day cell.Day) { l.ensureGroup(day).setFlag() }

// MarkReversible makes day unverified until the log determines it, or no later day is flagged.
func (l *Ledger) MarkReversible(day cell.Day) {
	if !slices.Contains(l.ReversibleDays, day) {
		l.ReversibleDays = append(l.ReversibleDays, day)
	}
}

// ListGroupDays returns the days to which a correction that day books may belong, ascending.
func (l *Ledger) ListGroupDays(day cell.Day) []cell.Day { return slices.Clone(l.ensureGroup(day).Days) }

// IsProven reports whether the log has every transaction of the group of day.
func (l *Ledger) IsProven(day cell.Day) bool {
	g := l.findGroup(day)
	return g == nil || g.isProven()
}

// FindLastUnprovenDay returns the last day that the log may not have whole, or -1.
func (l *Ledger) FindLastUnprovenDay() cell.Day {
	last := cell.Day(-1)
	for _, g := range l.Groups {
		for _, day := range g.UnprovenDays {
			last = max(last, day)
		}
	}
	return last
}

// ListUnverifiedDays returns the days that must not count as exact, ascending.
func (l *Ledger) ListUnverifiedDays() []cell.Day {
	days := slices.Clone(l.ReversibleDays)
	isReversible := func(day cell.Day) bool { return slices.Contains(l.ReversibleDays, day) }
	for _, g := range l.Groups {
		if g.IsFlagged || g.HasArrival && !g.isProven() || slices.ContainsFunc(g.Days, isReversible) {
			days = append(days, g.Days...)
		}
	}
	slices.Sort(days)
	return slices.Compact(days)
}

// ListWaitingDays returns, in no order, the days with a transaction whose correction waits: for their evidence, or
// for the original of a void.
func (l *Ledger) ListWaitingDays() (days []cell.Day) {
	for _, g := range l.Groups {
		waiting := g.Balance.SelectSales()
		if g.HasArrival || !g.WasReleased { // Otherwise the cells have had each of the log's refunds.
			waiting.Paid = g.Balance.Paid
		}
		awaitsOwnEvidence := !g.isProven() && waiting != (Amounts{})
		if (g.HasArrival || g.HasRecord) && (awaitsOwnEvidence || g.IsFlagged && waiting.Paid.Cents > 0) {
			days = append(days, g.Days...)
		}
	}
	return days
}
