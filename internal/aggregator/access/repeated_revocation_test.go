package access

import (
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/chain"
)

func TestRepeatedRevocationReadmitsOtherTokensWithoutAnIssueTime(t *testing.T) {
	p := startMockProvider(t, "")
	token := p.signToken(claims{"sub": "job", "iat": nil})
	p.revokeUser("mia@example.com") // As in 0.5.0.
	if _, err := p.tokens.Authenticate(t.Context(), token); err == nil || !strings.Contains(err.Error(), "no iat claim") {
		t.Errorf("the error is %v, expected one that names the iat claim", err)
	}
	p.revokeUser("ann@example.com", chain.ListedSubjects)
	p.expectAccess("the token after the revocation of another name", token, false)
	p.revokeUser("Mia@example.com", "mia", chain.ListedSubjects)
	p.expectAccess("the token after the repeat", token, true)
	p.expectAccess("her token without a name", p.signToken(claims{"iat": nil}), false)
	p.revokeUser("mia@example.com")
	p.expectAccess("the token after a later revocation without subjects", token, false)
}

func TestOneAliasDoesNotCompleteARevocationWithoutSubjects(t *testing.T) {
	p := startMockProvider(t, "")
	p.revokeUser("mia@example.com")
	p.expectAccess("the first subject's token", p.signToken(claims{"email": "mia@example.com"}), false)
	p.expectAccess("the second subject's token without the name", p.signToken(claims{"sub": "second"}), false)
}
