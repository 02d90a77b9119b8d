package access

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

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
	principal = newUserPrincipal(index, identity)
	if a.OnSignIn != nil {
		a.OnSignIn(identity)
	}
	// Only members of the chain's groups get entries, which bounds the table.
	if identity.Name != identity.Subject && len(identity.Groups) > 0 {
		digests := digestNames(index.catalog, identity.Name, principal.Name)
		err := a.SignIn.RecordAliases(map[string][]string{identity.Subject: digests})
		if err != nil && principal.denial == nil {
			return principal, err
		}
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.shareScope(principal)
	cache.principals[digest] = principal
	return principal, nil
}

// shareScope gives principal the scope of earlier users with the same groups. It needs c.mutex.
func (c *userCache) shareScope(principal *Principal) {
	if c.principals == nil || max(len(c.principals), len(c.scopes)) >= maxCachedUsers {
		c.principals, c.scopes = map[string]*Principal{}, map[string]func() *Scope{}
	}
	groupsKey := fmt.Sprintf("%q", principal.User.Groups)
	if c.scopes[groupsKey] == nil {
		c.scopes[groupsKey] = principal.GetScope
	}
	principal.GetScope = c.scopes[groupsKey]
}

// newUserPrincipal leaves GetScope nil for a user without a group, since an empty grant is the whole chain.
func newUserPrincipal(index *tokenIndex, identity *signin.Identity) *Principal {
	catalog := index.catalog
	grant, hasGroup := catalog.SignIn.FindGrant(identity.Groups)
	principal := &Principal{
		AnalystToken: chain.AnalystToken{Name: "user:" + identity.Name, Grant: grant, Expires: identity.Expiry},
		User:         identity,
	}
	if hasGroup {
		principal.GetScope = sync.OnceValue(func() *Scope { return newScope(catalog, grant) })
	} else {
		principal.denial = refusal.New(refusal.Forbidden, "user %q is in none of the groups of sign_in.groups", identity.Name)
	}
	revocations := slices.Concat(catalog.ListUserDigests(), catalog.RevokedUserDigests, index.revocations.Users)
	listedDigest := digestNames(catalog, chain.ListedSubjects)[0]
	// A revocation with listed subjects also completes each earlier one of the same name.
	hasListedSubjects := func(revoked chain.UserRevocationDigest) bool {
		return slices.ContainsFunc(revocations, func(later chain.UserRevocationDigest) bool {
			marker := chain.UserRevocationDigest{Digest: listedDigest, UnixNanoseconds: later.UnixNanoseconds}
			return later.Digest == revoked.Digest && later.UnixNanoseconds >= revoked.UnixNanoseconds &&
				slices.Contains(revocations, marker)
		})
	}
	for _, revoked := range revocations {
		if revoked.Digest == listedDigest || identity.IssueTime.After(time.Unix(0, revoked.UnixNanoseconds)) {
			continue
		}
		principal.revokedNames = append(principal.revokedNames, revoked.Digest)
		principal.canBeRevoked = principal.canBeRevoked || identity.IsUnlinked || !hasListedSubjects(revoked)
	}
	isRevoked := func(digest string) bool { return slices.Contains(principal.revokedNames, digest) }
	if slices.ContainsFunc(digestNames(catalog, identity.Subject, identity.Name, principal.Name), isRevoked) {
		principal.denial = newRevokedUserError(identity)
	}
	return principal
}

func digestNames(catalog *chain.Catalog, names ...string) (digests []string) {
	for _, name := range names {
		digests = append(digests, chain.UserRevocation{User: name}.ComputeDigest(catalog.ChainID).Digest)
	}
	return digests
}

func newRevokedUserError(identity *signin.Identity) error {
	return revokedUserError{
		refusal.New(refusal.Unauthorized, "the operator has revoked the sign-in of user %q", identity.Name),
	}
}

// revokedUserError is the refusal of a token that is certain to be a revoked user's.
type revokedUserError struct{ error }

func (e revokedUserError) Unwrap() error { return e.error }

var errPossiblyRevoked = refusal.New(refusal.Unauthorized,
	"the token is older than the revocation of a user whose subjects are unknown; sign in again, or get a new token")

// checkUser applies what can change under one chain revision: sign-outs, and the other names of the subject. If
// the catalog lacks the subjects of a revoked name, any earlier token can be one of theirs: an alias shows only one.
func (a *Authenticator) checkUser(principal *Principal) error {
	isRevoked, err := a.SignIn.HasAlias(principal.User.Subject, principal.revokedNames)
	switch {
	case isRevoked:
		return newRevokedUserError(principal.User)
	case principal.canBeRevoked:
		return cmp.Or(err, errPossiblyRevoked)
	case principal.User.SessionID != "":
		return cmp.Or(a.SignIn.CheckSession(principal.User.SessionID), err)
	}
	return err
}
