package receipt

import (
	"slices"
	"testing"
)

func FuzzEstimateJSONLinks(f *testing.F) {
	f.Add(`,"original_id":"1"}`)
	f.Add(`{"id":"2","type":"sale"}`)
	f.Fuzz(func(t *testing.T, suffix string) {
		links := estimateJSONLinks([]byte(`{"id":"1","type":"void"` + suffix))
		if !slices.ContainsFunc(links, func(link TillLine) bool { return link.OriginalID != "" || link.HasUnreadableLink }) {
			t.Errorf("a void that ends with %q has the links %v, expected an original or an unreadable one", suffix, links)
		}
	})
}
