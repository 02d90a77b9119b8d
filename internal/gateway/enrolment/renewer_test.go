package enrolment

import (
	"context"
	"crypto/tls"
	"testing"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

func TestRenewalAsksASuspectIssuerLast(t *testing.T) {
	catalog := &chain.Catalog{Aggregators: []chain.Aggregator{
		{ID: "refused", SyncAddress: "127.0.0.1:0"}, {ID: "leaving", SyncAddress: "127.0.0.1:0", Leaving: true},
		{ID: "other", SyncAddress: "127.0.0.1:0"},
	}}
	trusted, suspect := NewRenewer(nil, catalog, nil, nil).listIssuerAddresses("refused")
	var askedIDs []string
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // Each call fails before it dials.
	_, err := buildSender(ctx, func(id string) *tls.Config {
		askedIDs = append(askedIDs, id)
		return &tls.Config{}
	}, trusted, suspect)(&wire.CertificateRequest{})
	if err == nil || len(askedIDs) != 3 || askedIDs[0] != "other" {
		t.Errorf("the sender asked %v with error %v, expected other and then the two suspect ones", askedIDs, err)
	}
}
