package mapping

import (
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

func TestParseTimestampReadsLocalizedMeridiems(t *testing.T) {
	for expected, texts := range map[string]string{
		"14:05:00": "2:05 p. m.|2:05\u00a0p.\u00a0m.|2:05 P.M.|2:05:00 p.m|2:05pm|2:05 nachm.|2:05 μ.μ.|2:05 μμ|2:05 م|" +
			"下午2:05|午後 2:05|오후 2:05:00|ÖS 2:05|PM 2:05",
		"00:05:00": "12:05 a. m.|12:05 vorm.|12:05 π.μ.|12:05 ص|上午 12:05|午前0:05|오전 12:05|12:05 öö",
	} {
		for text := range strings.SplitSeq(texts, "|") {
			parsed, err := ParseTimestamp("3/2/2025 "+text, func(date string) (cell.Day, error) {
				return ParseDate(date, orderDayFirst)
			})
			if actual := parsed.Written.Format(time.DateTime); actual != "2025-02-03 "+expected {
				t.Errorf("%q gives %s, %v; expected %s", text, actual, err, expected)
			}
		}
	}
}

func TestParseTimestampReadsOtherSeparatorsOfATimeOfDay(t *testing.T) {
	for expected, texts := range map[string]string{
		"09:00:01": "2025-02-03 09.00.01|3.2.2025 9.00.01|03.02.25 09.00.01|2025-02-03T09.00.01Z|3.2.2025 klo 9.00.01|" +
			"2025-02-03-09.00.01.000000|2025-02-03 09.00.01+01:00|3.2.2025. 9.00.01",
		"21:05:00": "3.2.2025 21.05|3/2/2025 21h05|3 Feb 2025, 9.05 PM",
	} {
		for text := range strings.SplitSeq(texts, "|") {
			parsed, err := ParseTimestamp(text, func(date string) (cell.Day, error) { return ParseDate(date, orderDayFirst) })
			if actual := parsed.Written.Format(time.DateTime); actual != "2025-02-03 "+expected {
				t.Errorf("%q gives %s, %v; expected %s", text, actual, err, expected)
			}
		}
	}
	for _, text := range []string{"03.02.25", "3.2.2025", "2025.02.03", "2025-02-03 9.5", "2025-02-03 0.3784"} {
		if actual := NormalizeTimeOfDay(text); actual != text {
			t.Errorf("%q becomes %q, expected no time of day", text, actual)
		}
	}
}

func FuzzNormalizeTimeOfDay(f *testing.F) {
	f.Add("3.2.2025 klo 9.00.01")
	f.Add("2025-02-03T09h05+01:00")
	f.Fuzz(func(t *testing.T, text string) {
		getDigits := func(text string) string { return strings.Join(strings.FieldsFunc(text, isNotDigit), "") }
		if normalized := NormalizeTimeOfDay(text); getDigits(normalized) != getDigits(text) {
			t.Errorf("%q becomes %q, with other digits", text, normalized)
		}
	})
}
