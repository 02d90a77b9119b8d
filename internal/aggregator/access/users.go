package access

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/storesum/storesum/internal/aggregator/signin"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/refusal"
)

// maxCachedUsers bounds a userCache, which starts again when it is full.
const maxCachedUsers = 20_000

// userCache holds the verified tokens of the provider's users, under one chain revision.
type userCache struct {
	mutex      sync.RWMutex
	principals map[string]*Principal    // By digest.
	scopes     map[string]func() *Scope // By groups.
}

func (a *Authenticator) findUser(ctx context.Context, index *tokenIndex, token, digest string) (*Principal, error) {
	cache := &index.users
	cache.mutex.RLock()
	principal := cache.principals[digest]
	cache.mutex.RUnlock()
	if principal != nil {
		return principal, nil
	}
	identity, err := a.SignIn.VerifyToken(ctx, index.catalog.SignIn, token)
	if err != nil {
		return nil, err
	}
	principal = newUserPrincipal(index.catalog, identity)
	groupsKey := fmt.Sprintf("%q", identity.Groups)

	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.principals == nil || len(cache.principals) >= maxCachedUsers {
		cache.principals, cache.scopes = map[string]*Principal{}, map[string]func() *Scope{}
	}
	if cache.scopes[groupsKey] == nil {
		cache.scopes[groupsKey] = principal.GetScope
	}
	principal.GetScope, cache.principals[digest] = cache.scopes[groupsKey], principal
	return principal, nil
}

// newUserPrincipal leaves GetScope nil for a user without a group, since an empty grant is the whole chain.
func newUserPrincipal(catalog *chain.Catalog, identity *signin.Identity) *Principal {
	grant, hasGroup := catalog.SignIn.FindGrant(identity.Groups)
	principal := &Principal{
		AnalystToken: chain.AnalystToken{Name: "user:" + identity.Name, Grant: grant, Expires: identity.Expiry},
		User:         identity,
	}
	appliesToUser := func(revocation chain.UserRevocation) bool {
		return !identity.IssueTime.After(revocation.Time) &&
			(revocation.User == identity.Subject || strings.EqualFold(revocation.User, identity.Name) ||
				strings.EqualFold(revocation.User, principal.Name))
	}
	if hasGroup {
		principal.GetScope = sync.OnceValue(func() *Scope { return newScope(catalog, grant) })
	} else {
		principal.denial = refusal.New(refusal.Forbidden, "user %q is in none of the groups of sign_in.groups", identity.Name)
	}
	if slices.ContainsFunc(catalog.RevokedUsers, appliesToUser) || chain.MatchesUserDigest(catalog.RevokedUserDigests,
		catalog.ChainID, identity.IssueTime, identity.Subject, identity.Name, principal.Name) {
		principal.denial = refusal.New(refusal.Unauthorized, "the operator has revoked the sign-in of user %q", identity.Name)
	}
	return principal
}
