package bundle

import (
	"crypto"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/storesum/storesum/internal/pki"
	"github.com/storesum/storesum/internal/pki/subject"
	"github.com/storesum/storesum/internal/vfs"
)

// These files are in the output directory's authorityDirectory, and in no bundle.
const (
	authorityDirectory = "authority"
	authorityKeyFile   = "ca.key"
	issuedFile         = "issued.json"
)

const issuedFormat = 1

// authority is the chain's root certificate authority.
type authority struct {
	*pki.Credential
	directory string
	roots     *x509.CertPool
	issued    issuedList
}

// issuedList has every certificate that the authority has signed, so that revoking a node covers its earlier ones.
type issuedList struct {
	Format       int            `json:"format"`
	Certificates []pki.Identity `json:"certificates"`
	// ImplicitSerials has the certificates that were issued only because a bundle lacked a usable one. The operator has
	// not asked for them, so they readmit no node. It may omit those that a catalog lists.
	ImplicitSerials []string `json:"implicit_serials,omitempty"`
}

func createAuthority(directory, chainID string) error {
	if err := os.MkdirAll(directory, directoryMode); err != nil {
		return err
	}
	a := &authority{directory: directory}
	if err := a.recordIssued(nil); err != nil {
		return err
	}
	return a.saveRoot(&x509.Certificate{Subject: pkix.Name{CommonName: subject.RootPrefix + chainID}}, pki.GenerateKey())
}

// signRoot self-signs a root with the subject and key identifier of previous, under which a chain may have up to
// maxIssuerCount issuers. Under the same key, either root verifies each certificate that the authority signs.
func signRoot(previous *x509.Certificate, key crypto.Signer, maxIssuerCount int) (*x509.Certificate, error) {
	template := &x509.Certificate{
		Subject: previous.Subject, SubjectKeyId: previous.SubjectKeyId,
		NotBefore: time.Unix(0, 0), NotAfter: time.Now().Add(pki.AuthorityValidity),
		IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
		MaxPathLen: maxIssuerCount, MaxPathLenZero: maxIssuerCount == 0,
	}
	return pki.NewCredential(template, key).SignKey(template, key.Public())
}

// saveRoot replaces the root with one that permits issuers.
func (a *authority) saveRoot(previous *x509.Certificate, key crypto.Signer) error {
	root, err := signRoot(previous, key, 1)
	if err != nil {
		return err
	}
	a.Credential, a.roots = pki.NewCredential(root, key), pki.BuildPool(root)
	return vfs.ReplaceFile(filepath.Join(a.directory, authorityKeyFile), a.EncodePEM())
}

// permitsIssuers is false for a root of the first release, whose path length constraint is 0.
func permitsIssuers(root *x509.Certificate) bool { return !root.MaxPathLenZero }

func loadAuthority(directory string) (*authority, error) {
	root, err := pki.ReadSigner(filepath.Join(directory, authorityKeyFile))
	if err != nil {
		return nil, err
	}
	a := &authority{Credential: root, directory: directory, roots: pki.BuildPool(root.Leaf)}
	a.issued, err = readIssuedList(filepath.Join(directory, issuedFile))
	return a, err
}

// ReadIssued returns the certificates in a copy of the output directory's list, oldest first.
func ReadIssued(path string) ([]pki.Identity, error) {
	issued, err := readIssuedList(path)
	return issued.Certificates, err
}

func readIssuedList(path string) (issued issuedList, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return issuedList{}, err
	}
	err = json.Unmarshal(data, &issued)
	if err != nil || issued.Format != issuedFormat {
		return issuedList{}, fmt.Errorf("%s is not a certificate list of format %d", path, issuedFormat)
	}
	return issued, nil
}

// recordIssued precedes any other write of a new certificate, so that each can be revoked.
func (a *authority) recordIssued(identities []pki.Identity) error {
	a.issued.Format, a.issued.Certificates = issuedFormat, append(a.issued.Certificates, identities...)
	data, err := json.Marshal(a.issued)
	if err != nil {
		return err
	}
	return vfs.ReplaceFile(filepath.Join(a.directory, issuedFile), data)
}

// describeIssued returns the issuedList entry by which revoking node revokes issued.
func describeIssued(node pki.Node, issued *pki.Credential) pki.Identity {
	return pki.Identity{IsAggregator: node.IsAggregator, ID: node.ID, Serial: issued.Leaf.SerialNumber.Text(16)}
}
