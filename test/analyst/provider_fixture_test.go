package analyst_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

// signInFixture has three aggregators and an identity provider, all with TLS under the chain's root.
type signInFixture struct {
	accessFixture
	urls      []string // By aggregator.
	rootPath  string
	tlsConfig *tls.Config
	provider  *exec.Cmd
}

func startSignInChain(t *testing.T) *signInFixture {
	if _, err := os.Stat("provider/node_modules/oidc-provider"); err != nil {
		t.Skip("the provider is missing; run npm --prefix test/analyst/provider install")
	}
	file := buildDashboardChain(
		chainfile.FileStore{ID: "N1", Name: "Elm Square", Region: "north", TimeZone: "UTC"},
		chainfile.FileStore{ID: "N2", Name: "Oak Street", Region: "north", TimeZone: "UTC"},
		chainfile.FileStore{ID: "S1", Name: "Mill Park", Region: "south", TimeZone: "UTC"})
	cluster := clustertest.New(t, localcluster.Options{Chain: file, OmitGateways: true})
	f := &signInFixture{accessFixture: accessFixture{t, cluster}}
	f.rootPath = filepath.Join(f.BundleDirectory, bundle.AnalystAuthorityFile)
	for index, aggregator := range f.Aggregators {
		// Clients assume TLS for every host but "localhost", and a node serves it on every address but a loopback one.
		_, port, _ := net.SplitHostPort(aggregator.HTTPAddress)
		f.Chain.Aggregators[index].HTTPAddress, f.urls = "LOCALHOST:"+port, append(f.urls, "https://localhost:"+port+"/")
		aggregator.ExtraArguments = []string{"--http-listen", ":" + port}
		aggregator.Environment = []string{"SSL_CERT_FILE=" + f.rootPath}
	}
	requireNoError(t, f.RecreateChain(t.Context()))
	f.Chain.SignIn = &chain.SignIn{
		Issuer: f.startProvider(), ClientID: "public", APIAudience: "urn:storesum", Groups: []chain.SignInGroup{
			{ID: "office", HasAllStores: true}, {ID: "managers", Grant: chain.Grant{Stores: []string{"N2"}}},
			{ID: "south", Grant: chain.Grant{Regions: []string{"south"}}},
		},
	}
	for _, aggregator := range f.Aggregators {
		requireNoError(t, aggregator.Start())
	}
	f.waitForReplies(f.AnalystToken, "[N1 N2 S1]")
	requireNoError(t, f.ApplyChain(t.Context()))
	return f
}

func (f *signInFixture) startProvider() (issuer string) {
	keyPath, pemPath := filepath.Join(f.BundleDirectory, "authority", "ca.key"), filepath.Join(f.TempDir(), "server.pem")
	root, err := tls.LoadX509KeyPair(keyPath, keyPath)
	requireNoError(f, err)
	f.tlsConfig = &tls.Config{RootCAs: x509.NewCertPool()}
	f.tlsConfig.RootCAs.AddCert(root.Leaf)
	issued := issueCertificate(f.T, root, &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}})
	key, err := x509.MarshalPKCS8PrivateKey(issued.PrivateKey)
	requireNoError(f, err)
	requireNoError(f, os.WriteFile(pemPath, append(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}),
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: issued.Leaf.Raw})...), 0o600))

	f.provider = exec.CommandContext(f.Context(), "node", append([]string{"provider/provider.js", pemPath}, f.urls...)...)
	output, err := f.provider.StdoutPipe()
	requireNoError(f, err)
	f.provider.Stderr = f.provider.Stdout
	requireNoError(f, f.provider.Start())
	f.Cleanup(func() { _ = f.provider.Wait() }) // The end of the test's context kills it.
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if issuer, found := strings.CutPrefix(lines.Text(), "issuer "); found {
			return issuer
		}
		f.Log(lines.Text())
	}
	f.Fatal("the provider has exited")
	return ""
}

// queryStores returns the ids of the stores that a query with token selects, or its error.
func (f *signInFixture) queryStores(url, token string) string {
	endpoint := client.NewEndpoint(url, token, client.WithTLS(f.tlsConfig))
	defer endpoint.Close()
	var reply struct {
		StoreIDs []string `json:"store_ids"`
	}
	request := client.BatchRequest{Queries: []client.Query{{Range: "today"}}}
	err := endpoint.Call(f.Context(), http.MethodPost, "/v1/batch", request, &reply)
	if refusal, found := errors.AsType[*client.Error](err); found {
		return refusal.Code + ": " + refusal.Message
	}
	return fmt.Sprint(reply.StoreIDs, err)
}

// waitForReplies waits until queryStores has the text expected at each of urls, or at every aggregator.
func (f *signInFixture) waitForReplies(token, expected string, urls ...string) {
	f.Helper()
	ctx, cancel := context.WithTimeout(f.Context(), waitTimeout)
	defer cancel()
	if urls == nil {
		urls = f.urls
	}
	for _, url := range urls {
		requireNoError(f, localcluster.WaitUntil(ctx, func() error {
			if actual := f.queryStores(url, token); !strings.Contains(actual, expected) {
				return fmt.Errorf("%s replies %q, expected %q", url, actual, expected)
			}
			return nil
		}))
	}
}

// fetchAccessToken gets a token as a scheduled job would.
func (f *signInFixture) fetchAccessToken(audience string, scopes ...string) string {
	job := clientcredentials.Config{
		ClientID: "report-job", ClientSecret: "secret", TokenURL: f.Chain.SignIn.Issuer + "/token", Scopes: scopes,
		EndpointParams: url.Values{"resource": {audience}},
	}
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: f.tlsConfig}}
	defer httpClient.CloseIdleConnections()
	token, err := job.Token(context.WithValue(f.Context(), oauth2.HTTPClient, httpClient))
	requireNoError(f, err)
	return token.AccessToken
}

func (f *signInFixture) openBrowser() *page {
	// The provider's login page links a public font, which the browser must not fetch.
	onlyLoopback := chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE localhost, EXCLUDE 127.0.0.1")
	p := openTrustingPage(f.T, f.rootPath, onlyLoopback)
	p.url = f.urls[0]
	return p
}

// logIn goes from the sign-in form through the provider's login and consent pages.
func (p *page) logIn(login string) {
	p.t.Helper()
	p.click("#single-sign-on")
	p.waitForElement("input[name=login]")
	p.runActions(chromedp.SetValue(chromedp.CSS("input[name=login]"), login),
		chromedp.SetValue(chromedp.CSS("input[name=password]"), "password"))
	p.click("button.login-submit")
	p.click("input[value=consent] ~ button")
}

const tokenExpression = "sessionStorage.getItem('storesum.token')"

func (p *page) readToken() string {
	p.t.Helper()
	p.waitForValue(tokenExpression, "session")
	token, err := chromedp.Run(p.ctx, chromedp.Evaluate[string](tokenExpression))
	requireNoError(p.t, err)
	return token
}
