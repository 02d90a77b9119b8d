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
		err := m.runProcedure(func(o *Operator) error { return o.RevokeUser(t.Context(), "mia@example.com") })
		if canListSubjects {
			requireNoError(t, err)
		} else if err == nil || !strings.Contains(err.Error(), "run the command again") {
			t.Errorf("the error is %v, expected a request to repeat the command", err)
		}
		var revoked []string
		for _, revocation := range m.newest.RevokedUsers {
			revoked = append(revoked, revocation.User)
		}
		expected := []string{"mia@example.com", "subject-1", "subject-2", chain.ListedSubjects}
		if !canListSubjects {
			expected = []string{"mia@example.com"}
		}
		if !slices.Equal(revoked, expected) {
			t.Errorf("the revoked users are %q, expected %q; the output is %q", revoked, expected, m.output.String())
		}
	}
}
