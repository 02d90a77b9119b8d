package access

import (
	"log/slog"
	"testing"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/knownbug"
)

func TestRevocationCoversASubjectThatTheAuditLogHasLost(t *testing.T) {
	if knownbug.ExpectFailure(t, `her token without a name gets error <nil>`) {
		return
	}
	p := startMockProvider(t, "")
	p.tokens.ImportAliases(t.Context(), t.TempDir(), slog.Default()) // Rotation has deleted her requests to 0.5.0.
	token := p.signToken(nil)
	p.revokeUser("mia@example.com", chain.ListedSubjects)
	p.expectAccess("her token without a name", token, false)
}
