package cell

// GetNegativeLimit returns the largest total of negative parts, such as coupons, that a folded sum can hide without a
// caveat. Any set of its categories then lies between -limit and sum+limit.
//
// The limit follows from the released sum alone, so it discloses nothing. Over sums that are not negative, the limit of
// their total covers the total of their limits, so a query needs no further measure. Gateways and aggregators must
// agree on it: it is a part of the sync protocol. journal/decisions/negative-limit.md has the choice of the factor.
func GetNegativeLimit(sum int64) int64 { return max(sum, 0) / 2 }
