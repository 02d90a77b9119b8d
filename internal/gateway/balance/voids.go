package balance

// A void that is dated before its sale's hour closes is a cancellation or a refund, depending on whether a release came
// between the two. Both are right, and the net sales are equal. The ledger books it as the sums of the
// adopted cells show.

import (
	"cmp"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
)

// maxSearchStepCount bounds one search for a subset. It finds any 2 of 400 voids, and any 3 of 80.
const maxSearchStepCount = 100_000

// maxExhaustiveTermCount is a number of terms of which one search tries every subset.
const maxExhaustiveTermCount = 14

// promptVoid is a void that can be booked either way.
type promptVoid struct {
	Amount basket.Amount `json:"amount"`
	// IsRefund is its booking in the log, and IsRebooked is set if the balance has the other.
	IsRefund   bool `json:"is_refund,omitempty"`
	IsRebooked bool `json:"is_rebooked,omitempty"`
}

// getRebooking returns what the other booking adds to that of the log.
func (v promptVoid) getRebooking() Amounts {
	asRefund := Amounts{Sales: v.Amount, Footfall: 1, Refunds: v.Amount, Paid: v.Amount}
	if v.IsRefund {
		return Amounts{}.Subtract(asRefund)
	}
	return asRefund
}

// AddPromptVoid follows AddEffect for a void of a whole sale of day that is dated before that sale's hour closed.
func (l *Ledger) AddPromptVoid(day cell.Day, amount basket.Amount, isRefund bool) {
	g := l.ensureGroup(day)
	g.PromptVoids = append(g.PromptVoids, promptVoid{Amount: amount, IsRefund: isRefund})
}

// RemovePromptVoid follows AddEffect for the undo of such a void.
func (l *Ledger) RemovePromptVoid(day cell.Day, amount basket.Amount, isRefund bool) {
	g := l.ensureGroup(day)
	isUndone := func(v promptVoid) bool { return v.Amount == amount && v.IsRefund == isRefund }
	if index := slices.IndexFunc(g.PromptVoids, isUndone); index >= 0 {
		g.setRebooked(index, false)
		g.PromptVoids = slices.Delete(g.PromptVoids, index, index+1)
	}
}

func (g *group) setRebooked(index int, isRebooked bool) {
	switch void := &g.PromptVoids[index]; {
	case void.IsRebooked == isRebooked:
	case isRebooked:
		void.IsRebooked, g.Balance = true, g.Balance.Add(void.getRebooking())
	default:
		void.IsRebooked, g.Balance = false, g.Balance.Subtract(void.getRebooking())
	}
}

// sumRebookedRefunds returns what the balance has gained from the voids that only the log books as cancellations.
func (g *group) sumRebookedRefunds() (sum Amounts) {
	for _, void := range g.PromptVoids {
		if void.IsRebooked && !void.IsRefund {
			sum = sum.Add(void.getRebooking())
		}
	}
	return sum
}

// rebookVoids selects the voids whose other booking makes the log's sales equal the adopted ones or, once the log is
// whole, its refunds paid apart from some new ones. If no sum shows them, the selection stays.
func (r *reconciliation) rebookVoids(g *group) {
	if len(g.PromptVoids) == 0 || r.findShortfall(g).SaleCount > 0 {
		return
	}
	var rebookings []Amounts
	for _, void := range g.PromptVoids {
		rebookings = append(rebookings, void.getRebooking())
	}
	indexes, found := findVoidSubset(g.Excess, rebookings, Amounts.SelectSales)
	paid := g.Excess.selectPaid()
	for _, index := range indexes {
		paid = paid.Add(rebookings[index].selectPaid())
	}
	// A new sale that equals a refunded void must not remove that refund. Nor may a cancelled sale add one in place of an
	// equal sale that a partial replay lacks.
	if len(indexes) > 0 && (paid.hasNegativeMeasure() || paid != Amounts{} && !r.isCleared(g)) {
		found = false
	}
	if !found && g.isProven() {
		indexes, found = findVoidSubset(g.Excess, rebookings, Amounts.selectPaid)
	}
	if !found && g.isProven() {
		indexes, found = g.findRebookingsBesideRefunds(rebookings)
	}
	for index, void := range g.PromptVoids {
		if isRebooked := slices.Contains(indexes, index); found && isRebooked != void.IsRebooked {
			g.setRebooked(index, isRebooked)
			r.hasChanged = true
		}
	}
}

