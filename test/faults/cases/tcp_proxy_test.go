package cases

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/tools/localcluster"
)

// requireOperatorIsRemote calls the gateway of s through a TCP proxy, with the output directory's admin token.
func (f *fixture) requireOperatorIsRemote(s *store) {
	link := localcluster.NewLink()
	defer link.Close()
	address, err := link.AddProxy(s.HTTPAddress)
	f.requireNoError(err)
	token, err := bundle.ReadToken(filepath.Join(f.BundleDirectory, "stores", s.ID, bundle.AdminTokenFile))
	f.requireNoError(err)
	operator := client.NewGateway(address, token)
	defer operator.Close()
	_, err = operator.ListTransactions(f.ctx, []string{formatDate(0)})
	f.requireRefusal(err, http.StatusForbidden, client.CodeForbidden)
	_, err = operator.GetStatus(f.ctx)
	f.requireNoError(err)
}

func TestOperatorBehindATCPProxyListsNoReceipts(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1, aggregatorCount: 1})
	s := f.stores[0]
	s.Kill()
	// The gateway process, and not the fixture, must be the first to load the copy.
	bundlePath := f.copyDirectory(s.BundleDirectory)
	s.ExtraArguments = append(s.ExtraArguments, "--bundlePath", bundlePath)
	f.requireNoError(s.Restart(f.ctx))
	f.requireOperatorIsRemote(s)

	token, err := bundle.ReadToken(filepath.Join(bundlePath, bundle.AdminTokenFile))
	f.requireNoError(err)
	f.requireNoError(s.Wipe())
	f.requireNoError(s.Restart(f.ctx))
	_, err = client.NewGateway(s.HTTPAddress, token).ListTransactions(f.ctx, []string{formatDate(0)})
	f.requireNoError(err)
}

// Only the data directory then has the local token. See journal/bugs/access.md#tcp-proxy-makes-callers-local.
func TestOperatorBehindATCPProxyListsNoReceiptsOfAGatewayInTheOutputDirectory(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1, aggregatorCount: 1})
	f.requireOperatorIsRemote(f.stores[0])
}

// A bundle that was copied again has no suffix in its file, like one that the gateway cannot write.
func TestCommandsAtTheStoreStayLocalWithoutTheSuffixInTheBundle(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1, aggregatorCount: 1})
	s := f.stores[0]
	issuedToken, _, _ := strings.Cut(s.AdminToken, ".local-")
	s.BundleDirectory = f.copyDirectory(s.BundleDirectory)
	f.requireNoError(s.Restart(f.ctx))
	tokenPath := filepath.Join(s.BundleDirectory, bundle.AdminTokenFile)
	f.requireNoError(os.WriteFile(tokenPath, []byte(issuedToken+"\n"), 0o600))
	s.recordHours(1)

	_, err := client.NewGateway(s.HTTPAddress, issuedToken).Settle(f.ctx)
	f.requireRefusal(err, http.StatusForbidden, client.CodeForbidden)
	output := f.runCommand("settle", "--bundle", s.BundleDirectory, "--gateway", s.HTTPAddress)
	if !strings.Contains(output, "withheld 0") {
		t.Errorf("settle forced no release: %s", output)
	}

	f.requireNoError(s.Restart(f.ctx))
	token, err := bundle.ReadToken(tokenPath)
	f.requireNoError(err)
	_, err = client.NewGateway(s.HTTPAddress, token).ListTransactions(f.ctx, []string{formatDate(0)})
	f.requireNoError(err)
}
