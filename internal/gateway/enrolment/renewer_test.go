package enrolment

import (
	"maps"
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/chain"
)

func TestRenewalAsksNoIssuerThatMayBeRevoked(t *testing.T) {
	for _, test := range []struct {
		aggregators []chain.Aggregator
		refusedID   string
		expected    []string
	}{
		{[]chain.Aggregator{{ID: "a"}, {ID: "b"}, {ID: "c", Leaving: true}}, "", []string{"a", "b"}},
		{[]chain.Aggregator{{ID: "a"}, {ID: "b"}, {ID: "c", Leaving: true}}, "a", []string{"b"}},
		{[]chain.Aggregator{{ID: "a"}}, "a", []string{"a"}}, // It may have a new issuer.
	} {
		renewer := NewRenewer(nil, &chain.Catalog{Aggregators: test.aggregators}, nil, nil)
		actual := slices.Sorted(maps.Keys(renewer.listIssuerAddresses(test.refusedID)))
		if !slices.Equal(actual, test.expected) {
			t.Errorf("the issuers after a refusal of %q are %v, expected %v", test.refusedID, actual, test.expected)
		}
	}
}
