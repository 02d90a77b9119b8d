package bundle

import (
	"cmp"
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"github.com/storesum/storesum/internal/pki"
	"github.com/storesum/storesum/internal/vfs"
	"github.com/storesum/storesum/internal/wire"
)

const (
	// renewalMargin is the validity that a connected gateway always has left, and so how long it may then be offline.
	renewalMargin = 270 * pki.OneDay
	// renewalSpreadHours spreads the renewals of certificates that were issued together.
	renewalSpreadHours = 30 * 24
)

// RequestSender gets an aggregator's reply to request.
type RequestSender func(request *wire.CertificateRequest) (*wire.CertificateReply, error)

// CanRenew reports whether the bundle's root, which the store's tills trust too, accepts an aggregator as an issuer.
func (b *Bundle) CanRenew() bool { return permitsIssuers(b.certificate.getCurrent().Root) }

// IsRenewalDue reports whether the store, whose tills reach it on hosts, needs a new certificate at now.
func (b *Bundle) IsRenewalDue(now time.Time, hosts []string) bool {
	current := b.certificate.getCurrent()
	certificate := current.Leaf
	spread := time.Duration(certificate.SerialNumber.Uint64()%renewalSpreadHours) * time.Hour
	return certificate.NotAfter.Sub(now) < renewalMargin+spread ||
		certificate.NotAfter.Sub(certificate.NotBefore) > pki.MaxServerLifetime ||
		!current.CoversHosts(hosts)
}

// RenewCertificate replaces a store's CertificateFile with a new key and its certificate. A gateway and a relay
// may renew one bundle at the same time. Either certificate is valid.
func (b *Bundle) RenewCertificate(sendRequest RequestSender) (err error) {
	origin := b.certificate.getCurrent()
	if origin.Identity.IssuerID == "" {
		err = b.replaceCredential(originFile, origin.EncodePEM())
	} else {
		origin, err = pki.ReadCredential(filepath.Join(b.directory, originFile), b.roots)
	}
	if err != nil {
		return err
	}
	content, _, err := requestCertificate(pki.GenerateKey(), origin, b.roots, sendRequest)
	if err != nil {
		return err
	}
	return b.replaceCredential(CertificateFile, content)
}

// replaceCredential fails while another process runs it, since both would write one temporary file. The lock is on a
// file that no node replaces, and not on the directory, which can be a locked data directory too.
func (b *Bundle) replaceCredential(name string, content []byte) error {
	lock := flock.New(filepath.Join(b.directory, AuthorityFile), flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	if isLocked, err := lock.TryLock(); !isLocked {
		return cmp.Or(err, fmt.Errorf("another process is renewing the certificate in %s", b.directory))
	}
	return vfs.ReplaceFile(filepath.Join(b.directory, name), content)
}

// requestCertificate returns the verified content of a CertificateFile for key, and the reply that it came in.
func requestCertificate(
	key crypto.Signer, origin *pki.Credential, roots *x509.CertPool, sendRequest RequestSender,
) ([]byte, *wire.CertificateReply, error) {
	publicKey, err := x509.MarshalPKIXPublicKey(key.Public())
	if err != nil {
		return nil, nil, err
	}
	originKey := origin.PrivateKey.(crypto.Signer)
	signature, err := crypto.SignMessage(originKey, rand.Reader, buildSignedMessage(publicKey), crypto.SHA256)
	if err != nil {
		return nil, nil, err
	}
	keySignature, err := crypto.SignMessage(key, rand.Reader, buildPossessionMessage(origin.Leaf.Raw), crypto.SHA256)
	if err != nil {
		return nil, nil, err
	}
	request := &wire.CertificateRequest{
		ProtocolVersion: wire.ProtocolVersion,
		PublicKey:       publicKey, Origin: origin.Leaf.Raw, Signature: signature, KeySignature: keySignature,
	}
	reply, err := sendRequest(request)
	if err != nil {
		return nil, nil, err
	}
	content := append(pki.EncodeCertificates(reply.Certificates...), pki.EncodeKey(key)...)
	if err := verifyIssued(content, origin.Identity, roots); err != nil {
		return nil, nil, fmt.Errorf("the aggregator sent an unusable certificate: %w", err)
	}
	return content, reply, nil
}

func verifyIssued(content []byte, origin pki.Identity, roots *x509.CertPool) error {
	pair, err := tls.X509KeyPair(content, content)
	if err != nil {
		return err
	}
	issued := &pki.Credential{Certificate: pair}
	err = issued.VerifyChain(roots)
	if err == nil && (issued.Identity.GetNode() != origin.GetNode() || issued.Identity.Serial != origin.Serial) {
		return fmt.Errorf("its subject is %q; expected %s with serial %s", pair.Leaf.Subject, origin.GetNode(), origin.Serial)
	}
	return err
}

// buildSignedMessage has a prefix that no TLS handshake signs.
func buildSignedMessage(publicKey []byte) []byte {
	return append([]byte("storesum certificate request, format 1\x00"), publicKey...)
}

// buildPossessionMessage returns what the new key signs. It names the origin, so the signature serves no other token.
func buildPossessionMessage(origin []byte) []byte {
	return append([]byte("storesum key possession, format 2\x00"), origin...)
}

// ExpiryWarning is how long before its expiry a certificate is reported to the operator.
const ExpiryWarning = 60 * 24 * time.Hour
