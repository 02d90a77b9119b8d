package operator

import (
	"testing"
	"time"
)

func FuzzParseExpiry(f *testing.F) {
	now := time.Date(2027, 1, 9, 12, 0, 0, 0, time.UTC)
	expectedByText := map[string]string{
		"90d": "2027-04-09T12:00:00Z", "12h": "2027-01-10T00:00:00Z", "2027-01-09": "2027-01-10T00:00:00Z",
		"2027-02-01T09:00:00+01:00": "2027-02-01T08:00:00Z",

		"": "", "0d": "", "-1h": "", "2027-01-08": "", "90": "", "9999-12-31": "", "0001-01-01T00:00:00Z": "",
	}
	for text := range expectedByText {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var encoded []byte
		if expiry, err := ParseExpiry(text, now); err == nil {
			encoded, err = expiry.MarshalText()
			if err != nil || !expiry.After(now) {
				t.Fatalf("expiry %s is past or has no encoding: %v", expiry, err)
			}
		}
		if expected, found := expectedByText[text]; found && string(encoded) != expected {
			t.Errorf("ParseExpiry(%q) = %q, expected %q", text, encoded, expected)
		}
	})
}
