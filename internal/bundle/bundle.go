// Package bundle writes and loads node bundles: the catalog, certificate and tokens that one node needs.
package bundle

import (
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/chain/signed"
	"github.com/storesum/storesum/internal/vfs"
)

// The files of a bundle. The output directory has the catalog and the first three too.
const (
	AuthorityFile     = "ca.pem"
	AnalystTokenFile  = "analyst.token"
	OperatorTokenFile = "operator.token"
	// CertificateFile holds the node's certificate and private key together, so that one rename renews both.
	CertificateFile = "node.pem"
	POSTokenFile    = "pos.token"
	AdminTokenFile  = "admin.token"
	shopperKeyFile  = "shopper.key"
	// IssuerFile holds the certificate and key with which an aggregator issues store certificates.
	IssuerFile = "issuer.pem"
	// originFile holds a store's origin certificate and key, once CertificateFile is from an aggregator.
	originFile       = "origin.pem"
	pendingKeySuffix = ".pending-key"
)

const shopperKeyBytes = 32

// Bundle is one node's configuration. Its methods are safe for concurrent use.
type Bundle struct {
	ID           string
	IsAggregator bool
	// Content is the catalog that the bundle was written with. A store's has only that store.
	catalogfile.Content

	// Set for an aggregator.
	AnalystToken, OperatorToken string
	// Set for a store.
	POSToken, AdminToken string
	// LocalSuffix follows AdminToken in the file of an installed bundle; see EnsureLocalSuffix.
	LocalSuffix string
	// ShopperKey is nil unless the bundle is from a release whose gateways did not generate their own key.
	ShopperKey []byte

	directory      string
	roots          *x509.CertPool
	certificate    *certificateSource
	sessions       tls.ClientSessionCache
	revokedSerials atomic.Pointer[[]string]
	revocations    *Revocations
}

// Load reads and checks the bundle in directory.
func Load(directory string) (*Bundle, error) { return LoadForNode(directory, "") }

// LoadForNode is Load for a node, whose dataDirectory has two more copies of the catalog.
func LoadForNode(directory, dataDirectory string) (*Bundle, error) {
	bundle := &Bundle{sessions: tls.NewLRUClientSessionCache(0)}
	if err := bundle.loadFiles(directory, dataDirectory); err != nil {
		return nil, fmt.Errorf("load bundle %s (expected aggregators/ID or stores/ID from storesum init, "+
			"or the --bundle of storesum enrol): %w", directory, err)
	}
	return bundle, nil
}

func (b *Bundle) loadFiles(directory, dataDirectory string) (err error) {
	b.directory = directory
	b.roots, err = ReadRoots(filepath.Join(directory, AuthorityFile))
	if err != nil {
		return err
	}
	b.certificate, err = newCertificateSource(filepath.Join(directory, CertificateFile), b.roots)
	if err != nil {
		return err
	}
	b.Content, err = b.readCatalog(dataDirectory)
	if err != nil {
		return err
	}
	b.SetRevokedSerials(b.Catalog.RevokedSerials)
	b.ID, b.IsAggregator = b.GetIdentity().ID, b.GetIdentity().IsAggregator
	readToken := func(name string) string {
		token, tokenErr := ReadToken(filepath.Join(directory, name))
		err = errors.Join(err, tokenErr)
		return token
	}
	if b.IsAggregator {
		if b.Catalog.GetAggregator(b.ID) == nil {
			return fmt.Errorf("%s does not list aggregator %q", catalogfile.FileName, b.ID)
		}
		b.AnalystToken, b.OperatorToken = readToken(AnalystTokenFile), readToken(OperatorTokenFile)
		return errors.Join(err, b.loadRevocations())
	}
	if len(b.Catalog.Stores) != 1 || b.Catalog.Stores[0].ID != b.ID {
		return fmt.Errorf("%s is not the catalog of store %q", catalogfile.FileName, b.ID)
	}
	b.POSToken = readToken(POSTokenFile)
	b.AdminToken, b.LocalSuffix = splitAdminToken(readToken(AdminTokenFile))
	if _, statErr := os.Stat(filepath.Join(directory, shopperKeyFile)); statErr != nil {
		return err
	}
	shopperKey, decodeErr := hex.DecodeString(readToken(shopperKeyFile))
	if err == nil && (decodeErr != nil || len(shopperKey) != shopperKeyBytes) {
		return fmt.Errorf("%s is not %d bytes in hexadecimal", shopperKeyFile, shopperKeyBytes)
	}
	b.ShopperKey = shopperKey
	return err
}

// GetRootKey returns the key that verifies the chain's signed catalogs.
func (b *Bundle) GetRootKey() *ecdsa.PublicKey {
	return b.certificate.getCurrent().Root.PublicKey.(*ecdsa.PublicKey)
}

// GetInstalledDirectory returns the bundle's directory, or "" if that is in the output directory, where no node writes.
func (b *Bundle) GetInstalledDirectory() string {
	if isInOutputDirectory(b.directory) {
		return ""
	}
	return b.directory
}

// SaveSnapshot replaces the catalog file of an aggregator's bundle, unless that is in the output directory, where the
// operator's commands keep it current. It leaves Content as it was loaded. Callers serialize calls.
func (b *Bundle) SaveSnapshot(snapshot *signed.Snapshot) error {
	if isInOutputDirectory(b.directory) {
		return nil
	}
	data, err := catalogfile.Content{Snapshot: snapshot}.Encode()
	if err != nil {
		return err
	}
	return vfs.ReplaceFile(filepath.Join(b.directory, catalogfile.FileName), data)
}

// ReadToken returns the content of a token file without surrounding space. An empty file is an error.
func ReadToken(path string) (string, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	token := strings.TrimSpace(strings.TrimPrefix(string(data), "\ufeff"))
	if token == "" {
		return "", fmt.Errorf("%s is empty", path)
	}
	return token, nil
}

// ReadRoots returns the certificate authorities in a PEM file.
func ReadRoots(path string) (*x509.CertPool, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(data) {
		return nil, fmt.Errorf("%s has no PEM certificate", path)
	}
	return roots, nil
}

func (b *Bundle) loadRevocations() error {
	saved := &Revocations{}
	data, err := os.ReadFile(filepath.Join(b.directory, revocationsFile))
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case json.Unmarshal(data, saved) != nil || saved.Format != revocationsFormat:
		return fmt.Errorf("%s is damaged, or not of format %d; delete it, and copy the node's bundle again",
			revocationsFile, revocationsFormat)
	}
	b.revocations = saved
	return nil
}

// GetRevocations returns the content of an aggregator's revocationsFile.
func (b *Bundle) GetRevocations() *Revocations { return b.revocations }
