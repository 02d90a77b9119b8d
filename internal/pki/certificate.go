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
	oneDay = 24 * time.Hour
	// backdating admits a certificate on a machine whose clock is behind.
	backdating        = 30 * oneDay
	authorityValidity = 30 * 365 * oneDay
	// maxServerLifetime is the most that Apple devices accept from NotBefore to NotAfter.
	maxServerLifetime = 825 * oneDay
	// bundleValidity applies to a certificate from the operator, and renewedValidity to one from an aggregator.
	bundleValidity  = 2 * 365 * oneDay
	renewedValidity = 365 * oneDay
	// issuerValidity covers a certificate that an aggregator issues on the last day of its own.
	issuerValidity = bundleValidity + renewedValidity
)

var loopbackHosts = []string{"localhost", "127.0.0.1", "::1"}

// credential is a certificate with its key and any issuer certificate. All keys are P-256, which browsers accept.
type credential struct {
	tls.Certificate
	// verifyChain sets these fields.
	identity Identity
	root     *x509.Certificate
}

// generateKey cannot fail, because the system's random source does not.
func generateKey() *ecdsa.PrivateKey {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		panic(err)
	}
	return key
}

// buildNodeTemplate describes a certificate that serves for sync, and for HTTP on hosts.
func buildNodeTemplate(node Node, hosts []string, now time.Time, validity time.Duration) *x509.Certificate {
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: node.ID, OrganizationalUnit: []string{node.getRole()}},
		NotBefore: now.Add(-backdating), NotAfter: now.Add(validity),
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

// signKey returns the certificate that c issues for publicKey.
func (c *credential) signKey(template *x509.Certificate, publicKey crypto.PublicKey) (*x509.Certificate, error) {
	encoded, err := x509.CreateCertificate(rand.Reader, template, c.Leaf, publicKey, c.PrivateKey)
	if err != nil {
		return nil, fmt.Errorf("issue a certificate for %q: %w", template.Subject, err)
	}
	return x509.ParseCertificate(encoded)
}

// issueCredential is signKey for a new key.
func (c *credential) issueCredential(template *x509.Certificate) (*credential, error) {
	key := generateKey()
	certificate, err := c.signKey(template, key.Public())
	if err != nil {
		return nil, err
	}
	return newCredential(certificate, key), nil
}

func newCredential(certificate *x509.Certificate, key crypto.PrivateKey) *credential {
	pair := tls.Certificate{Certificate: [][]byte{certificate.Raw}, Leaf: certificate, PrivateKey: key}
	return &credential{Certificate: pair}
}

// encodePEM returns the certificates and then the key.
func (c *credential) encodePEM() []byte {
	return append(encodeCertificates(c.Certificate.Certificate...), encodeKey(c.PrivateKey)...)
}

func encodeCertificates(certificates ...[]byte) (encoded []byte) {
	for _, certificate := range certificates {
		encoded = append(encoded, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})...)
	}
	return encoded
}

func encodeKey(key crypto.PrivateKey) []byte {
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		panic(err) // PKCS #8 covers each key that this package generates or parses.
	}
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded})
}

// readSigner reads the credential of the authority or of an issuer.
func readSigner(path string) (*credential, error) {
	pair, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return &credential{Certificate: pair}, nil
}

// readCredential accepts an expired certificate, because a gateway must record sales without a valid one.
func readCredential(path string, roots *x509.CertPool) (*credential, error) {
	loaded, err := readSigner(path)
	if err != nil {
		return nil, err
	}
	if err := loaded.verifyChain(roots); err != nil {
		return nil, fmt.Errorf("verify %s with %s: %w", path, AuthorityFile, err)
	}
	return loaded, nil
}

// verifyChain verifies the certificates, whether or not they have expired, and sets identity and root.
func (c *credential) verifyChain(roots *x509.CertPool) error {
	issuers, err := x509.ParseCertificates(slices.Concat(c.Certificate.Certificate[1:]...))
	if err != nil {
		return err
	}
	chains, err := c.Leaf.Verify(x509.VerifyOptions{
		Roots: roots, Intermediates: buildPool(issuers...), CurrentTime: c.Leaf.NotBefore,
		KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	})
	if err != nil {
		return err
	}
	c.root = chains[0][len(chains[0])-1]
	c.identity, err = ParseIdentity(c.Leaf)
	return err
}

func buildPool(certificates ...*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate)
	}
	return pool
}

func (c *credential) coversHosts(hosts []string) bool {
	return !slices.ContainsFunc(hosts, func(host string) bool { return c.Leaf.VerifyHostname(host) != nil })
}
