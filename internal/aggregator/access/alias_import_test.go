package access

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/aggregator/signin"
	"github.com/storesum/storesum/internal/aggregator/userdata"
	"github.com/storesum/storesum/internal/chain"
)

// revokeUser adds a revocation of name, and of others at the same time.
func (p *mockProvider) revokeUser(name string, others ...string) {
	revised, now := *p.catalog, time.Now()
	revised.RevokedUsers = slices.Clone(revised.RevokedUsers)
	for _, user := range append(others, name) {
		revised.RevokedUsers = append(revised.RevokedUsers, chain.UserRevocation{User: user, Time: now})
	}
	p.catalog = &revised
}

func TestRevocationCoversTheSubjectsOfTheAuditLog(t *testing.T) {
	p, directory := startMockProvider(t, ""), t.TempDir()
	for name, content := range map[string]string{
		"requests-v1-2027-01-04T10-00-00.000.jsonl": `{"token":"user:Mia@example.com","subject":"mia","outcome":"ok"}`,
		"requests-v1.jsonl": `{"token":"user:mia@example.com","subject":"par` + "\n\n" +
			`{"token":"user:mia@example.com","subject":"second","outcome":"ok"}` + "\n" +
			`{"token":"user:mia@example.com","subject":"outsider","outcome":"forbidden"}` + "\n" +
			`{"token":"user:ann@example.com","subject":"ann","outcome":"ok"}` + "\n",
	} {
		p.requireNoError(os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	p.revokeUser("mia@example.com", chain.ListedSubjects) // The import can also follow the command.
	p.tokens.ImportAliases(t.Context(), directory, slog.Default())
	subjects, err := p.tokens.SignIn.ListSubjects(digestNames(p.catalog, "mia@example.com")[0])
	if expected := []string{"mia", "second"}; err != nil || !slices.Equal(subjects, expected) {
		t.Errorf("the subjects are %q with error %v, expected %q", subjects, err, expected)
	}
	p.expectAccess("her token without a name", p.signToken(nil), false)
	p.expectAccess("another user's token", p.signToken(claims{"sub": "ann"}), true)
	p.expectAccess("an unknown user's token", p.signToken(claims{"sub": "job"}), true)
}

// countingNode counts the exchanges of a table, each of which reads the catalog once.
type countingNode struct {
	soleNode
	exchangeCount int
}

func (n *countingNode) GetCatalog() *chain.Catalog {
	n.exchangeCount++
	return n.catalog
}

func TestAliasImportWritesInBatches(t *testing.T) {
	const userCount = 600
	p, directory := startMockProvider(t, ""), t.TempDir()
	var content []byte
	for index := range userCount {
		content = fmt.Appendf(content, `{"token":"user:%d@example.com","subject":"%d","outcome":"ok"}`+"\n", index, index)
	}
	p.requireNoError(os.WriteFile(filepath.Join(directory, "requests-v1.jsonl"), content, 0o600))
	node := &countingNode{soleNode: soleNode{catalog: p.catalog}}
	table, err := userdata.Open(node, t.TempDir(), slog.Default())
	p.requireNoError(err)
	t.Cleanup(func() { table.Close() })
	p.tokens.SignIn = signin.NewService("operator", "", table)
	for range 2 { // The second import writes nothing.
		p.tokens.ImportAliases(t.Context(), directory, slog.Default())
		if aliasCount := len(table.GetEntries()); aliasCount != 2*userCount || node.exchangeCount != 2 {
			t.Fatalf("%d writes saved %d aliases, expected 2 and %d", node.exchangeCount, aliasCount, 2*userCount)
		}
	}
}
