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

func TestRevocationOfANameOutlastsTheUserData(t *testing.T) { checkRevocationAcrossLoss(t, true) }

// operator.RevokeUser writes such a revocation, and fails, if no aggregator lists the subjects.
func TestRevocationWithoutSubjectsOutlastsTheUserData(t *testing.T) {
	if knownbug.ExpectFailure(t, "a token without a name after the loss") {
		return
	}
	checkRevocationAcrossLoss(t, false)
}

func checkRevocationAcrossLoss(t *testing.T, revokesSubjects bool) {
	p := startMockProvider(t, "")
	session, err := p.signIn(acceptCode)
	p.requireNoError(err)
	p.expectAccess("her session", session.Token, true)
	revised := *p.catalog
	revised.RevokedUsers = []chain.UserRevocation{{User: "Mia@example.com", Time: time.Now()}}
	subjects, err := p.tokens.SignIn.ListSubjects(revised.ListUserDigests()[0].Digest)
	p.requireNoError(err)
	if !revokesSubjects {
		subjects = nil
	}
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
