package bundle

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/pki"
	"github.com/storesum/storesum/internal/wire"
)

func openDirectory(t testing.TB, path string) *Directory {
	directory, err := OpenDirectory(path)
	requireNoError(t, err)
	t.Cleanup(func() { directory.Close() })
	return directory
}

// connectToIssuer returns a sender that authenticates to aggregator by a real handshake. The issuer's clock shows now.
func connectToIssuer(t testing.TB, aggregator *Bundle, config *tls.Config, now time.Time) RequestSender {
	return func(request *wire.CertificateRequest) (*wire.CertificateReply, error) {
		server := aggregator.BuildSyncServerTLS()
		server.Time = func() time.Time { return now }
		state, err := runHandshake(t, server, config)
		if err != nil {
			return nil, err
		}
		caller, err := pki.ParseIdentity(state.PeerCertificates[0])
		if err != nil {
			return nil, err
		}
		catalog := aggregator.Catalog.ForStore(chain.NewIndex(aggregator.Catalog).Stores[caller.ID])
		reply, err := aggregator.IssueCertificate(caller, request, catalog.Stores[0].GatewayHosts, now)
		if err == nil {
			reply.Catalog, err = chain.EncodeCatalog(catalog)
		}
		return reply, err
	}
}

func renewAt(t testing.TB, store, aggregator *Bundle, now time.Time) error {
	return store.RenewCertificate(connectToIssuer(t, aggregator, store.BuildSyncClientTLS(aggregator.ID), now))
}

func createToken(t testing.TB, directory *Directory, storeID string, validity time.Duration) string {
	tokens, err := directory.CreateEnrolmentTokens([]string{storeID}, time.Now().Add(validity))
	requireNoError(t, err)
	return tokens[0]
}

func enrolStore(t testing.TB, token string, aggregator *Bundle, path string) error {
	enrolment, err := ParseEnrolment(token)
	if err != nil {
		return err
	}
	config := enrolment.BuildSyncClientTLS(aggregator.ID)
	return enrolment.CreateBundle(path, connectToIssuer(t, aggregator, config, time.Now()))
}

func connectHTTPS(t *testing.T, store *Bundle, roots *x509.CertPool, host string) error {
	_, err := runHandshake(t, store.buildHTTPServerTLS(), &tls.Config{RootCAs: roots, ServerName: host})
	return err
}

func TestEnrolmentCreatesBundleWithItsOwnKey(t *testing.T) {
	output, path := createChain(t), t.TempDir()
	directory, aggregator := openDirectory(t, output), mustLoad(t, output, "aggregators/agg-1")
	token := createToken(t, directory, "agg-0", time.Hour)
	for _, spelling := range []string{"agg-0\t" + token[:70] + "\r\n " + token[70:] + "\n", `"` + token + `"`} {
		requireNoError(t, enrolStore(t, spelling, aggregator, path))
	}
	store, copied := mustLoad(t, path, ""), mustLoad(t, output, "stores/agg-0")
	if store.POSToken != copied.POSToken || store.AdminToken != copied.AdminToken {
		t.Error("the enrolled bundle has other bearer tokens than the output directory")
	}
	identity := store.GetIdentity()
	if identity.IsToken || identity.IssuerID != "agg-1" ||
		!identity.IsRevoked(directory.ListSerials(pki.Node{ID: "agg-0"})) {
		t.Errorf("identity = %+v; expected a store certificate from agg-1 that the store's serials revoke", identity)
	}
	if keys, _ := filepath.Glob(filepath.Join(path, "*"+pendingKeySuffix)); len(keys) > 0 {
		t.Errorf("the enrolment left %v", keys)
	}
	requireNoError(t, connectHTTPS(t, store, copied.roots, "till.example"))

	for expected, text := range map[string]string{
		"truncated":          token[:len(token)-3],
		"expected one token": token + "\n" + token,
		"is the bundle of":   createToken(t, directory, "S1", time.Hour),
		"expired":            createToken(t, directory, "agg-0", -time.Hour),
	} {
		expectError(t, enrolStore(t, text, aggregator, path), expected)
	}
	aggregator.OperatorToken = "rotated"
	expectError(t, enrolStore(t, token, aggregator, t.TempDir()), "operator token was rotated")
}

