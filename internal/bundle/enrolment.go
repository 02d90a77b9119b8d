package bundle

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/chain/signed"
	"github.com/storesum/storesum/internal/pki"
	"github.com/storesum/storesum/internal/vfs"
	"github.com/storesum/storesum/internal/wire"
)

// Enrolment is a parsed enrolment token.
type Enrolment struct {
	pki.Identity
	// Addresses holds sync addresses by aggregator id.
	Addresses map[string]string

	token  *wire.EnrolmentToken
	origin *pki.Credential
	roots  *x509.CertPool
}

// ParseEnrolment reads a token from Directory.CreateEnrolmentTokens.
func ParseEnrolment(text string) (*Enrolment, error) {
	token, err := decodeToken(text)
	if err != nil {
		return nil, fmt.Errorf("invalid enrolment token: %w", err)
	}
	root, rootErr := x509.ParseCertificate(token.Authority)
	certificate, certificateErr := x509.ParseCertificate(token.Certificate)
	key, keyErr := ecdsa.ParseRawPrivateKey(elliptic.P256(), token.Key)
	if err := errors.Join(rootErr, certificateErr, keyErr); err != nil {
		return nil, fmt.Errorf("invalid enrolment token: %w", err)
	}
	origin, roots := pki.NewCredential(certificate, key), pki.BuildPool(root)
	if err := origin.VerifyChain(roots); err != nil {
		return nil, fmt.Errorf("invalid enrolment token: %w", err)
	}
	return &Enrolment{origin.Identity, token.Addresses, token, origin, roots}, nil
}

// BuildSyncClientTLS is Bundle.BuildSyncClientTLS with the token's certificate.
func (e *Enrolment) BuildSyncClientTLS(aggregatorID string) *tls.Config {
	verifier := &Bundle{roots: e.roots}
	verifier.SetRevokedSerials(nil)
	config := verifier.BuildSyncClientTLS(aggregatorID)
	config.GetClientCertificate, config.Certificates = nil, []tls.Certificate{e.origin.Certificate}
	return config
}

// CreateBundle generates the store's key, has it certified, and writes the bundle at path. A rerun resumes it.
func (e *Enrolment) CreateBundle(path string, sendRequest RequestSender) error {
	directory, err := vfs.Lock(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	existing, err := pki.ReadCredential(filepath.Join(path, CertificateFile), e.roots)
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return fmt.Errorf("%s holds a damaged bundle or another chain's; use an empty directory: %w", path, err)
	case existing.Identity.GetNode() != e.GetNode():
		return fmt.Errorf("%s is the bundle of %s, and the token is for %s", path, existing.Identity.GetNode(), e.GetNode())
	case existing.Identity.Serial == e.Serial:
		return nil
	}
	keyName := e.Serial + pendingKeySuffix
	key, err := ensureKey(directory, keyName)
	if err != nil {
		return err
	}
	certificate, reply, err := requestCertificate(key, e.origin, e.roots, sendRequest)
	if err != nil {
		return err
	}
	files, err := e.buildFiles(reply, path)
	if err != nil {
		return err
	}
	for name, content := range files {
		if err := vfs.ReplaceFile(filepath.Join(path, name), content); err != nil {
			return err
		}
	}
	// CertificateFile comes last, because it marks the bundle as complete.
	if err := vfs.ReplaceFile(filepath.Join(path, CertificateFile), certificate); err != nil {
		return err
	}
	return directory.Remove(keyName)
}

// ensureKey makes the key durable before any aggregator binds the token to it, so that a lost reply wastes no token.
func ensureKey(directory vfs.Directory, name string) (*ecdsa.PrivateKey, error) {
	scalar, err := vfs.ReadFile(directory, name)
	if errors.Is(err, fs.ErrNotExist) {
		scalar, _ = pki.GenerateKey().Bytes() // It fails only for an unsupported curve.
		err = errors.Join(vfs.Replace(directory, name, scalar), directory.Sync())
	}
	if err != nil {
		return nil, err
	}
	return ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar)
}

// buildFiles returns the files of the bundle at path, other than CertificateFile.
func (e *Enrolment) buildFiles(reply *wire.CertificateReply, path string) (map[string][]byte, error) {
	catalog, catalogErr := e.decodeCatalog(reply)
	aead, cipherErr := newTokenCipher(reply.TokenKey)
	if err := errors.Join(catalogErr, cipherErr); err != nil {
		return nil, err
	}
	tokens, err := aead.Open(nil, nil, e.token.EncryptedTokens, nil)
	if err != nil {
		return nil, errors.New("the operator token was rotated after this enrolment token was created; ask for a new one")
	}
	posToken, adminToken, _ := strings.Cut(string(tokens), " ")
	encodedCatalog, err := catalog.Encode()
	return map[string][]byte{
		AuthorityFile:        pki.EncodeCertificates(e.token.Authority),
		originFile:           e.origin.EncodePEM(),
		catalogfile.FileName: encodedCatalog,
		POSTokenFile:         []byte(posToken + "\n"),
		AdminTokenFile:       []byte(addLocalSuffix(adminToken, path) + "\n"),
	}, err
}

func (e *Enrolment) decodeCatalog(reply *wire.CertificateReply) (content catalogfile.Content, err error) {
	if len(reply.SignedCatalog) == 0 {
		content.Catalog, err = chain.DecodeCatalog(reply.Catalog)
		return content, err
	}
	update, err := signed.DecodeUpdate(reply.SignedCatalog)
	if err != nil {
		return content, err
	}
	snapshot, err := signed.NewSnapshot(update, e.origin.Root.PublicKey.(*ecdsa.PublicKey))
	if err != nil {
		return content, err
	}
	return catalogfile.NewContent(snapshot)
}
