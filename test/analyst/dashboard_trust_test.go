package analyst_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

// openTrustingPage opens a browser that has imported the root at rootPath, as its user would.
func openTrustingPage(t *testing.T, rootPath string, options ...chromedp.ExecAllocatorOption) *page {
	if _, err := exec.LookPath("certutil"); err != nil {
		t.Skip("certutil is not on PATH")
	}
	homeDirectory := t.TempDir()
	database := filepath.Join(homeDirectory, ".pki", "nssdb")
	requireNoError(t, os.MkdirAll(database, 0o700))
	for _, arguments := range [][]string{{"-N", "--empty-password"}, {"-A", "-n", "chain", "-t", "C,,", "-i", rootPath}} {
		arguments = append(arguments, "-d", "sql:"+database)
		output, err := exec.CommandContext(t.Context(), "certutil", arguments...).CombinedOutput()
		if err != nil {
			t.Fatalf("certutil %s: %v: %s", arguments, err, output)
		}
	}
	return openPage(t, append(options, chromedp.Env("HOME="+homeDirectory))...)
}

func issueCertificate(t *testing.T, signer tls.Certificate, template *x509.Certificate) tls.Certificate {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	requireNoError(t, err)
	template.NotBefore, template.NotAfter = time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
	encoded, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	requireNoError(t, err)
	leaf, err := x509.ParseCertificate(encoded)
	requireNoError(t, err)
	return tls.Certificate{Certificate: append([][]byte{encoded}, signer.Certificate...), PrivateKey: key, Leaf: leaf}
}

// The issuers of the second release exclude no host of an aggregator, and stay valid for 30 years.
func TestBrowserWithAnalystRootRefusesEveryIssuer(t *testing.T) {
	t.Parallel()
	file := buildDashboardChain(chainfile.FileStore{ID: "N1", Region: "north", TimeZone: "UTC"})
	directory := clustertest.New(t, localcluster.Options{Chain: file}).BundleDirectory
	keyPath := filepath.Join(directory, "authority", "ca.key")
	root, err := tls.LoadX509KeyPair(keyPath, keyPath)
	requireNoError(t, err)
	issuer := issueCertificate(t, root, &x509.Certificate{
		Subject: pkix.Name{CommonName: "issuer"}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, "<p>accepted")
	}))
	server.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	server.TLS = &tls.Config{Certificates: []tls.Certificate{issueCertificate(t, issuer, &x509.Certificate{
		DNSNames: []string{"agg-0.localhost"}, Subject: pkix.Name{CommonName: "agg-0"},
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	})}}
	server.StartTLS()
	defer server.Close()
	navigate := chromedp.Navigate(strings.Replace(server.URL, "127.0.0.1", "agg-0.localhost", 1))

	p := openTrustingPage(t, filepath.Join(directory, bundle.AuthorityFile))
	p.runActions(navigate)
	p.waitForText("p", "accepted")

	p = openTrustingPage(t, filepath.Join(directory, bundle.AnalystAuthorityFile))
	if err := chromedp.Do(p.ctx, navigate); err == nil || !strings.Contains(err.Error(), "ERR_CERT_") {
		t.Errorf("the navigation returned %v, expected a certificate error", err)
	}
}
