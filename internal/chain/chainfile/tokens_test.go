package chainfile

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
)

func TestTokensSurviveCompilationAndStayRevoked(t *testing.T) {
	catalog := mustCompile(t, exampleFile, nil)
	catalog.SharedTokenRevoked = true
	catalog.AnalystTokens = []chain.AnalystToken{{Name: "ann", Digest: chain.HashToken("secret"), Revoked: true}}
	if !mustCompile(t, exampleFile, catalog).Equal(catalog) || catalog.ForStore(0).AnalystTokens != nil {
		t.Error("Compile changed the tokens, or a gateway's catalog has them")
	}
	for expected, editCatalog := range map[string]func(*chain.Catalog){
		`"ann" is missing`:              func(next *chain.Catalog) { next.AnalystTokens = nil },
		`"ann" is no longer revoked`:    func(next *chain.Catalog) { next.AnalystTokens[0].Revoked = false },
		`"shared" is no longer revoked`: func(next *chain.Catalog) { next.SharedTokenRevoked = false },
	} {
		next := catalog.Clone()
		next.Revision++
		editCatalog(next)
		expectError(t, catalog.CheckSuccessor(next), expected)
	}
}

func TestNoEarlierFormatHasALimitedToken(t *testing.T) {
	for _, token := range []chain.AnalystToken{{Grant: chain.Grant{Stores: []string{"S1"}}}, {Expires: time.Unix(1, 0)}} {
		catalog := mustCompile(t, exampleFile, nil)
		catalog.AnalystTokens = []chain.AnalystToken{token}
		if err := catalog.UpgradeFormat(); err != nil || catalog.Format != 7 {
			t.Errorf("token %+v gives format %d and error %v, expected format 7", token, catalog.Format, err)
		}
	}
}
