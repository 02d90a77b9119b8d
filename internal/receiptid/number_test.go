package receiptid

import "testing"

func TestNormalizeNumber(t *testing.T) {
	for _, spelling := range []string{"1001", "001001", "1001.0", "1001,00", "1,001", "'1001", `="01001"`,
		"1.001e+03"} {
		if actual := NormalizeNumber(spelling); actual != "1001" {
			t.Errorf("normalizeNumber(%q) = %q, expected 1001", spelling, actual)
		}
	}
	for _, id := range []string{"", "0", "1.001", "1001.5", "A001", "1.5e+00", "12e5"} {
		if actual := NormalizeNumber(id); actual != id {
			t.Errorf("normalizeNumber(%q) = %q, expected no change", id, actual)
		}
	}
}
