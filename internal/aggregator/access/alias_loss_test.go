package access

import (
	"log/slog"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/aggregator/signin"
	"github.com/storesum/storesum/internal/aggregator/userdata"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/knownbug"
)

func TestRevocationOfANameOutlastsTheUserData(t *testing.T) {
	if knownbug.ExpectFailure(t, "after the loss gets error <nil>") {
		return
	}
	p := startMockProvider(t, "")
	session, err := p.signIn(acceptCode)
	p.requireNoError(err)
	p.expectAccess("her session", session.Token, true)
	revised := *p.catalog
	revised.RevokedUsers = []chain.UserRevocation{{User: "mia@example.com", Time: time.Now()}}
	p.catalog = &revised
	p.expectAccess("a token without a name", p.signToken(nil), false)

	emptyTable, err := userdata.Open(soleNode{catalog: p.catalog}, t.TempDir(), slog.Default())
	p.requireNoError(err)
	defer emptyTable.Close()
	p.tokens.SignIn = signin.NewService("operator", "", emptyTable)
	p.expectAccess("a token without a name after the loss", p.signToken(nil), false)
}
