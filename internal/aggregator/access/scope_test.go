package access

import (
	"fmt"
	"testing"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/refusal"
)

// newTestAuthenticator has 2,400 stores in 12 regions, and the token "secret" with grant.
func newTestAuthenticator(grant chain.Grant) *Authenticator {
	catalog := &chain.Catalog{AnalystTokens: []chain.AnalystToken{
		{Name: "ann", Digest: chain.HashToken("secret"), Grant: grant, Expires: time.Now().Add(time.Hour)},
	}}
	for index := range 12 {
		catalog.Regions = append(catalog.Regions, chain.Named{ID: fmt.Sprint("R", index)})
	}
	for code := range chain.StoreCode(2400) {
		catalog.Stores = append(catalog.Stores,
			chain.Store{Named: chain.Named{ID: fmt.Sprint("S", code)}, Code: code, Region: int(code % 12)})
	}
	return &Authenticator{
		OperatorToken: "operator", GetCatalog: func() *chain.Catalog { return catalog },
		CheckCatalogComplete: func() error { return nil },
	}
}

func TestLostStoreIDMakesItsTokenUnavailable(t *testing.T) {
	tokens := newTestAuthenticator(chain.Grant{Stores: []string{"S7"}})
	store := &tokens.GetCatalog().Stores[7]
	store.ID, store.IsMissing = chain.FormatPlaceholderID(7), true
	principal, query := mustAuthenticate(t, tokens, "secret"), model.Query{}
	if err := tokens.CheckAvailable(principal); refusal.GetCode(err) != refusal.Unavailable {
		t.Errorf("CheckAvailable returned %v, expected the code unavailable", err)
	}
	if err := principal.GetScope().RestrictQuery(&query); err == nil && query.Filter.Store == nil {
		t.Error("a scope without stores selects the whole chain")
	}
}

func BenchmarkAuthorizePage(b *testing.B) {
	for name, grant := range map[string]chain.Grant{
		"chain": {}, "region": {Regions: []string{"R1"}}, "store": {Stores: []string{"S7"}},
		"both": {Regions: []string{"R1"}, Stores: []string{"S7"}},
	} {
		b.Run(name, func(b *testing.B) { timeAuthorization(b, newTestAuthenticator(grant), "secret") })
	}
}

// timeAuthorization does what the server does for a page: three checks of the token, and eight restricted queries.
func timeAuthorization(b *testing.B, tokens *Authenticator, token string) {
	for b.Loop() {
		var principal *Principal
		for range 3 {
			principal = mustAuthenticate(b, tokens, token)
		}
		for range 8 {
			if err := principal.GetScope().RestrictQuery(&model.Query{}); err != nil {
				b.Fatal(err)
			}
		}
	}
}

func mustAuthenticate(t testing.TB, tokens *Authenticator, token string) *Principal {
	principal, err := tokens.Authenticate(t.Context(), token)
	if err != nil {
		t.Fatal(err)
	}
	return principal
}
