package encoding

import (
	"encoding/binary"
	"math"
)

const (
	// nullInteger is the value that AppendIntegers writes as null.
	nullInteger = math.MinInt64
	// maxPredictor keeps a difference between two small values exact in a float64, which is all that a browser has.
	maxPredictor = 1 << 50

	// A difference of 0 is an escape. One of these follows it, or escapeZero plus the length of a run.
	escapeNull = 0
	escapeZero = 1
)

// getOrigin returns the value from which the difference to predictor is measured.
func getOrigin(predictor int64) int64 {
	if uint64(predictor+maxPredictor) > 2*maxPredictor {
		return 0
	}
	return predictor
}

// AppendIntegers appends values as differences from their predictors, without their count. A value's predictor is the
// same element of base or, if base is nil, the value before it. docs/internals/formats/batch.md has the format.
func AppendIntegers[T int64 | uint64](output []byte, values, base []T) []byte {
	var runLength uint64
	var predictor T
	for index, value := range values {
		if base != nil {
			predictor = base[index]
		}
		if value == predictor {
			runLength++
			continue
		}
		if runLength > 0 {
			output, runLength = binary.AppendUvarint(append(output, 0), escapeZero+runLength), 0
		}
		switch difference := int64(value) - getOrigin(int64(predictor)); {
		case int64(value) == nullInteger:
			output = append(output, 0, escapeNull)
		case difference == 0:
			output = append(output, 0, escapeZero)
		default:
			output = binary.AppendVarint(output, difference)
		}
		predictor = value
	}
	if runLength > 0 {
		output = binary.AppendUvarint(append(output, 0), escapeZero+runLength)
	}
	return output
}

// ReadIntegers fills values from the output of AppendIntegers with the same base.
func (d *Decoder) ReadIntegers(values, base []int64) {
	var predictor int64
	runLength := 0
	for index := range values {
		if base != nil {
			predictor = base[index]
		}
		if runLength > 0 {
			runLength--
		} else if difference := d.ReadVarint(); difference != 0 {
			predictor = getOrigin(predictor) + difference
		} else if escape := d.ReadCount(escapeZero + len(values) - index); escape > escapeZero {
			runLength = escape - escapeZero - 1
		} else {
			predictor = [...]int64{escapeNull: nullInteger, escapeZero: 0}[escape]
		}
		values[index] = predictor
	}
}
