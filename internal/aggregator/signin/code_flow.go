package signin

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/refusal"
)

// Attempt is a started sign-in. Only the browser keeps it, so any aggregator can finish it.
type Attempt struct {
	URL      string `json:"url"`
	State    string `json:"state"`
	Verifier string `json:"verifier"`
}

// Callback is what the browser has after the provider's redirect, once it has compared the state.
type Callback struct {
	RedirectURI string `json:"redirect_uri"`
	Code        string `json:"code"`
	Verifier    string `json:"verifier"`
}

// Session is the result of a sign-in.
type Session struct {
	Token           string `json:"token"`
	LifetimeSeconds int    `json:"expires_in"`
	// SignOutURL ends the provider's own session, if it offers that.
	SignOutURL string `json:"sign_out_url,omitempty"`
}

func (s *Service) buildClient(p *provider, settings *chain.SignIn, redirectURI string) *oauth2.Config {
	scopes := settings.Scopes
	if len(scopes) == 0 {
		scopes = []string{"profile", "email"}
	}
	if !slices.Contains(scopes, oidc.ScopeOpenID) {
		scopes = append([]string{oidc.ScopeOpenID}, scopes...)
	}
	return &oauth2.Config{
		ClientID: settings.ClientID, ClientSecret: s.clientSecret, Endpoint: p.Endpoint(), RedirectURL: redirectURI,
		Scopes: scopes,
	}
}

// deriveNonce binds the ID token to verifier, even if the provider ignores PKCE.
func deriveNonce(verifier string) string { return chain.HashToken("nonce " + verifier) }

// StartSignIn returns an authorization request. The provider refuses a redirectURI that is not registered.
func (s *Service) StartSignIn(settings *chain.SignIn, redirectURI string) (*Attempt, error) {
	p, err := s.getProvider(settings.Issuer)
	if err != nil {
		return nil, err
	}
	attempt := &Attempt{State: rand.Text(), Verifier: oauth2.GenerateVerifier()}
	attempt.URL = s.buildClient(p, settings, redirectURI).AuthCodeURL(attempt.State,
		oauth2.S256ChallengeOption(attempt.Verifier), oidc.Nonce(deriveNonce(attempt.Verifier)))
	return attempt, nil
}

// FinishSignIn redeems the code of callback.
func (s *Service) FinishSignIn(ctx context.Context, settings *chain.SignIn, callback Callback) (*Session, error) {
	p, err := s.getProvider(settings.Issuer)
	if err != nil {
		return nil, err
	}
	tokens, err := s.redeemCode(ctx, p, settings, callback)
	if err != nil {
		return nil, err
	}
	idToken, _ := tokens.Extra("id_token").(string)
	identity, verified, err := s.verifyProviderToken(ctx, settings, settings.ClientID, idToken)
	if err != nil {
		return nil, err
	}
	if verified.Nonce != deriveNonce(callback.Verifier) {
		return nil, refusal.New(refusal.Unauthorized, "the ID token has the nonce of another sign-in")
	}
	lifetime := settings.GetSessionLifetime()
	identity.SessionID, identity.IssueTime = rand.Text(), time.Now().UTC()
	identity.Expiry = identity.IssueTime.Add(lifetime)
	token, err := s.EncodeSession(settings, identity)
	return &Session{token, int(lifetime.Seconds()), p.buildSignOutURL(idToken, callback.RedirectURI)}, err
}

// redeemCode tries another way to authenticate only after a refusal of the client, which has not used up the code.
// Discovery does not say for which of its methods the provider has registered this client.
func (s *Service) redeemCode(
	ctx context.Context, p *provider, settings *chain.SignIn, callback Callback,
) (tokens *oauth2.Token, err error) {
	client, ctx := s.buildClient(p, settings, callback.RedirectURI), oidc.ClientContext(ctx, s.codeClient)
	for _, client.Endpoint.AuthStyle = range s.listAuthStyles(p) {
		tokens, err = client.Exchange(ctx, callback.Code, oauth2.VerifierOption(callback.Verifier))
		failure, hasReply := errors.AsType[*oauth2.RetrieveError](err)
		switch {
		case err == nil:
			return tokens, nil
		case !hasReply || failure.Response.StatusCode >= http.StatusInternalServerError ||
			failure.Response.StatusCode == http.StatusTooManyRequests:
			return nil, newProviderError(err)
		}
		if failure.ErrorCode == "invalid_grant" {
			break
		}
	}
	return nil, refusal.New(refusal.Unauthorized, "the identity provider refused the code: %.300v", err)
}

// listAuthStyles returns at least one style. A provider that lists no method may support either.
func (s *Service) listAuthStyles(p *provider) []oauth2.AuthStyle {
	var metadata struct {
		Methods []string `json:"token_endpoint_auth_methods_supported"`
	}
	_ = p.Claims(&metadata) // A malformed list counts as absent.
	hasBasic, hasPost := slices.Contains(metadata.Methods, "client_secret_basic"),
		slices.Contains(metadata.Methods, "client_secret_post")
	switch {
	case s.clientSecret == "" || hasPost && !hasBasic:
		return []oauth2.AuthStyle{oauth2.AuthStyleInParams}
	case hasBasic && !hasPost:
		return []oauth2.AuthStyle{oauth2.AuthStyleInHeader}
	}
	return []oauth2.AuthStyle{oauth2.AuthStyleInHeader, oauth2.AuthStyleInParams}
}

func (p *provider) buildSignOutURL(idToken, redirectURI string) string {
	var metadata struct {
		Endpoint string `json:"end_session_endpoint"`
	}
	if p.Claims(&metadata) != nil {
		return ""
	}
	endpoint, err := url.Parse(metadata.Endpoint)
	if err != nil || endpoint.Scheme != "https" {
		return ""
	}
	parameters := endpoint.Query()
	parameters.Set("id_token_hint", idToken)
	parameters.Set("post_logout_redirect_uri", redirectURI)
	endpoint.RawQuery = parameters.Encode()
	return endpoint.String()
}
