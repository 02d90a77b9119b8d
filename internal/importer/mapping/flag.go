package mapping

import (
	"strings"
)

var flagValues = map[string]bool{
	"": false, "0": false, "n": false, "no": false, "f": false, "false": false,
	"1": true, "y": true, "yes": true, "t": true, "true": true, "x": true, "v": true, "void": true, "voided": true,
}

func ParseFlagValue(text string) (isSet, isKnown bool) {
	if text == "" {
		return false, true
	}
	isSet, isKnown = flagValues[NormalizeNumber(strings.ToLower(text))]
	return isSet, isKnown
}
