// Package signin is the aggregator's OpenID Connect client, and issues the dashboard's sessions.
package signin

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/storesum/storesum/internal/aggregator/userdata"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/refusal"
)

const (
	providerTimeout = 5 * time.Second
	// discoveryLifetime bounds how long a key that a responding provider has withdrawn verifies new tokens.
	discoveryLifetime = time.Hour
	// discoveryRetryDelay bounds how often tokens wait for a provider that is down.
	discoveryRetryDelay = time.Minute
	// These limit each client's calls of the provider, which requests without a valid token can cause.
	callsPerSecond = 20
	callBurst      = 200
)

// Identity is a user of the provider, as one token describes her.
type Identity struct {
	Subject string `json:"subject"`
	Name    string `json:"name"`
	// Groups has only those that the chain file listed at sign-in.
	Groups    []string  `json:"groups"`
	IssueTime time.Time `json:"issued"`
	Expiry    time.Time `json:"expires"`
	// SessionID is empty for an access token of the provider.
	SessionID string `json:"session"`
	// IsUnlinked is set if the token has no name, and the user can have another subject in her other tokens.
	IsUnlinked bool `json:"is_unlinked,omitempty"`
}

// Service is safe for concurrent use.
type Service struct {
	operatorToken, clientSecret string
	table                       *userdata.Table
	// Each client has its own limit, so that invalid codes cannot prevent the verification of access tokens.
	keyClient, codeClient *http.Client
	discovered            atomic.Pointer[provider]
	discovery             singleflight.Group
}

// NewService takes an empty clientSecret for a public client.
func NewService(operatorToken, clientSecret string, table *userdata.Table) *Service {
	return &Service{
		operatorToken: operatorToken, clientSecret: clientSecret, table: table,
		keyClient: newLimitedClient(), codeClient: newLimitedClient(),
	}
}

type limitedTransport struct{ limiter *rate.Limiter }

func newLimitedClient() *http.Client {
	return &http.Client{Timeout: providerTimeout, Transport: limitedTransport{rate.NewLimiter(callsPerSecond, callBurst)}}
}

func (t limitedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Scheme != "https" {
		return nil, errors.New("the URL is not https")
	}
	if !t.limiter.Allow() {
		return nil, errors.New("the aggregator's rate limit for the provider is reached")
	}
	// Calls are rare, and a timeout leaves a silent HTTP/2 connection in the pool, so each call has its own connection.
	request = request.Clone(request.Context())
	request.Close = true
	return http.DefaultTransport.RoundTrip(request)
}

type provider struct {
	*oidc.Provider
	issuer      string
	refreshTime time.Time
}

func newProviderError(err error) error {
	return refusal.New(refusal.Unavailable, "the identity provider is unavailable: %.300v", err)
}

// getProvider waits for a discovery that is due. A failed one keeps the earlier keys.
func (s *Service) getProvider(issuer string) (*provider, error) {
	cached := s.discovered.Load()
	isCached := cached != nil && cached.issuer == issuer
	if isCached && time.Now().Before(cached.refreshTime) {
		return cached, nil
	}
	result, err, _ := s.discovery.Do(issuer, func() (any, error) {
		found, err := oidc.NewProvider(oidc.ClientContext(context.Background(), s.keyClient), issuer)
		discovered := &provider{found, issuer, time.Now().Add(discoveryLifetime)}
		if err != nil && !isCached {
			return nil, newProviderError(err)
		} else if err != nil {
			discovered = &provider{cached.Provider, issuer, time.Now().Add(discoveryRetryDelay)}
		}
		s.discovered.Store(discovered)
		return discovered, nil
	})
	discovered, _ := result.(*provider)
	return discovered, err
}

// VerifyToken returns the identity in a session token, which may have expired, or in an access token of the provider.
func (s *Service) VerifyToken(ctx context.Context, settings *chain.SignIn, token string) (*Identity, error) {
	if signed, isSession := strings.CutPrefix(token, sessionPrefix); isSession {
		return s.decodeSession(settings, signed)
	}
	if settings.APIAudience == "" {
		return nil, refusal.New(refusal.Unauthorized, "the API takes no token of the provider without sign_in.api_audience")
	}
	identity, verified, err := s.verifyProviderToken(ctx, settings, settings.APIAudience, token)
	// Each ID token of a sign-in has both claims, whatever other audiences the provider adds.
	if err == nil && verified.Nonce != "" && slices.Contains(verified.Audience, settings.ClientID) {
		return nil, refusal.New(refusal.Unauthorized, "the token is an ID token of sign_in.client_id; send an access token")
	}
	return identity, err
}

func (s *Service) verifyProviderToken(
	ctx context.Context, settings *chain.SignIn, audience, token string,
) (*Identity, *oidc.IDToken, error) {
	p, err := s.getProvider(settings.Issuer)
	if err != nil {
		return nil, nil, err
	}
	verified, err := p.Verifier(&oidc.Config{ClientID: audience}).Verify(ctx, token)
	var claims map[string]any
	switch {
	case err == nil && verified.Subject == "":
		err = errors.New("it has no sub claim")
	case err == nil && verified.IssuedAt.IsZero():
		err = errors.New("it has no iat claim, without which no revocation can apply to it")
	case err == nil:
		err = verified.Claims(&claims)
	case strings.HasPrefix(err.Error(), "failed to verify signature: fetching keys"): // The library wraps no cause.
		return nil, nil, newProviderError(err)
	}
	if err != nil {
		return nil, nil, refusal.New(refusal.Unauthorized, "the provider's token is invalid: %.300v", err)
	}
	name, _ := claims[cmp.Or(settings.NameClaim, "email")].(string)
	return &Identity{
		Subject: verified.Subject, Name: cmp.Or(name, verified.Subject), Groups: listGroups(settings, claims),
		IssueTime: verified.IssuedAt, Expiry: verified.Expiry,
		IsUnlinked: name == "" && p.canBePairwise(verified.Subject, claims),
	}, verified, nil
}

// canBePairwise reports whether subject can differ between the clients of one user. That of a token which a client has
// obtained for itself is the client's id or, under Microsoft Entra ID, its object id.
func (p *provider) canBePairwise(subject string, claims map[string]any) bool {
	var metadata struct {
		SubjectTypes []string `json:"subject_types_supported"`
	}
	_ = p.Claims(&metadata) // A malformed list counts as absent.
	isClient := slices.Contains([]any{claims["client_id"], claims["azp"], claims["oid"]}, any(subject))
	return slices.Contains(metadata.SubjectTypes, "pairwise") && !isClient
}

// listGroups returns the groups of settings that the claim has, as a list or as one string.
func listGroups(settings *chain.SignIn, claims map[string]any) (ids []string) {
	claim := claims[cmp.Or(settings.GroupsClaim, "groups")]
	values, isList := claim.([]any)
	if !isList {
		values = []any{claim}
	}
	for _, group := range settings.Groups {
		if slices.Contains(values, any(group.ID)) {
			ids = append(ids, group.ID)
		}
	}
	return ids
}