func TestEnrolmentResumesWithTheSameKey(t *testing.T) {
	enrolment, err := ParseEnrolment(createToken(t, openDirectory(t, createChain(t)), "S1", time.Hour))
	requireNoError(t, err)
	keys, path := map[string]bool{}, t.TempDir()
	for _, path := range []string{path, path, t.TempDir()} {
		err := enrolment.CreateBundle(path, func(request *wire.CertificateRequest) (*wire.CertificateReply, error) {
			keys[string(request.PublicKey)] = true
			return nil, errors.New("the reply was lost")
		})
		expectError(t, err, "the reply was lost")
	}
	if len(keys) != 2 {
		t.Errorf("two directories asked for %d keys", len(keys))
	}
}

func TestRenewalKeepsTheMarginForYears(t *testing.T) {
	output := createChain(t)
	store, aggregator := mustLoad(t, output, "stores/S1"), mustLoad(t, output, "aggregators/agg-0")
	origin, renewalCount := store.GetIdentity(), 0
	directory, node := openDirectory(t, output), pki.Node{IsAggregator: true, ID: aggregator.ID}
	for day := range 5 * 365 {
		now := time.Now().AddDate(0, 0, day)
		expiry, err := directory.ReadCertificateExpiry(node)
		requireNoError(t, err)
		if expiry.Before(now) {
			expectError(t, renewAt(t, store, aggregator, now), "issuer expires on")
			requireNoError(t, directory.ReissueBundles([]pki.Node{node}, now))
		}
		if store.IsRenewalDue(now, nil) {
			requireNoError(t, renewAt(t, store, aggregator, now))
			renewalCount++
		}
		certificate := store.certificate.getCurrent().Leaf
		lifetime := certificate.NotAfter.Sub(certificate.NotBefore)
		if certificate.NotAfter.Sub(now) < 270*pki.OneDay || lifetime > 825*pki.OneDay ||
			store.GetIdentity().Serial != origin.Serial {
			t.Fatalf("day %d: certificate %+v has lifetime %s", day, store.GetIdentity(), lifetime)
		}
	}
	if renewalCount < 14 || renewalCount > 22 {
		t.Errorf("%d renewals; expected one each 65 to 95 days after the first 15 months", renewalCount)
	}
}

func TestIssuerIsConfinedToStores(t *testing.T) {
	output := createChain(t)
	store, aggregator := mustLoad(t, output, "stores/S1"), mustLoad(t, output, "aggregators/agg-0")
	issuer, err := pki.ReadSigner(filepath.Join(output, "aggregators/agg-1", IssuerFile))
	requireNoError(t, err)
	issueFor := func(node pki.Node, hosts ...string) (*pki.Credential, error) {
		template := pki.BuildNodeTemplate(node, hosts, time.Now(), pki.OneDay)
		template.Subject.SerialNumber = store.GetIdentity().Serial
		issued, err := issuer.IssueCredential(template)
		requireNoError(t, err)
		issued.Certificate.Certificate = append(issued.Certificate.Certificate, issuer.Leaf.Raw)
		return issued, issued.VerifyChain(store.roots)
	}
	_, err = issueFor(pki.Node{IsAggregator: true, ID: "agg-0"})
	expectError(t, err, "only store certificates")
	for _, host := range []string{"www.example.org", "192.0.2.1"} {
		_, err = issueFor(pki.Node{ID: "S1"}, host)
		expectError(t, err, "not permitted")
	}

	// A certificate alone, without the key of its origin, cannot be renewed.
	issued, err := issueFor(pki.Node{ID: "S1"})
	requireNoError(t, err)
	sendRequest := func(request *wire.CertificateRequest) (*wire.CertificateReply, error) {
		return aggregator.IssueCertificate(issued.Identity, request, nil, time.Now())
	}
	for expected, origin := range map[string]*pki.Credential{
		"unknown authority":    issued,
		"verification failure": pki.NewCredential(store.certificate.getCurrent().Leaf, issued.PrivateKey),
		`of store "agg-0"`:     mustLoad(t, output, "stores/agg-0").certificate.getCurrent(),
	} {
		_, _, err := requestCertificate(pki.GenerateKey(), origin, store.roots, sendRequest)
		expectError(t, err, expected)
	}

	readmitted := mustLoad(t, output, "aggregators/agg-1")
	readmitted.SetRevokedSerials([]string{issued.Identity.IssuerSerial})
	expectError(t, renewAt(t, store, readmitted, time.Now()), "issuer is revoked")
}

