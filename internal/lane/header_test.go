package lane

import (
	"net/url"
	"reflect"
	"strings"
	"testing"
)

const (
	validQuery = "lane=a&outbox=x&first=0"
	validClaim = "&since=2027-01-04T00:00:00Z&through=2027-01-05T01:00:00.5%2B01:00"
)

func TestParseHeaderNamesTheParameterAtFault(t *testing.T) {
	for text, name := range map[string]string{
		"lane=":                                    "lane",
		"outbox=x":                                 "lane",
		"lane=a&first=0":                           "outbox",
		"lane=a&outbox=x":                          "first",
		"lane=a&outbox=x&first=-1":                 "first",
		validQuery + "&previous_outbox=a/b":        "previous_outbox",
		validQuery + "&restart=yes":                "restart",
		validQuery + "&copies=3":                   "copies",
		validQuery + "&since=2027-01-04T00:00:00Z": "through",
		validQuery + validClaim + "&except=5":      "except",
		validQuery + "&since=2027-01-04T00:00:00Z&through=2027-01-03T00:00:00Z": "through",
	} {
		query, _ := url.ParseQuery(text)
		if _, err := ParseHeader(query); err == nil || !strings.HasPrefix(err.Error(), name+" ") {
			t.Errorf("ParseHeader(%q) fails with %v, expected an error about %s", text, err, name)
		}
	}
}

func FuzzHeaderRoundTrip(f *testing.F) {
	f.Add("lane=a")
	f.Add(validQuery + validClaim + "&restart=true&copies=1&previous_outbox=w&except=1-2,5-9")
	f.Add(validQuery + validClaim + "&protocol=2&secret=s&sign_off=true&losses=1-2&pending=3-4&doubts=d" +
		"&confirmed=1800000000_2_30_~-5_1_30_till_2")
	f.Fuzz(func(t *testing.T, text string) {
		query, _ := url.ParseQuery(text)
		header, err := ParseHeader(query)
		if err != nil {
			return
		}
		if parsed, err := ParseHeader(header.Encode()); err != nil || !reflect.DeepEqual(parsed, header) {
			t.Errorf("%+v is parsed as %+v, %v", header, parsed, err)
		}
	})
}
