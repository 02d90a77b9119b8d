package scan

import "github.com/storesum/storesum/client/model"

// intervals holds an interval for each row of a block, as three columns of equal length.
type intervals struct{ values, lows, highs []int64 }

// newExactIntervals returns read-only intervals whose bounds are their values.
func newExactIntervals(values []int64) intervals { return intervals{values, values, values} }

func (c intervals) getRow(index int) interval {
	return interval{c.values[index], c.lows[index], c.highs[index]}
}

func (c intervals) setRow(index int, a interval) {
	c.values[index], c.lows[index], c.highs[index] = a.value, a.low, a.high
}

func (c intervals) getBound(b bound) []int64 {
	return [...][]int64{boundNone: c.values, boundLow: c.lows, boundHigh: c.highs}[b]
}

func (c intervals) fill(a interval) {
	for index := range c.values {
		c.setRow(index, a)
	}
}

func (c intervals) setExact(values []int64) {
	copy(c.values, values)
	copy(c.lows, values)
	copy(c.highs, values)
}

// setSums sets each row to newInterval.
func (c intervals) setSums(values, hidden []int64) {
	lows, highs, hidden := c.lows[:len(values)], c.highs[:len(values)], hidden[:len(values)]
	copy(c.values, values)
	for index, value := range values {
		lows[index], highs[index] = value+min(0, hidden[index]), value+max(0, hidden[index])
	}
}

// setDifferences sets c, which must be neither a nor b, to a - b.
func (c intervals) setDifferences(a, b intervals) {
	subtractColumns(c.values, a.values, b.values)
	subtractColumns(c.lows, a.lows, b.highs)
	subtractColumns(c.highs, a.highs, b.lows)
}

func subtractColumns(results, a, b []int64) {
	a, b = a[:len(results)], b[:len(results)]
	for index := range results {
		results[index] = subtractValues(a[index], b[index])
	}
}

func (c intervals) subtractConstant(subtrahend int64) {
	for _, column := range [...][]int64{c.values, c.lows, c.highs} {
		for index, value := range column {
			if value != model.Null {
				column[index] = value - subtrahend
			}
		}
	}
}

// setQuotients sets c, which may be a or b, to scale*a/b.
func (c intervals) setQuotients(a, b intervals, scale int64) {
	for index := range c.values {
		c.setRow(index, a.getRow(index).divide(b.getRow(index), scale))
	}
}
