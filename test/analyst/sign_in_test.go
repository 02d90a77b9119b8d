package analyst_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestSignInSignOutAndRevocation(t *testing.T) {
	t.Parallel()
	f := startSignInChain(t)
	p := f.openBrowser()
	p.openPage("code=1&state=2")
	p.waitForText("#sign-in", "has not started that sign-in")

	p.openPage("page=stores")
	p.logIn("mia+managers+south")
	p.waitForText("tbody", "Oak Street", "Mill Park")
	p.waitForValue("location.search === '?page=stores'", "true")
	signedOut := p.readToken()
	f.waitForReplies(signedOut, "[N2 S1]")
	f.waitForReplies(signedOut[:len(signedOut)-4], "unauthorized: the session token is invalid")

	f.Chain.SignIn.Groups = f.Chain.SignIn.Groups[:2]
	requireNoError(t, f.ApplyChain(t.Context()))
	f.waitForReplies(signedOut, "[N2]")

	// An aggregator that misses the sign-out accepts the session at no time after its restart.
	f.Aggregators[2].Kill()
	p.click("#sign-out")
	p.click("button[name=logout]")
	requireNoError(t, f.Aggregators[2].Start())
	requireNoError(t, p.waitUntil(func() error {
		reply := f.queryStores(f.urls[2], signedOut)
		if strings.Contains(reply, "[N2]") {
			t.Error("a restarted aggregator accepts a signed-out session")
		} else if !strings.Contains(reply, "signed out") {
			return errors.New(reply)
		}
		return nil
	}))
	f.waitForReplies(signedOut, "unauthorized: the session has been signed out")

	p.logIn("ann+office")
	revoked := p.readToken()
	f.waitForReplies(revoked, "[N1 N2 S1]")
	f.runCommand(0, "cluster revoke-user Ann@example.com")
	f.waitForReplies(revoked, "unauthorized: the operator has revoked")
	p.openPage("")
	p.click("#single-sign-on") // The provider still has her session.
	f.waitForReplies(p.readToken(), "[N1 N2 S1]")
	p.click("#live ~ #sign-out")
	p.click("button[name=logout]")

	p.logIn("eve+south")
	p.waitForText("#sign-in", `"eve@example.com" is in none of the groups`)

	requireNoError(t, f.Aggregators[0].Stop())
	log, err := os.ReadFile(filepath.Join(f.Aggregators[0].DataDirectory, "audit", "requests-v1.jsonl"))
	requireNoError(t, err)
	for _, pattern := range []string{
		`"user:mia@example.com".*"subject":"mia\+managers\+south","session":"\w+".*/v1/sign-in/finish","outcome":"ok"`,
		`"user:mia@example.com".*"POST /v1/batch","outcome":"unauthorized"`,
		`"user:.*"POST /v1/sign-out"`,
		`"user:eve@example.com".*/v1/sign-in/finish","outcome":"forbidden"`,
	} {
		if !regexp.MustCompile(pattern).Match(log) || strings.Contains(string(log), signedOut) {
			t.Errorf("the audit log has a token, or lacks %s:\n%s", pattern, log)
		}
	}
}

func TestExpiredSessionIsRenewedOnlyByTheProvider(t *testing.T) {
	t.Parallel()
	f := startSignInChain(t)
	f.Chain.SignIn.ClientID, f.Chain.SignIn.SessionLifetime = "confidential", "5s"
	requireNoError(t, f.ApplyChain(t.Context()))
	secretPath := filepath.Join(t.TempDir(), "secret")
	requireNoError(t, os.WriteFile(secretPath, []byte("secret\n"), 0o600))
	for _, aggregator := range f.Aggregators {
		aggregator.ExtraArguments = append(aggregator.ExtraArguments, "--client-secret-file", secretPath)
		requireNoError(t, aggregator.Stop())
		requireNoError(t, aggregator.Start())
	}
	f.waitForReplies(f.AnalystToken, "[N1 N2 S1]")
	p := f.openBrowser()
	p.openPage("measure=net")
	p.logIn("mia+managers")
	first := p.readToken()

	// The page's own aggregator is down when the session expires, so the view continues on another one.
	p.waitForText("#location-path", "Oak Street")
	f.Aggregators[0].Kill()
	f.waitForReplies(first, "unauthorized: the token expired", f.urls[1:]...)
	p.waitForValue(fmt.Sprintf("!location.href.startsWith(%q) && %s && location.search", f.urls[0], tokenExpression),
		"?measure=net")
	p.waitForText("#location-path", "Oak Street")

	requireNoError(t, f.provider.Process.Kill())
	p.waitForValue("location.protocol === 'chrome-error:' || /not signed in/.test(document.body.innerText)", "true")
}

