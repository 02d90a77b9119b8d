package access

import (
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/storesum/storesum/internal/aggregator/signin"
	"github.com/storesum/storesum/internal/aggregator/userdata"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/refusal"
)

type claims = map[string]any

// mockProvider is an OpenID Connect provider, and the Authenticator of a chain that uses it.
type mockProvider struct {
	*testing.T
	tokens  *Authenticator
	catalog *chain.Catalog
	key     *rsa.PrivateKey
	// replyToCode serves the token endpoint.
	replyToCode  atomic.Pointer[http.HandlerFunc]
	subjectTypes []string
	connections  sync.Map // By *mutableConnection.
}

// mutableConnection discards its writes once isMuted is set, like a path whose NAT has lost its state.
type mutableConnection struct {
	net.Conn
	isMuted atomic.Bool
}

func (c *mutableConnection) Write(data []byte) (int, error) {
	if c.isMuted.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

type providerListener struct {
	net.Listener
	provider *mockProvider
}

func (l providerListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	connection := &mutableConnection{Conn: accepted}
	l.provider.connections.Store(connection, nil)
	return connection, err
}

func (p *mockProvider) requireNoError(err error) {
	p.Helper()
	if err != nil {
		p.Fatal(err)
	}
}

func startMockProvider(t *testing.T, clientSecret string, authMethods ...string) *mockProvider {
	p := &mockProvider{T: t, tokens: newTestAuthenticator(chain.Grant{})}
	var err error
	p.key, err = rsa.GenerateKey(rand.Reader, 2048)
	p.requireNoError(err)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		if request.Method == http.MethodPost {
			(*p.replyToCode.Load())(writer, request)
			return
		}
		issuer := "https://" + request.Host
		_ = json.NewEncoder(writer).Encode(claims{
			"issuer": issuer, "authorization_endpoint": issuer, "token_endpoint": issuer, "jwks_uri": issuer,
			"end_session_endpoint": issuer, "token_endpoint_auth_methods_supported": authMethods,
			"subject_types_supported": p.subjectTypes,
			"keys":                    []jose.JSONWebKey{{Key: p.key.Public()}},
		})
	}))
	server.Listener, server.EnableHTTP2 = providerListener{server.Listener, p}, true
	server.StartTLS()
	t.Cleanup(server.Close)
	systemTransport := http.DefaultTransport
	http.DefaultTransport = server.Client().Transport // It trusts the server.
	t.Cleanup(func() { http.DefaultTransport = systemTransport })

	p.catalog = p.tokens.GetCatalog()
	p.tokens.GetCatalog = func() *chain.Catalog { return p.catalog }
	p.catalog.Aggregators = []chain.Aggregator{{ID: "agg-0"}}
	p.catalog.Placement.Shards = []chain.Shard{{Replicas: []string{"agg-0"}}}
	p.catalog.SignIn = &chain.SignIn{
		Issuer: server.URL, ClientID: "dashboard", APIAudience: "api",
		Groups: []chain.SignInGroup{{ID: "office", HasAllStores: true}},
	}
	table, err := userdata.Open(soleNode{catalog: p.catalog}, t.TempDir(), slog.Default())
	p.requireNoError(err)
	t.Cleanup(func() { _ = table.Close() })
	p.tokens.SignIn = signin.NewService("operator", clientSecret, table)
	return p
}

// signToken returns an access token of the subject "mia", with overrides.
func (p *mockProvider) signToken(overrides claims) string {
	content := claims{
		"iss": p.catalog.SignIn.Issuer, "sub": "mia", "aud": "api", "groups": "office",
		"iat": time.Now().Add(-time.Minute).Unix(), "exp": time.Now().Add(time.Hour).Unix(),
	}
	maps.Copy(content, overrides)
	maps.DeleteFunc(content, func(_ string, value any) bool { return value == nil })
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.RS256, Key: p.key}, nil)
	p.requireNoError(err)
	token, err := jwt.Signed(signer).Claims(content).Serialize()
	p.requireNoError(err)
	return token
}

func (p *mockProvider) readParameter(address, name string) string {
	parsed, err := url.Parse(address)
	p.requireNoError(err)
	return parsed.Query().Get(name)
}

// signIn runs the code flow. The token endpoint answers with the result of getStatus.
func (p *mockProvider) signIn(getStatus func(*http.Request) int) (*signin.Session, error) {
	attempt, err := p.tokens.SignIn.StartSignIn(p.catalog.SignIn, "https://dashboard.example/")
	p.requireNoError(err)
	idToken := p.signToken(claims{
		"aud": []string{"dashboard", "api"}, "email": "mia@example.com", "nonce": p.readParameter(attempt.URL, "nonce"),
	})
	p.replyToCode.Store(new(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.WriteHeader(getStatus(request))
		_ = json.NewEncoder(writer).Encode(claims{"access_token": "opaque", "id_token": idToken})
	})))
	return p.tokens.SignIn.FinishSignIn(p.Context(), p.catalog.SignIn, signin.Callback{Verifier: attempt.Verifier})
}

func acceptCode(*http.Request) int { return http.StatusOK }

func (p *mockProvider) expectAccess(name, token string, isExpected bool) {
	p.Helper()
	_, err := p.tokens.Authenticate(p.Context(), token)
	if isExpected && err != nil || !isExpected && refusal.GetCode(err) != refusal.Unauthorized {
		p.Errorf("%s gets error %v; expected access: %t", name, err, isExpected)
	}
}