func TestIssuerCoversEnclosingDomainsAndNetworks(t *testing.T) {
	a := openDirectory(t, createChain(t)).authority
	catalog := &chain.Catalog{Stores: []chain.Store{{GatewayHosts: []string{
		"GW.s1.Example.co.uk", "gw.s1.lan", "gateway", "-till_1", "10.1.2.3", "192.0.2.7", "fd00::1",
	}}}}
	for _, host := range []string{"Agg.example.co.uk", "10.0.0.5", "[fd00::5]", "s1.lan", "10.1.2.3", "127.0.0.1"} {
		catalog.Aggregators = append(catalog.Aggregators, chain.Aggregator{HTTPAddress: host + ":7500"})
	}
	issuer, err := a.IssueCredential(a.buildIssuerTemplate("agg-0", pki.ListIssuerHosts(catalog), time.Now()))
	requireNoError(t, err)
	if !issuer.Leaf.PermittedDNSDomainsCritical {
		t.Error("the name constraints are not critical, so a client may ignore them")
	}
	for host, expected := range map[string]bool{
		"gw.s2.example.co.uk": true, "gw.s2.lan": true, "gateway": true, "10.9.9.9": true, "192.0.2.7": true, "fd00::2": true,
		"other.co.uk": false, "192.0.2.8": false, "192.168.1.1": false, "gw2": false,
		"agg.example.co.uk": false, "10.0.0.5": false, "fd00::5": false, "gw.s1.lan": true, "10.1.2.3": true,
	} {
		issued, err := issuer.IssueCredential(
			pki.BuildNodeTemplate(pki.Node{ID: "S1"}, []string{host}, time.Now(), pki.OneDay),
		)
		requireNoError(t, err)
		_, err = issued.Leaf.Verify(x509.VerifyOptions{Roots: a.roots, Intermediates: pki.BuildPool(issuer.Leaf)})
		if pki.PermitsHost(issuer.Leaf, host) != expected || (err == nil) != expected {
			t.Errorf("%s: verification error %v; expected permitted = %t", host, err, expected)
		}
	}
	template := pki.BuildNodeTemplate(pki.Node{ID: "S1"}, []string{"*.example.co.uk"}, time.Now(), pki.OneDay)
	wildcard, err := issuer.IssueCredential(template)
	requireNoError(t, err)
	_, err = wildcard.Leaf.Verify(x509.VerifyOptions{Roots: a.roots, Intermediates: pki.BuildPool(issuer.Leaf)})
	expectError(t, err, "excluded")
}

// testdata/output-v1 is the output directory that the first release wrote for chainText. Its keys protect nothing.
func TestFirstReleaseUpgradesToSelfRenewal(t *testing.T) {
	output := t.TempDir()
	requireNoError(t, os.CopyFS(output, os.DirFS("testdata/output-v1")))
	before, oldStore := readTree(t, output), mustLoad(t, output, "stores/agg-0")
	issuedAt := oldStore.certificate.getCurrent().Leaf.NotBefore.Add(pki.Backdating)
	requireNoError(t, runInit(t, chainText, output))
	for path, content := range readTree(t, output) {
		if strings.HasSuffix(path, ".pem") && path != AnalystAuthorityFile && content != before[path] {
			t.Errorf("init changed %s before the tills have a new root", path)
		}
	}
	directory := openDirectory(t, output)
	_, err := directory.CreateEnrolmentTokens([]string{"S1"}, time.Now())
	if !errors.Is(err, ErrAuthorityOutdated) || oldStore.CanRenew() {
		t.Fatalf("before the upgrade: token error %v, CanRenew %t", err, oldStore.CanRenew())
	}

	requireNoError(t, directory.UpgradeAuthority())
	store, aggregator := mustLoad(t, output, "stores/agg-0"), mustLoad(t, output, "aggregators/agg-0")
	if !store.CanRenew() || !store.IsRenewalDue(issuedAt, nil) || store.GetIdentity() != oldStore.GetIdentity() {
		t.Fatal("expected the certificate of 1,855 days to stay, and to be due")
	}
	requireNoError(t, store.RenewCertificate(func(request *wire.CertificateRequest) (*wire.CertificateReply, error) {
		return aggregator.IssueCertificate(store.GetIdentity(), request, []string{"till.example"}, time.Now())
	}))
	requireNoError(t, connectHTTPS(t, store, store.roots, "till.example"))
	expectError(t, connectHTTPS(t, store, oldStore.roots, "till.example"), "path length")

	// A gateway that keeps the old root accepts an aggregator that is renewed under the new one.
	requireNoError(t, directory.ReissueBundles([]pki.Node{{IsAggregator: true, ID: "agg-0"}}, time.Now()))
	requireNoError(t, oldStore.verifyAggregator(aggregator.certificate.getCurrent().Leaf, "agg-0", nil))
}
