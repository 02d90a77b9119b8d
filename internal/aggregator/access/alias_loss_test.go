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
	checkRevocationAcrossLoss(t, func(subjects []string) []string { return subjects })
}

// operator.RevokeUser writes such a revocation, and fails, if no aggregator lists the subjects.
func TestRevocationWithoutSubjectsOutlastsTheUserData(t *testing.T) {
	checkRevocationAcrossLoss(t, func([]string) []string { return []string{chain.UnlistedSubjects} })
}

// The command of 0.5.0 revokes only the name.
func TestRevocationByAnEarlierReleaseOutlastsTheUserData(t *testing.T) {
	if knownbug.ExpectFailure(t, "a token without a name after the loss") {
		return
	}
	checkRevocationAcrossLoss(t, func([]string) []string { return nil })
}

// checkRevocationAcrossLoss revokes a name, and what selectRevoked returns for its subjects.
func checkRevocationAcrossLoss(t *testing.T, selectRevoked func(subjects []string) []string) {
	p := startMockProvider(t, "")
	session, err := p.signIn(acceptCode)
	p.requireNoError(err)
	p.expectAccess("her session", session.Token, true)
	revised, now := *p.catalog, time.Now()
	revised.RevokedUsers = []chain.UserRevocation{{User: "Mia@example.com", Time: now}}
	subjects, err := p.tokens.SignIn.ListSubjects(revised.ListUserDigests()[0].Digest)
	p.requireNoError(err)
	for _, subject := range selectRevoked(subjects) { // As in operator.RevokeUser.
		revised.RevokedUsers = append(revised.RevokedUsers, chain.UserRevocation{User: subject, Time: now})
	}
	p.catalog = &revised
	p.expectAccess("a token without a name", p.signToken(nil), false)
	p.expectAccess("another subject's token", p.signToken(map[string]any{"sub": "other"}), true)

	emptyTable, err := userdata.Open(soleNode{catalog: p.catalog}, t.TempDir(), slog.Default())
	p.requireNoError(err)
	defer emptyTable.Close()
	p.tokens.SignIn = signin.NewService("operator", "", emptyTable)
	p.expectAccess("a token without a name after the loss", p.signToken(nil), false)
}
