package storetest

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

// Amount is a sum of sales or of refunds.
type Amount struct{ Cents, Units, Footfall int64 }

func SumLines(lines ...pos.Item) (sum Amount) {
	for _, line := range lines {
		sum = sum.add(Amount{Cents: line.AmountCents, Units: line.Units})
	}
	return sum
}

func (a Amount) add(other Amount) Amount {
	return Amount{a.Cents + other.Cents, a.Units + other.Units, a.Footfall + other.Footfall}
}

func (a Amount) Subtract(other Amount) Amount {
	return Amount{a.Cents - other.Cents, a.Units - other.Units, a.Footfall - other.Footfall}
}

// SplitUnits returns the signed fields of a.units.
func (a Amount) SplitUnits() (permanentCount, voidableCount, checksum int64) {
	splitField := func(value, unit int64) (field, rest int64) {
		rounded := (value + unit/2) &^ (unit - 1)
		return rounded / unit, value - rounded
	}
	permanentCount, rest := splitField(a.Units, permanentUnit)
	voidableCount, checksum = splitField(rest, voidableUnit)
	return permanentCount, voidableCount, checksum
}

// listFields returns the fields that are negative in no line.
func (a Amount) listFields() [4]int64 {
	permanentCount, voidableCount, checksum := a.SplitUnits()
	return [...]int64{permanentCount, voidableCount, checksum, a.Footfall}
}

// exceeds reports whether a cannot be a sum of distinct lines of total.
func (a Amount) exceeds(total Amount) bool {
	excess := a.Subtract(total).listFields()
	return slices.Max(excess[:]) > 0
}

// maxSubsetTermCount bounds the exhaustive search of mayBeSubsetSum.
const maxSubsetTermCount = 10

// mayBeSubsetSum reports whether a is the sum of some of terms. With over maxSubsetTermCount terms, it only compares
// each field of the units with the lowest and the highest such sum.
func (a Amount) mayBeSubsetSum(terms []Amount) bool {
	if a == (Amount{}) || len(terms) == 0 {
		return a == Amount{}
	}
	if len(terms) <= maxSubsetTermCount {
		return a.Subtract(terms[0]).mayBeSubsetSum(terms[1:]) || a.mayBeSubsetSum(terms[1:])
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

func (a Amount) String() string {
	permanentCount, voidableCount, checksum := a.SplitUnits()
	return fmt.Sprintf("{cents %d, units %d/%d/%d, footfall %d}",
		a.Cents, permanentCount, voidableCount, checksum, a.Footfall)
}