func TestAPIAcceptsAccessTokensOfTheProvider(t *testing.T) {
	t.Parallel()
	f := startSignInChain(t)
	token, brief := f.fetchAccessToken("urn:storesum"), f.fetchAccessToken("urn:storesum", "brief")
	f.waitForReplies(token, "[N2]")
	f.waitForReplies(brief, "expired")
	f.waitForReplies(f.fetchAccessToken("urn:payroll"), "unauthorized: the provider's token is invalid")
	f.waitForReplies(token[:len(token)-4], "unauthorized: the provider's token is invalid")

	requireNoError(t, f.provider.Process.Kill())
	f.Aggregators[2].Kill()
	requireNoError(t, f.Aggregators[2].Start())
	f.waitForReplies(token, "unavailable: the identity provider", f.urls[2])
	f.waitForReplies(token, "[N2]", f.urls[:2]...)
	f.runCommand(0, "cluster revoke-user report-job")
	f.waitForReplies(token, "unauthorized: the operator has revoked", f.urls[:2]...)
}

// providerPaths succeed only with a provider, so TestSignInMatchesOpenAPI covers them for TestServerMatchesOpenAPI.
var providerPaths = []string{"/v1/sign-in/start", "/v1/sign-in/finish", "/v1/sign-out"}

func TestSignInMatchesOpenAPI(t *testing.T) {
	t.Parallel()
	f := startSignInChain(t)
	jar, err := cookiejar.New(nil)
	requireNoError(t, err)
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: f.tlsConfig}, Jar: jar}
	defer httpClient.CloseIdleConnections()
	server := newCheckedServer(t, strings.TrimSuffix(f.urls[0], "/"), httpClient)
	var replies struct{ URL, Verifier, Token string }
	postJSON := func(path, body string) {
		reply, _ := server.callEndpoint("POST "+path, "", body, 200)
		requireNoError(t, json.Unmarshal([]byte(reply), &replies))
	}
	getFinalURL := func(response *http.Response, err error) *url.URL {
		requireNoError(t, err)
		requireNoError(t, response.Body.Close())
		return response.Request.URL
	}
	postJSON("/v1/sign-in/start", fmt.Sprintf(`{"redirect_uri":%q}`, f.urls[0]))
	location := getFinalURL(httpClient.Get(replies.URL)) //nolint:bodyclose // getFinalURL closes it.
	for _, prompt := range []string{"login", "consent"} {
		form := url.Values{"prompt": {prompt}, "login": {"ann+office"}, "password": {"password"}}
		location = getFinalURL(httpClient.PostForm(location.String(), form)) //nolint:bodyclose // As above.
	}
	callback := fmt.Sprintf(`{"redirect_uri":%q,"code":%q,"verifier":%q}`,
		f.urls[0], location.Query().Get("code"), replies.Verifier)
	postJSON("/v1/sign-in/finish", callback)
	server.callEndpoint("POST /v1/sign-out", replies.Token, "{}", 204)
	server.callEndpoint("POST /v1/sign-out", replies.Token, "{}", 401)
	server.callEndpoint("POST /v1/sign-out", f.AnalystToken, "{}", 400)
	server.callEndpoint("POST /v1/sign-in/finish", "", callback, 401) // A code works once.
	for _, path := range providerPaths {
		if !server.succeeded[server.document.Paths.Find(path).Post] {
			t.Errorf("no successful request covers POST %s", path)
		}
	}
}
