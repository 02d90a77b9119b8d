package recovery

import (
	"fmt"
	"slices"

	"github.com/storesum/storesum/internal/gateway/pos"
)

// The units of a line are three bit fields, so that a sum of units shows what it contains. No folding decision depends
// on units.
const (
	// permanentUnit counts the lines of identified shoppers in sales that are never voided. It is the highest field, so
	// a correction whose units are not negative does not lower it. Nor does one from a whole log.
	permanentUnit = 1 << 36
	// voidableUnit counts the other lines of identified shoppers.
	voidableUnit = 1 << 24
	// maxChecksum bounds the lowest field, which is random and positive in each line, so that errors do not cancel.
	maxChecksum = 4000
)

// amount is a sum of sales or of refunds.
type amount struct{ cents, units, footfall int64 }

func sumLines(lines ...pos.Item) (sum amount) {
	for _, line := range lines {
		sum = sum.add(amount{cents: line.AmountCents, units: line.Units})
	}
	return sum
}

func (a amount) add(other amount) amount {
	return amount{a.cents + other.cents, a.units + other.units, a.footfall + other.footfall}
}

func (a amount) subtract(other amount) amount {
	return amount{a.cents - other.cents, a.units - other.units, a.footfall - other.footfall}
}

// splitUnits returns the signed fields of a.units.
func (a amount) splitUnits() (permanentCount, voidableCount, checksum int64) {
	splitField := func(value, unit int64) (field, rest int64) {
		rounded := (value + unit/2) &^ (unit - 1)
		return rounded / unit, value - rounded
	}
	permanentCount, rest := splitField(a.units, permanentUnit)
	voidableCount, checksum = splitField(rest, voidableUnit)
	return permanentCount, voidableCount, checksum
}

// listFields returns the fields that are negative in no line.
func (a amount) listFields() [4]int64 {
	permanentCount, voidableCount, checksum := a.splitUnits()
	return [...]int64{permanentCount, voidableCount, checksum, a.footfall}
}

// exceeds reports whether a cannot be a sum of distinct lines of total.
func (a amount) exceeds(total amount) bool {
	excess := a.subtract(total).listFields()
	return slices.Max(excess[:]) > 0
}

// maxSubsetTermCount bounds the exhaustive search of mayBeSubsetSum.
const maxSubsetTermCount = 10

// mayBeSubsetSum reports whether a is the sum of some of terms. With over maxSubsetTermCount terms, it only compares
// each field of the units with the lowest and the highest such sum.
func (a amount) mayBeSubsetSum(terms []amount) bool {
	if a == (amount{}) || len(terms) == 0 {
		return a == amount{}
	}
	if len(terms) <= maxSubsetTermCount {
		return a.subtract(terms[0]).mayBeSubsetSum(terms[1:]) || a.mayBeSubsetSum(terms[1:])
	}
	for index, field := range a.listFields() {
		var lowest, highest int64
		for _, term := range terms {
			lowest, highest = lowest+min(term.listFields()[index], 0), highest+max(term.listFields()[index], 0)
		}
		if field < lowest || field > highest {
			return false
		}
	}
	return true
}

func (a amount) String() string {
	permanentCount, voidableCount, checksum := a.splitUnits()
	return fmt.Sprintf("{cents %d, units %d/%d/%d, footfall %d}",
		a.cents, permanentCount, voidableCount, checksum, a.footfall)
}
