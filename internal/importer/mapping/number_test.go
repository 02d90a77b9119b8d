package mapping

import (
	"math"
	"strconv"
	"strings"
	"testing"
)

func FuzzExpandExponent(f *testing.F) {
	f.Add("1.0E+00")
	f.Add("-1,2345e+002")
	f.Fuzz(func(t *testing.T, text string) {
		expanded, _ := ExpandExponent(text, 0)
		if expanded == "" {
			return
		}
		expected, _ := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64)
		actual, err := strconv.ParseFloat(expanded, 64)
		if err != nil || math.Abs(actual-expected) > 1e-15*max(1, math.Abs(expected)) {
			t.Errorf("%q becomes %q, expected %g", text, expanded, expected)
		}
	})
}
