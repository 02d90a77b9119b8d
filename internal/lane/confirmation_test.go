package lane

import (
	"net/url"
	"slices"
	"testing"
)

func TestConfirmationsThatFitSurviveAQuery(t *testing.T) {
	header := Header{Lane: "a", Outbox: "x"}
	for index := range int64(8000) {
		confirmation := Confirmation{1_800_000_000 - index/2, 30, []string{"", "till_2"}[index/2%2], false}
		if index/2%5 == 0 {
			confirmation.WindowDays, confirmation.IsEstimate = 0, true
		}
		header.Confirmations = append(header.Confirmations, confirmation)
	}
	count := CountEncodable(header.Confirmations)
	header.Confirmations = header.Confirmations[:count]
	parsed, err := ParseHeader(header.Encode())
	if err != nil || !slices.Equal(parsed.Confirmations, header.Confirmations) {
		t.Fatalf("%d confirmations are parsed as %d, with error %v", count, len(parsed.Confirmations), err)
	}
	if size := len(header.Encode().Encode()); count%2 != 0 || count < 1000 || size > maxConfirmedBytes+200 {
		t.Errorf("%d confirmations take %d bytes; expected whole runs in about %d", count, size, maxConfirmedBytes)
	}
}

func TestMalformedConfirmationsAreRefused(t *testing.T) {
	for _, text := range []string{"", "5_1_30", "5_0_30_", "-5_1_30_", "5_1_30_a/b", "5_65537_30_", "5_1_-1_", "5_1_3_~"} {
		query := url.Values{"lane": {"a"}, "outbox": {"x"}, "first": {"0"}, "confirmed": {text}}
		if header, err := ParseHeader(query); err == nil {
			t.Errorf("confirmed=%s is parsed as %d confirmations", text, len(header.Confirmations))
		}
	}
}
