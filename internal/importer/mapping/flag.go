package mapping

import (
	"slices"
	"strings"

	"github.com/storesum/storesum/internal/receiptid"
)

var flagValues = map[string]bool{
	"": false, "0": false, "n": false, "no": false, "f": false, "false": false,
	"1": true, "y": true, "yes": true, "t": true, "true": true, "x": true, "v": true, "void": true, "voided": true,
}

func ParseFlagValue(text string) (isSet, isKnown bool) {
	if text == "" {
		return false, true
	}
	isSet, isKnown = flagValues[receiptid.NormalizeNumber(strings.ToLower(text))]
	return isSet, isKnown
}

// unitNames holds the usual units of a count, and those of a measure, whose quantity is one item.
var unitNames = map[bool][]string{
	false: strings.Fields("ea each pc pcs pce piece pieces unit units un u item items ct count pk pack box " +
		"st stk stück stuk stuks kpl pz pza ud uds szt ks db шт 個 个"),
	true: strings.Fields("lb lbs pound pounds oz kg kgs kilo g gr gram grams l ltr liter litre ml cl gal m cm ft yd " +
		"кг г л"),
}

// ParseUnit reports whether text is the unit of a measure, and whether it is a known unit.
func ParseUnit(text string) (isMeasure, isKnown bool) {
	if text == "" {
		return false, false
	}
	name := strings.TrimSuffix(strings.ToLower(text), ".")
	isMeasure = slices.Contains(unitNames[true], name)
	return isMeasure, isMeasure || slices.Contains(unitNames[false], name)
}

// FindFlag returns the value that Flags gives the till's value.
func (m *Mapping) FindFlag(value string) (isSet, isKnown bool) {
	if len(m.Flags) == 0 {
		return false, false
	}
	isSet, isKnown = m.Flags[NormalizeName(value)]
	return isSet, isKnown
}
