package scan

import (
	"math"

	"github.com/storesum/storesum/client/model"
)

// interval holds, by bound, a value computed from the cells inside a row, and the least and the greatest value that the
// row could have if no cell were folded. Each is model.Null if it is unknown.
type interval [3]int64

var nullInterval = interval{model.Null, model.Null, model.Null}

// basisPoints is the value of a ratio of 1 in the columns that end in _bp.
const basisPoints = 10_000

// newInterval returns the interval of a sum to which any part of hidden may belong.
func newInterval(value, hidden int64) interval {
	return interval{value, value + min(0, hidden), value + max(0, hidden)}
}

func (a interval) isExact() bool { return a[boundLow] == a[boundNone] && a[boundHigh] == a[boundNone] }

func subtractValues(a, b int64) int64 {
	if a == model.Null || b == model.Null {
		return model.Null
	}
	return a - b
}

func (a interval) subtract(b interval) interval {
	return interval{
		subtractValues(a[boundNone], b[boundNone]),
		subtractValues(a[boundLow], b[boundHigh]),
		subtractValues(a[boundHigh], b[boundLow]),
	}
}

// divideValues returns scale*a/b, rounded to the nearest integer. It is null unless b is positive and the result fits.
func divideValues(a, b, scale int64) int64 {
	if a == model.Null || b <= 0 {
		return model.Null
	}
	quotient := math.Round(float64(a) * float64(scale) / float64(b))
	if math.Abs(quotient) >= 1<<61 {
		return model.Null
	}
	return int64(quotient)
}

// divide returns scale*a/b. A quotient has no bounds if b may be negative.
func (a interval) divide(b interval, scale int64) interval {
	quotient := interval{divideValues(a[boundNone], b[boundNone], scale), model.Null, model.Null}
	if b[boundLow] < 0 {
		return quotient
	}
	if a.isExact() && b.isExact() {
		return interval{quotient[boundNone], quotient[boundNone], quotient[boundNone]}
	}
	lowDivisor, highDivisor := b[boundHigh], b[boundLow]
	if a[boundLow] < 0 {
		lowDivisor = b[boundLow]
	}
	if a[boundHigh] < 0 {
		highDivisor = b[boundHigh]
	}
	quotient[boundLow] = divideValues(a[boundLow], lowDivisor, scale)
	quotient[boundHigh] = divideValues(a[boundHigh], highDivisor, scale)
	return quotient
}