// findRebookingsBesideRefunds selects the rebookings with which the adopted refunds paid are a part of the log's. An
// index past those is a new refund. Among many terms some subset matches by chance, so it searches only if the log's
// refunds alone certainly do not explain the adopted ones, or if an adopted amount would fall.
func (g *group) findRebookingsBesideRefunds(rebookings []Amounts) (indexes []int, found bool) {
	removals := g.listRefundRemovals()
	if len(removals) == 0 {
		return nil, false
	}
	wouldFall := g.Excess.SelectSales().hasNegativeMeasure() || g.Excess.selectPaid().hasNegativeMeasure()
	if _, found, isExhaustive := findPaidSubset(g.Excess, removals); found || !isExhaustive && !wouldFall {
		return nil, found
	}
	indexes, found, _ = findPaidSubset(g.Excess, slices.Concat(rebookings, removals))
	return indexes, found
}

// findVoidSubset is findZeroSubset for voids alone, of which it finds larger subsets. It tries them by descending
// cents, leaves out each branch whose cents or footfall cannot reach zero, and looks up the last term by its amounts.
func findVoidSubset(start Amounts, terms []Amounts, selectMeasures func(Amounts) Amounts) (indexes []int, found bool) {
	indexes, found = findZeroSubset(start, terms, selectMeasures)
	if found || len(terms) <= maxExhaustiveTermCount {
		return indexes, found
	}
	getCents := func(a Amounts) int64 { return selectMeasures(a).Sales.Cents + selectMeasures(a).Paid.Cents }
	order := make([]int, len(terms))
	for index := range order {
		order[index] = index
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(getCents(terms[b]), getCents(terms[a])) })
	sorted, prefixCents, lastPositions := make([]Amounts, len(terms)), make([]int64, len(terms)+1), map[Amounts]int{}
	for position, index := range order {
		sorted[position], prefixCents[position+1] = terms[index], prefixCents[position]+getCents(terms[index])
		lastPositions[selectMeasures(Amounts{}.Subtract(terms[index]))] = position
	}
	var last int
	positions, found := searchSubsets(start, sorted, func(sum Amounts, next, missingCount int) bool {
		if missingCount == 0 {
			last = lastPositions[selectMeasures(sum)] // A missing key gives 0, which precedes next.
			return last >= next
		}
		count, cents, footfall := missingCount+1, -getCents(sum), selectMeasures(sum).Footfall
		return next+count <= len(terms) && max(footfall, -footfall) <= int64(count) &&
			cents <= prefixCents[next+count]-prefixCents[next] &&
			cents >= prefixCents[len(terms)]-prefixCents[len(terms)-count]
	})
	if !found {
		return nil, false
	}
	indexes = nil
	for _, position := range append(positions, last) {
		indexes = append(indexes, order[position])
	}
	return indexes, true
}

// findZeroSubset returns the indexes of terms that, with start, sum to zero in the measures that selectMeasures keeps.
// It tries none, all, and then ever larger subsets.
func findZeroSubset(start Amounts, terms []Amounts, selectMeasures func(Amounts) Amounts) (indexes []int, found bool) {
	isZero := func(sum Amounts) bool { return selectMeasures(sum) == Amounts{} }
	total := start
	for index, term := range terms {
		indexes, total = append(indexes, index), total.Add(term)
	}
	if isZero(start) {
		return nil, true
	} else if isZero(total) {
		return indexes, true
	}
	return searchSubsets(start, terms, func(sum Amounts, _, missingCount int) bool {
		return missingCount > 0 || isZero(sum)
	})
}

// searchSubsets returns the indexes of a smallest proper subset of terms that mayMatch accepts, as well as each of its
// prefixes, which lack missingCount terms. sum includes start, and next follows the highest index so far.
func searchSubsets(
	start Amounts, terms []Amounts, mayMatch func(sum Amounts, next, missingCount int) bool,
) (indexes []int, found bool) {
	stepCount := 0
	var search func(sum Amounts, first, size int) bool
	search = func(sum Amounts, first, size int) bool {
		if !mayMatch(sum, first, size) {
			return false
		}
		for index := first; size > 0 && index <= len(terms)-size && stepCount < maxSearchStepCount; index++ {
			stepCount++
			if search(sum.Add(terms[index]), index+1, size-1) {
				indexes = append(indexes, index)
				return true
			}
		}
		return size == 0
	}
	for size := 1; size < len(terms) && !found; size++ {
		found = search(start, 0, size)
	}
	return indexes, found
}
