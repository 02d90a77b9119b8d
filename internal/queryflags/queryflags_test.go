package queryflags

import (
	"fmt"
	"net/url"
	"testing"
)

func TestListKeepsEveryLine(t *testing.T) {
	query, err := ParseParameters(url.Values{
		"store": {"S1\r\nS2,\"S,3\"\n\nS4\n", "S5"}, "attribute": {"format=a\nb"}, "hour_of_day": {"08", "9,10"},
		"region": {""},
	})
	if err != nil {
		t.Fatal(err)
	}
	filter := query.Filter
	actual := fmt.Sprintf("%q %q %v %t", filter.Store, filter.Attribute["format"], filter.HourOfDay, filter.Region != nil)
	if expected := `["S1" "S2" "S,3" "S4" "S5"] ["a" "b"] [8 9 10] true`; actual != expected {
		t.Errorf("got %s, expected %s", actual, expected)
	}
}

func TestNumbersAreDecimal(t *testing.T) {
	query, err := ParseParameters(url.Values{
		"compare_days": {"010"}, "also_compare_days": {"010"}, "limit": {"010"}, "offset": {"010"},
	})
	if err != nil {
		t.Fatal(err)
	}
	actual := [4]int{query.CompareDays, query.AlsoCompareDays, query.Limit, query.Offset}
	if actual != [4]int{10, 10, 10, 10} {
		t.Errorf("got %v, expected 10 for each", actual)
	}
}
