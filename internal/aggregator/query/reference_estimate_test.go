package query

import "math"

// estimate holds a value, its lower bound and its upper bound. NaN is null. All sums of the
// generated histories are exact in a float64.
type estimate [3]float64

var unknown = estimate{math.NaN(), math.NaN(), math.NaN()}

func (a estimate) subtract(b estimate) estimate {
	return estimate{a[0] - b[0], a[1] - b[2], a[2] - b[1]}
}

func (a estimate) divide(b estimate, scale float64) estimate {
	result := unknown
	if b[0] > 0 {
		result[0] = math.Round(a[0] * scale / b[0])
	}
	for bound := 1; bound <= 2 && (b[1] >= 0 || b[1] < 0 && a[1] > 0); bound++ {
		divisor := b[3-bound]
		if a[bound] < 0 {
			divisor = b[bound]
		}
		if divisor > 0 {
			result[bound] = math.Round(a[bound] * scale / divisor)
		}
	}
	return result
}

// subtractExcluded removes from row.hidden the folded sales that the breakdowns show to be outside its category.
func (r *reference) subtractExcluded(row *referenceRow) {
	sums := row.hidden
	for _, side := range r.sides {
		excluded := row.own[[2]string{side, "excluded"}]
		if excluded == 0 || !r.isOneCategory(row) || !r.needsHidden() {
			continue
		}
		sums[[2]string{side, "sales_cents"}] -= excluded
		sums[[2]string{side, "folded_sales_cents"}] -= excluded
		if sums[[2]string{side, "sales_cents"}] == 0 {
			sums[[2]string{side, "units"}] = 0
		}
	}
}

func (a estimate) isUnknown() bool { return math.IsNaN(a[0]) && math.IsNaN(a[1]) }
