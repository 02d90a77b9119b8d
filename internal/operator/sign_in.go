package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/chain"
)

const subjectsPath = "/v1/admin/users/subjects"

// RevokeUser ends the sessions and access tokens that user, a name or a subject of the provider, has now.
func (o *Operator) RevokeUser(ctx context.Context, user string) error {
	user = strings.TrimSpace(user)
	if user == "" {
		return errors.New("the user is empty; pass a name or a subject from the audit log")
	}
	// Only the user data links a name with its subjects, and unlike a revocation it returns to a backup.
	var reply struct{ Subjects []string }
	listErr := o.callAny(ctx, http.MethodPost, subjectsPath, map[string]string{"user": user}, &reply)
	if listErr == nil {
		reply.Subjects = append(reply.Subjects, chain.ListedSubjects)
	}
	err := o.editCatalog(ctx, func(next *chain.Catalog) error {
		if next.SignIn == nil {
			return errors.New("the chain has no sign_in section; for a token, use storesum cluster revoke-token")
		}
		now := time.Now().UTC()
		for _, revoked := range append([]string{user}, reply.Subjects...) {
			next.RevokedUsers = append(next.RevokedUsers, chain.UserRevocation{User: revoked, Time: now})
		}
		return nil
	})
	if err == nil && listErr != nil {
		return fmt.Errorf("%q is revoked, but no aggregator has listed her subjects, so every user's earlier sessions "+
			"and tokens are refused until you run the command again: %w", user, listErr)
	}
	if err == nil && len(reply.Subjects) == 1 {
		o.printLine("no aggregator knows a subject with the name %q; if that is a name, revoke her subject too", user)
	}
	return err
}

func (c *changeList) compareSignIn() {
	var settings [2]chain.SignIn
	groups := map[string][2]*chain.SignInGroup{}
	for side, catalog := range []*chain.Catalog{c.before, c.after} {
		settings[side] = *cmp.Or(catalog.SignIn, &chain.SignIn{})
		for _, group := range settings[side].Groups {
			sides := groups[group.ID]
			sides[side] = &group
			groups[group.ID] = sides
		}
		settings[side].Groups = nil
	}
	c.compareValue(signInChanged, "sign_in", settings[0], settings[1])
	for _, id := range slices.Sorted(maps.Keys(groups)) {
		c.compareValue(signInChanged, "group "+id, groups[id][0], groups[id][1])
	}
}
