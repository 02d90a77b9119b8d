package access

import (
	"log/slog"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/aggregator/signin"
	"github.com/storesum/storesum/internal/aggregator/userdata"
	"github.com/storesum/storesum/internal/chain"
)

func TestRevocationOfANameOutlastsTheUserData(t *testing.T) {
	p := startMockProvider(t, "")
	session, err := p.signIn(acceptCode)
	p.requireNoError(err)
	p.expectAccess("her session", session.Token, true)
	revised := *p.catalog
	revised.RevokedUsers = []chain.UserRevocation{{User: "Mia@example.com", Time: time.Now()}}
	subjects, err := p.tokens.SignIn.ListSubjects(revised.ListUserDigests()[0].Digest)
	p.requireNoError(err)
	for _, subject := range subjects { // As in operator.RevokeUser.
		revised.RevokedUsers = append(revised.RevokedUsers, chain.UserRevocation{User: subject, Time: time.Now()})
	}
	p.catalog = &revised
	p.expectAccess("a token without a name", p.signToken(nil), false)

	emptyTable, err := userdata.Open(soleNode{catalog: p.catalog}, t.TempDir(), slog.Default())
	p.requireNoError(err)
	defer emptyTable.Close()
	p.tokens.SignIn = signin.NewService("operator", "", emptyTable)
	p.expectAccess("a token without a name after the loss", p.signToken(nil), false)
}
