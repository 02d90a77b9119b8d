package access

import (
	"testing"

	"github.com/storesum/storesum/internal/chain"
)

func TestRepeatedRevocationReadmitsOtherTokens(t *testing.T) {
	p := startMockProvider(t, "")
	token := p.signToken(claims{"sub": "job"})
	p.revokeUser("mia@example.com") // As when no aggregator lists her subjects.
	p.expectAccess("the token after the revocation", token, false)
	p.revokeUser("ann@example.com", chain.ListedSubjects)
	p.expectAccess("the token after the revocation of another name", token, false)
	p.revokeUser("Mia@example.com", "mia", chain.ListedSubjects)
	p.expectAccess("the token after the repeat", token, true)
	p.expectAccess("her token without a name", p.signToken(nil), false)
	p.revokeUser("mia@example.com")
	p.expectAccess("the token after a later revocation without subjects", token, false)
}

func TestOneAliasDoesNotCompleteARevocationWithoutSubjects(t *testing.T) {
	p := startMockProvider(t, "")
	p.revokeUser("mia@example.com")
	p.expectAccess("the first subject's token", p.signToken(claims{"email": "mia@example.com"}), false)
	p.expectAccess("the second subject's token without the name", p.signToken(claims{"sub": "second"}), false)
}
