package scan

import (
	"math"

	"github.com/storesum/storesum/client/model"
)

// interval holds a value computed from the cells inside a row, and the least and the greatest value that the row could
// have if no cell were folded. Each is model.Null if it is unknown. The compiler would keep no array in registers.
type interval struct{ value, low, high int64 }

var nullInterval = interval{model.Null, model.Null, model.Null}

// basisPoints is the value of a ratio of 1 in the columns that end in _bp.
const basisPoints = 10_000

// newInterval returns the interval of a sum to which any part of hidden may belong.
func newInterval(value, hidden int64) interval {
	return interval{value, value + min(0, hidden), value + max(0, hidden)}
}

func (a interval) getBound(b bound) int64 {
	switch b {
	case boundLow:
		return a.low
	case boundHigh:
		return a.high
	}
	return a.value
}

func subtractValues(a, b int64) int64 {
	if a == model.Null || b == model.Null {
		return model.Null
	}
	return a - b
}

// divideValues returns scale*a/b, rounded to the nearest integer. It is null unless b is positive and the result fits.
func divideValues(a, b, scale int64) int64 {
	// Adding the greatest float64 below 0.5 and truncating equals math.Round, without its branches.
	const belowHalf = 0.5 - 0x1p-54
	quotient := float64(a) * float64(scale) / float64(b)
	if a == model.Null || b <= 0 || math.Abs(quotient) >= 1<<61 {
		return model.Null
	}
	return int64(quotient + math.Copysign(belowHalf, quotient))
}

// divide returns scale*a/b. A quotient exists only for a positive b. If b may be negative, only a positive a gives
// it a bound, the lower one: that is a rise whatever the sign of b.
func (a interval) divide(b interval, scale int64) interval {
	value := divideValues(a.value, b.value, scale)
	if b.low == model.Null || b.low < 0 && a.low <= 0 {
		return interval{value, model.Null, model.Null}
	}
	if a.low == a.value && a.high == a.value && b.low == b.value && b.high == b.value {
		return interval{value, value, value}
	}
	lowDivisor, highDivisor := b.high, b.low
	if a.low < 0 {
		lowDivisor = b.low
	}
	if a.high < 0 {
		highDivisor = b.high
	}
	return interval{value, divideValues(a.low, lowDivisor, scale), divideValues(a.high, highDivisor, scale)}
}