func TestIDTokenOfASignInIsNoAccessToken(t *testing.T) {
	p := startMockProvider(t, "")
	session, err := p.signIn(acceptCode)
	p.requireNoError(err)
	p.expectAccess("the ID token", p.readParameter(session.SignOutURL, "id_token_hint"), false)
	p.expectAccess("an access token with both audiences", p.signToken(claims{"aud": []string{"dashboard", "api"}}), true)
	p.expectAccess("an access token with a nonce", p.signToken(claims{"nonce": "1"}), true)
}

func TestRevokedNameEndsEveryTokenOfItsSubject(t *testing.T) {
	for _, name := range []string{"mia", "Mia@example.com", "user:mia@example.com"} {
		for _, hasOnlyDigest := range []bool{false, true} {
			p := startMockProvider(t, "")
			session, err := p.signIn(acceptCode)
			p.requireNoError(err)
			p.expectAccess("her session", session.Token, true)
			revised := *p.catalog
			now := time.Now()
			revised.RevokedUsers = []chain.UserRevocation{{User: name, Time: now}, {User: chain.ListedSubjects, Time: now}}
			if hasOnlyDigest {
				revised.RevokedUsers, revised.RevokedUserDigests = nil, revised.ListUserDigests()
			}
			p.catalog = &revised
			p.expectAccess(name+": a token without a name", p.signToken(nil), false)
			p.expectAccess(name+": a token with another name", p.signToken(claims{"email": "m@example.com"}), false)
			p.expectAccess(name+": her session", session.Token, false)
			p.expectAccess(name+": a later token", p.signToken(claims{"iat": time.Now().Add(time.Minute).Unix()}), true)
			p.expectAccess(name+": another subject's token", p.signToken(claims{"sub": "sam"}), true)
		}
	}
}

func TestCodeIsSentOnceInTheProvidersStyle(t *testing.T) {
	const basic, post = "client_secret_basic", "client_secret_post"
	for _, methods := range [][]string{nil, {basic}, {post, basic}, {post}} {
		p, requestCount := startMockProvider(t, "secret", methods...), atomic.Int64{}
		_, err := p.signIn(func(request *http.Request) int {
			requestCount.Add(1)
			if _, _, isBasic := request.BasicAuth(); isBasic == (len(methods) == 1 && methods[0] == post) {
				return http.StatusUnauthorized
			}
			return http.StatusServiceUnavailable
		})
		if refusal.GetCode(err) != refusal.Unavailable || requestCount.Load() != 1 {
			t.Errorf("with methods %v, %d requests end in %v; expected 1, and unavailable", methods, requestCount.Load(), err)
		}
	}
}

func TestClientThatIsRegisteredForPostSignsIn(t *testing.T) {
	p := startMockProvider(t, "secret", "client_secret_basic", "client_secret_post")
	_, err := p.signIn(func(request *http.Request) int {
		if request.FormValue("client_secret") != "secret" {
			return http.StatusUnauthorized
		}
		return http.StatusOK
	})
	p.requireNoError(err)
}

func TestUserRevocationOfAForkApplies(t *testing.T) {
	p := startMockProvider(t, "")
	revoked := chain.UserRevocation{User: "mia", Time: time.Now()}.ComputeDigest(p.catalog.ChainID)
	revocations := &bundle.Revocations{Users: []chain.UserRevocationDigest{revoked}}
	p.tokens.GetRevocations = func() *bundle.Revocations { return revocations }
	p.expectAccess("her token", p.signToken(nil), false)
}

func TestSignInUsesNoSilentConnection(t *testing.T) {
	p := startMockProvider(t, "")
	_, err := p.signIn(acceptCode)
	p.requireNoError(err)
	for connection := range p.connections.Range {
		connection.(*mutableConnection).isMuted.Store(true)
	}
	_, err = p.signIn(acceptCode)
	p.requireNoError(err)
}

func TestTokenWithoutAnIssueTimeIsRefused(t *testing.T) {
	p := startMockProvider(t, "")
	token := p.signToken(claims{"iat": nil, "exp": time.Now().AddDate(0, 0, 8).Unix()})
	if _, err := p.tokens.Authenticate(t.Context(), token); !strings.Contains(fmt.Sprint(err), "no iat claim") {
		t.Errorf("the error is %v, expected one that names the iat claim", err)
	}
	p.revokeUser("mia@example.com")
	p.expectAccess("her token of 8 days without iat", token, false)
}

func TestRevocationEndsEarlierNamelessTokensOfAPairwiseProvider(t *testing.T) {
	p := startMockProvider(t, "")
	p.subjectTypes = []string{"pairwise"}
	token := p.signToken(claims{"sub": "mia-at-the-api", "oid": "object-1"})
	p.expectAccess("her access token", token, true)
	p.revokeUser("mia@example.com", "mia", chain.ListedSubjects)
	p.expectAccess("her access token after the revocation", token, false)
	p.expectAccess("her token with the name", p.signToken(claims{"sub": "other", "email": "mia@example.com"}), false)
	for name, overrides := range map[string]claims{
		"a later token":             {"sub": "sam", "iat": time.Now().Add(time.Minute).Unix()},
		"a token with another name": {"sub": "sam", "email": "sam@example.com"},
		"a client's own token":      {"sub": "job", "client_id": "job"},
		"an application's token":    {"sub": "object-2", "oid": "object-2"},
	} {
		p.expectAccess(name, p.signToken(overrides), true)
	}
}
