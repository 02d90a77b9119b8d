// Package pki creates and verifies the certificates of a chain, and defines the identities that they name.
package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"slices"
	"time"
)

const (
	OneDay = 24 * time.Hour
	// Backdating admits a certificate on a machine whose clock is behind.
	Backdating        = 30 * OneDay
	AuthorityValidity = 30 * 365 * OneDay
	// MaxServerLifetime is the most that Apple devices accept from NotBefore to NotAfter.
	MaxServerLifetime = 825 * OneDay
	// BundleValidity applies to a certificate from the operator, and RenewedValidity to one from an aggregator.
	BundleValidity  = 2 * 365 * OneDay
	RenewedValidity = 365 * OneDay
	// IssuerValidity covers a certificate that an aggregator issues on the last day of its own.
	IssuerValidity = BundleValidity + RenewedValidity
)

var loopbackHosts = []string{"localhost", "127.0.0.1", "::1"}

// Credential is a certificate with its key and any issuer certificate. All keys are P-256, which browsers accept.
type Credential struct {
	tls.Certificate
	// VerifyChain sets these fields.
	Identity Identity
	Root     *x509.Certificate
}

// GenerateKey cannot fail, because the system's random source does not.
func GenerateKey() *ecdsa.PrivateKey {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		panic(err)
	}
	return key
}

// BuildNodeTemplate describes a certificate that serves for sync, and for HTTP on hosts.
func BuildNodeTemplate(node Node, hosts []string, now time.Time, validity time.Duration) *x509.Certificate {
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: node.ID, OrganizationalUnit: []string{node.GetRole()}},
		NotBefore: now.Add(-Backdating), NotAfter: now.Add(validity),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range slices.Concat(loopbackHosts, hosts) {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template
}

// SignKey returns the certificate that c issues for publicKey.
func (c *Credential) SignKey(template *x509.Certificate, publicKey crypto.PublicKey) (*x509.Certificate, error) {
	encoded, err := x509.CreateCertificate(rand.Reader, template, c.Leaf, publicKey, c.PrivateKey)
	if err != nil {
		return nil, fmt.Errorf("issue a certificate for %q: %w", template.Subject, err)
	}
	return x509.ParseCertificate(encoded)
}

// IssueCredential is SignKey for a new key.
func (c *Credential) IssueCredential(template *x509.Certificate) (*Credential, error) {
	key := GenerateKey()
	certificate, err := c.SignKey(template, key.Public())
	if err != nil {
		return nil, err
	}
	return NewCredential(certificate, key), nil
}

func NewCredential(certificate *x509.Certificate, key crypto.PrivateKey) *Credential {
	pair := tls.Certificate{Certificate: [][]byte{certificate.Raw}, Leaf: certificate, PrivateKey: key}
	return &Credential{Certificate: pair}
}

// EncodePEM returns the certificates and then the key.
func (c *Credential) EncodePEM() []byte {
	return append(EncodeCertificates(c.Certificate.Certificate...), EncodeKey(c.PrivateKey)...)
}

func EncodeCertificates(certificates ...[]byte) (encoded []byte) {
	for _, certificate := range certificates {
		encoded = append(encoded, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})...)
	}
	return encoded
}

func EncodeKey(key crypto.PrivateKey) []byte {
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		panic(err) // PKCS #8 covers each key that this package generates or parses.
	}
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded})
}

// ReadSigner reads the credential of the authority or of an issuer.
func ReadSigner(path string) (*Credential, error) {
	pair, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return &Credential{Certificate: pair}, nil
}

// ReadCredential accepts an expired certificate, because a gateway must record sales without a valid one.
func ReadCredential(path string, roots *x509.CertPool) (*Credential, error) {
	loaded, err := ReadSigner(path)
	if err != nil {
		return nil, err
	}
	if err := loaded.VerifyChain(roots); err != nil {
		return nil, fmt.Errorf("verify %s with ca.pem: %w", path, err)
	}
	return loaded, nil
}

// VerifyChain verifies the certificates, whether or not they have expired, and sets identity and root.
func (c *Credential) VerifyChain(roots *x509.CertPool) error {
	issuers, err := x509.ParseCertificates(slices.Concat(c.Certificate.Certificate[1:]...))
	if err != nil {
		return err
	}
	chains, err := c.Leaf.Verify(x509.VerifyOptions{
		Roots: roots, Intermediates: BuildPool(issuers...), CurrentTime: c.Leaf.NotBefore,
		KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	})
	if err != nil {
		return err
	}
	c.Root = chains[0][len(chains[0])-1]
	c.Identity, err = ParseIdentity(c.Leaf)
	return err
}

func BuildPool(certificates ...*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate)
	}
	return pool
}

func (c *Credential) CoversHosts(hosts []string) bool {
	return !slices.ContainsFunc(hosts, func(host string) bool { return c.Leaf.VerifyHostname(host) != nil })
}
