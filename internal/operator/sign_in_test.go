package operator

import (
	"slices"
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/chain"
)

func TestRevokingANameRevokesItsSubjects(t *testing.T) {
	for _, canListSubjects := range []bool{true, false} {
		m := newMockCluster(t, 3)
		requireNoError(t, m.runProcedure(func(o *Operator) error {
			return o.editCatalog(t.Context(), func(next *chain.Catalog) error {
				next.SignIn = &chain.SignIn{
					Issuer: "https://login.example.com", ClientID: "storesum",
					Groups: []chain.SignInGroup{{ID: "office", HasAllStores: true}},
				}
				return nil
			})
		}))
		m.onRequest = func(path string) {
			for _, node := range m.nodes {
				node.isDown = !canListSubjects && path == subjectsPath
			}
		}
		requireNoError(t, m.runProcedure(func(o *Operator) error { return o.RevokeUser(t.Context(), "mia@example.com") }))
		var revoked []string
		for _, revocation := range m.newest.RevokedUsers {
			revoked = append(revoked, revocation.User)
		}
		expected := []string{"mia@example.com", "subject-1", "subject-2"}
		if !canListSubjects {
			expected = expected[:1]
		}
		if !slices.Equal(revoked, expected) || strings.Contains(m.output.String(), "warning") == canListSubjects {
			t.Errorf("the revoked users are %q, expected %q; the output is %q", revoked, expected, m.output.String())
		}
	}
}
