package pos

import (
	"testing"
	"time"
)

func TestLenientTimeOfAMalformedLine(t *testing.T) {
	for text, expected := range map[string]string{
		`{"time":"2027-01-04T15:00:00"}`:                             "2027-01-04T15:00:00Z",
		`{"time": "2027/01/04 9:05"}`:                                "2027-01-04T09:05:00Z",
		`{"time":"20270104"}`:                                        "2027-01-04T12:00:00Z",
		"{\"name\":\"\xe9\",\"time\":\"2027-01-04T23:00:00-06:00\"}": "2027-01-04T23:00:00-06:00",
		`{"time":"04/01/2027"}`:                                      "0001-01-01T00:00:00Z",
		`{"time":"2027-02-31"}`:                                      "0001-01-01T00:00:00Z",
	} {
		lines, err := ParseBatch([]byte(text))
		if err != nil || lines[0].LenientTime.Time.Format(time.RFC3339) != expected {
			t.Errorf("%q has the lenient time %v, %v; expected %s", text, lines[0].LenientTime, err, expected)
		}
	}
}

func FuzzFindLenientTime(f *testing.F) {
	f.Add([]byte(`{"time":"2027-01-04T15:00:00"`))
	f.Fuzz(func(t *testing.T, line []byte) {
		if found := findLenientTime(line).Time; !found.IsZero() && (found.Year() < minYear || found.Year() > maxYear) {
			t.Errorf("%q has the lenient time %v", line, found)
		}
	})
}
