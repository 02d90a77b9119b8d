package pos

import (
	"strings"
	"testing"
)

func TestNormalizeShopper(t *testing.T) {
	const inexact = "inexact"
	for expected, spellings := range map[string]string{
		"700":              `700|700.0|700,00|0700|+700| 700 |'0700|="00700"|7E+02|7.00e2|700.`,
		"1234567":          "1,234,567|1.234.567|1 234 567|1'234'567|12,34,567|1,234,567.00|1.234567E+06|1234567.000",
		"4006381333931":    "4006381333931.0|4.006381333931E+12",
		"4000123412341234": "4000123412341234|04000123412341234",
		"-700":             `-700|-700.0|-0700|="-700"|-7E+02`,
		"-7f":              "-7f",
		"12.5":             "12.50|012.5",
		"L-0700":           "L-0700| L-0700",
		"7f3a":             "7f3a",
		inexact:            "4.00638E+12|-4.00638E+12|4000123412341230|4000123412341234.0|700.000|NaN|NULL|#N/A| ",
	} {
		for spelling := range strings.SplitSeq(spellings, "|") {
			actual, isExact := NormalizeShopper(spelling)
			if !isExact {
				actual = inexact
			}
			if actual != expected {
				t.Errorf("%q is %s, expected %s", spelling, actual, expected)
			}
		}
	}
}
