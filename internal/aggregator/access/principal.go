// Package access decides who holds a token, and which stores that token may see.
package access

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/storesum/storesum/internal/aggregator/signin"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/httpapi"
	"github.com/storesum/storesum/internal/refusal"
)

// Principal is the holder of a token under one chain revision.
type Principal struct {
	chain.AnalystToken
	// GetScope returns the same Scope on each call.
	GetScope func() *Scope
	// User is set for a user of the identity provider.
	User *signin.Identity
	// denial refuses each request.
	denial error
	// revokedNames has the digest of each name that was revoked after the token of User was issued.
	revokedNames []string
	// canBeRevoked is set if the token can belong to one of revokedNames under a subject that no alias links with it:
	// that name was last revoked without chain.ListedSubjects, or User.IsUnlinked is set.
	canBeRevoked bool
}

// IsOperator reports whether the token is the operator's.
func (p *Principal) IsOperator() bool { return p.Name == chain.OperatorTokenName }

// Authenticator resolves the bundle's two tokens, those of the current catalog, and those of the provider's users. It
// is safe for concurrent use.
type Authenticator struct {
	SharedToken, OperatorToken string
	SignIn                     *signin.Service
	// GetCatalog returns the same pointer until the chain revision changes.
	GetCatalog func() *chain.Catalog
	// ConfirmCatalog reports whether the catalog has every edit from before the call. It takes a round trip.
	ConfirmCatalog func(context.Context) bool
	// GetRevocations, if set, returns those that apply even if the catalog lacks them. It caches like GetCatalog.
	GetRevocations func() *bundle.Revocations
	// CheckCatalogComplete, if set, returns a refusal while the catalog lacks something that answers depend on.
	CheckCatalogComplete func() error
	// OnSignIn, if set, gets each token of a user when it is first verified, also if it is then refused.
	OnSignIn func(*signin.Identity)

	index atomic.Pointer[tokenIndex]
}

type tokenIndex struct {
	catalog     *chain.Catalog
	revocations *bundle.Revocations
	// principals is keyed by digest, so the duration of a look-up reveals nothing about a token.
	principals map[string]*Principal
	users      userCache
}

var noRevocations bundle.Revocations

var (
	errUnknownToken = httpapi.NewUnauthorizedError("analyst or operator")
	errRevokedToken = refusal.New(refusal.Unauthorized, "the token is revoked; ask the operator for a new one")
)

// Authenticate returns a refusal unless token is valid now. If it knows the holder, it returns her even then.
func (a *Authenticator) Authenticate(ctx context.Context, token string) (*Principal, error) {
	principal, err := a.findPrincipal(ctx, token)
	if err != nil {
		return principal, err
	}
	return principal, a.checkPrincipal(principal)
}

func (a *Authenticator) checkPrincipal(principal *Principal) error {
	switch {
	case principal.denial != nil:
		return principal.denial
	case principal.HasExpired(time.Now()):
		return refusal.New(refusal.Unauthorized, "the token expired at %s", principal.Expires.UTC().Format(time.RFC3339))
	case principal.User != nil:
		return a.checkUser(principal)
	}
	return nil
}

func (a *Authenticator) findPrincipal(ctx context.Context, token string) (*Principal, error) {
	if token == "" {
		return nil, errUnknownToken
	}
	index, digest := a.getIndex(), chain.HashToken(token)
	if principal := index.principals[digest]; principal != nil {
		return principal, nil
	}
	if isJWT := strings.Contains(token, "."); !isJWT || index.catalog.SignIn == nil {
		return nil, errUnknownToken
	}
	return a.findUser(ctx, index, token, digest)
}

func (a *Authenticator) getIndex() *tokenIndex {
	index, catalog := a.index.Load(), a.GetCatalog()
	revocations := &noRevocations
	if a.GetRevocations != nil {
		revocations = a.GetRevocations()
	}
	if index == nil || index.catalog != catalog || index.revocations != revocations {
		index = a.buildIndex(catalog, revocations)
		a.index.Store(index)
	}
	return index
}

// CheckAvailable returns a refusal while a loss has left it unknown what principal may see.
func (a *Authenticator) CheckAvailable(principal *Principal) error {
	switch {
	case principal.IsOperator() || a.CheckCatalogComplete == nil:
		return nil
	case principal.GetScope().hasUnknownStores:
		return refusal.New(refusal.Unavailable, "the aggregators have lost the last edit of some stores, whose regions "+
			"or ids are unknown until their gateways connect or the operator runs storesum cluster apply")
	}
	return a.CheckCatalogComplete()
}

func (a *Authenticator) buildIndex(catalog *chain.Catalog, revocations *bundle.Revocations) *tokenIndex {
	sharedDigest := chain.HashToken(a.SharedToken)
	isSharedRevoked := catalog.SharedTokenRevoked || slices.Contains(revocations.SharedDigests, sharedDigest)
	// A later entry replaces an earlier one: once the shared token is revoked, the bundles hold a named token instead.
	tokens := []chain.AnalystToken{
		{Name: chain.SharedTokenName, Digest: sharedDigest, Revoked: isSharedRevoked},
		{Name: chain.OperatorTokenName, Digest: chain.HashToken(a.OperatorToken)},
	}
	index := &tokenIndex{catalog: catalog, revocations: revocations, principals: map[string]*Principal{}}
	for _, token := range append(tokens, catalog.AnalystTokens...) {
		getScope := sync.OnceValue(func() *Scope { return newScope(catalog, token.Grant) })
		principal := &Principal{AnalystToken: token, GetScope: getScope}
		if token.Revoked || slices.Contains(revocations.TokenDigests, token.Digest) {
			principal.denial = errRevokedToken
		}
		index.principals[token.Digest] = principal
	}
	return index
}
