package access

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/aggregator/signin"
	"github.com/storesum/storesum/internal/aggregator/userdata"
	"github.com/storesum/storesum/internal/chain"
)

func TestRevocationOfANameOutlastsTheUserData(t *testing.T) {
	p := checkRevocationAcrossLoss(t, func(subjects []string) []string { return append(subjects, chain.ListedSubjects) })
	p.expectAccess("another subject's token after the loss", p.signToken(claims{"sub": "other"}), true)
}

// The command of 0.5.0 revokes only the name. So does operator.RevokeUser, which then fails, if no aggregator lists the
// subjects.
func TestRevocationByAnEarlierReleaseOutlastsTheUserData(t *testing.T) {
	p := checkRevocationAcrossLoss(t, func([]string) []string { return nil })
	laterTime := time.Now().Add(time.Minute).Unix()
	p.expectAccess("a later token", p.signToken(claims{"sub": "other", "iat": laterTime}), true)
}

// checkRevocationAcrossLoss revokes a name, and what selectRevoked returns for its subjects.
func checkRevocationAcrossLoss(t *testing.T, selectRevoked func(subjects []string) []string) *mockProvider {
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
	isListed := slices.Contains(selectRevoked(subjects), chain.ListedSubjects)
	p.expectAccess("another subject's token", p.signToken(map[string]any{"sub": "other"}), isListed)

	emptyTable, err := userdata.Open(soleNode{catalog: p.catalog}, t.TempDir(), slog.Default())
	p.requireNoError(err)
	t.Cleanup(func() { emptyTable.Close() })
	p.tokens.SignIn = signin.NewService("operator", "", emptyTable)
	p.expectAccess("a token without a name after the loss", p.signToken(nil), false)
	return p
}
