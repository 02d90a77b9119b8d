package csvfile

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/storesum/storesum/internal/importer/mapping"
)

// separatorProof is what some columns of a file show of their decimal separator.
type separatorProof struct {
	// first is the separator that the first field with one reading has, or "".
	first string
	// line is the first that proves it, or 0 if none does or another contradicts it.
	line           int
	isContradicted bool
}

// separatorEvidence scans a file at most once for each group of columns. A program can write its quantities as numbers
// beside amounts as text, so neither group proves a rare reading of the other.
type separatorEvidence struct {
	// getFirst returns the separator of the mapping, else of the first amount that shows one, else of a quantity.
	getFirst                         func() string
	getAmountProof, getQuantityProof func() separatorProof
}

var (
	quantityColumns = []mapping.Column{mapping.ColumnQuantity}
	amountColumns   = slices.DeleteFunc(slices.Clone(mapping.NumberColumns),
		func(c mapping.Column) bool { return c == mapping.ColumnQuantity })
)

func (r *csvReader) newSeparatorEvidence() separatorEvidence {
	return separatorEvidence{
		getFirst:         sync.OnceValue(r.findFirstSeparator),
		getAmountProof:   sync.OnceValue(func() separatorProof { return r.findSeparatorProof(amountColumns) }),
		getQuantityProof: sync.OnceValue(func() separatorProof { return r.findSeparatorProof(quantityColumns) }),
	}
}

func (e separatorEvidence) listProofLines() []int {
	return slices.DeleteFunc([]int{e.getAmountProof().line, e.getQuantityProof().line},
		func(line int) bool { return line == 0 })
}

func (r *csvReader) findFirstSeparator() string {
	separator := r.Mapping.DecimalSeparator
	for _, columns := range [][]mapping.Column{amountColumns, quantityColumns} {
		if separator == "" {
			r.scanFields(columns, func(field string) bool {
				separator = mapping.InferSeparator(field)
				return separator == ""
			})
		}
	}
	return separator
}

// findSeparatorProof takes no proof from a number such as 1.0, which a data frame writes for an integer.
func (r *csvReader) findSeparatorProof(columns []mapping.Column) (proof separatorProof) {
	r.scanFields(columns, func(field string) bool {
		if !strings.ContainsAny(field, ".,") {
			return true
		}
		shown := mapping.InferSeparator(field)
		proof.first = cmp.Or(proof.first, shown)
		if shown != "" && strings.TrimLeft(field, "-0123456789") != shown+"0" {
			proof.line, proof.isContradicted = cmp.Or(proof.line, r.scannedLine), shown != proof.first
		}
		return !proof.isContradicted
	})
	if proof.isContradicted {
		proof.line = 0
	}
	return proof
}

// selectSeparator returns the decimal separator for a field, and refuses one that has two readings.
func (r *csvReader) selectSeparator(c mapping.Column) (string, error) {
	text := r.fields[c]
	switch {
	case strings.IndexByte(text, '.') < 0 && strings.IndexByte(text, ',') < 0:
		return ".", nil
	case c == mapping.ColumnQuantity:
		return r.selectQuantitySeparator(text)
	case r.Mapping.DecimalSeparator != "" || !mapping.IsAmbiguousNumber(text):
		return cmp.Or(r.separators.getFirst(), "."), nil
	case r.getAmountDecimals() == 3 && r.isDecimalPoint(text):
		return ".", nil
	}
	separator, proof := r.separators.getFirst(), r.separators.getAmountProof()
	if proof.line != 0 || separator != "" && !proof.isContradicted && !strings.Contains(text, separator) {
		return separator, nil
	}
	return "", newSeparatorError(text, "decimal_separator")
}

// selectQuantitySeparator reads thousands only on evidence from the quantities: 1.000 is far more often one item.
func (r *csvReader) selectQuantitySeparator(text string) (string, error) {
	if r.Mapping.QuantitySeparator != "" {
		return r.Mapping.QuantitySeparator, nil
	}
	if !mapping.IsAmbiguousNumber(text) {
		return cmp.Or(mapping.InferSeparator(text), "."), nil
	}
	proof := r.separators.getQuantityProof()
	if proof.line != 0 {
		return proof.first, nil
	}
	separator := r.separators.getFirst()
	isAmountsProven := r.Mapping.DecimalSeparator != "" || r.separators.getAmountProof().line != 0
	switch {
	case proof.isContradicted:
	case r.isDecimalPoint(text):
		return ".", nil
	case isAmountsProven && strings.Contains(text, separator):
		return separator, nil
	}
	return "", newSeparatorError(text, "quantity_separator")
}

// isDecimalPoint applies to columns in which three decimals are usual: between commas, a point is then a decimal point.
func (r *csvReader) isDecimalPoint(text string) bool {
	return r.reader.Comma == ',' && strings.Contains(text, ".") && r.separators.getFirst() != ","
}

func newSeparatorError(text, key string) error {
	return fmt.Errorf("%.40q can have a decimal or a thousands separator; set %s in the mapping to the decimal one",
		text, key)
}
