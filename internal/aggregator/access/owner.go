package access

import (
	"errors"
	"time"

	"github.com/storesum/storesum/internal/aggregator/signin"
	"github.com/storesum/storesum/internal/refusal"
)

// SignInLifetime is how long after her last sign-in a user's groups count for work that runs in her absence. The
// provider reports neither a change of groups nor a deleted account.
const SignInLifetime = 7 * 24 * time.Hour

// Owner identifies the holder of a token, for work that runs in her absence. It holds no credential.
type Owner struct {
	Name string `json:"name"`
	// TokenDigest is empty for a user of the provider.
	TokenDigest string `json:"token_digest,omitempty"`
	Issuer      string `json:"issuer,omitempty"`
	// User is the sign-in under which she became the owner, without its session.
	User *signin.Identity `json:"user,omitempty"`
}

// NewOwner returns the Owner of principal.
func NewOwner(principal *Principal) Owner {
	if principal.User == nil {
		return Owner{Name: principal.Name, TokenDigest: principal.Digest}
	}
	issuer := principal.GetScope().Catalog.SignIn.Issuer
	return Owner{Name: principal.Name, Issuer: issuer, User: RemoveSession(principal.User)}
}

// RemoveSession returns identity without what a sign-out or the token's expiry would end.
func RemoveSession(identity *signin.Identity) *signin.Identity {
	detached := *identity
	detached.SessionID, detached.Expiry = "", time.Time{}
	return &detached
}

// GetKey returns equal keys for the same token, or the same subject of the same provider.
func (o Owner) GetKey() string {
	if o.User == nil {
		return "token:" + o.TokenDigest
	}
	return "subject:" + o.Issuer + " " + o.User.Subject
}

// AuthenticateOwner returns what owner may see now. lastSignIn is her latest known one, without its session, or nil.
// The refusal is Unauthorized if her access has ended for good, and Forbidden if a sign-in can restore it.
func (a *Authenticator) AuthenticateOwner(owner Owner, lastSignIn *signin.Identity) (principal *Principal, err error) {
	if a.CheckCatalogComplete != nil { // Such a catalog can lack a valid token.
		if err := a.CheckCatalogComplete(); err != nil {
			return nil, err
		}
	}
	index := a.getIndex()
	if owner.User != nil {
		principal, err = a.authenticateAbsentUser(index, owner, lastSignIn)
	} else if tokenHolder := index.principals[owner.TokenDigest]; tokenHolder != nil {
		principal, err = tokenHolder, a.checkPrincipal(tokenHolder)
	} else {
		err = refusal.New(refusal.Unauthorized, "the token has been replaced")
	}
	if err != nil {
		return nil, err
	}
	return principal, a.CheckAvailable(principal)
}

func (a *Authenticator) authenticateAbsentUser(
	index *tokenIndex, owner Owner, lastSignIn *signin.Identity,
) (*Principal, error) {
	if settings := index.catalog.SignIn; settings == nil || settings.Issuer != owner.Issuer {
		return nil, refusal.New(refusal.Forbidden, "sign_in.issuer is no longer the owner's provider")
	}
	// A revocation refuses only the tokens from before it, so the first sign-in decides, whatever has followed.
	first := newUserPrincipal(index, owner.User)
	for _, err := range []error{first.denial, a.checkUser(first)} {
		if _, isRevoked := errors.AsType[revokedUserError](err); isRevoked || refusal.GetCode(err) == refusal.Unavailable {
			return nil, err
		}
	}
	if lastSignIn == nil || lastSignIn.IssueTime.Before(owner.User.IssueTime) {
		lastSignIn = owner.User
	}
	if time.Since(lastSignIn.IssueTime) > SignInLifetime {
		return nil, refusal.New(refusal.Forbidden, "the owner last signed in at %s, over 7 days ago",
			lastSignIn.IssueTime.UTC().Format(time.RFC3339))
	}
	principal := newUserPrincipal(index, lastSignIn)
	if err := a.checkPrincipal(principal); refusal.GetCode(err) == refusal.Unauthorized {
		return nil, refusal.New(refusal.Forbidden, "%v", err)
	} else if err != nil {
		return nil, err
	}
	index.users.mutex.Lock()
	defer index.users.mutex.Unlock()
	index.users.shareScope(principal)
	return principal, nil
}
