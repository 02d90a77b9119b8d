package bundle

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"math/big"
	"path/filepath"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/pki"
	"github.com/storesum/storesum/internal/pki/subject"
	"github.com/storesum/storesum/internal/wire"
)

// maxIssuerBytes keeps a gateway's certificate chain under OpenSSL's default limit of 100 KiB. An issuer grows by one
// name constraint for each unrelated host.
const maxIssuerBytes = 96 << 10

// buildIssuerTemplate describes the intermediate authority with which an aggregator issues store certificates. Browsers
// and tills that trust the root check no revocation, so name constraints confine a stolen issuer to the domains and
// networks of the gateways, and exclude the aggregators. They are wider than the gateways' hosts, so that a new store
// seldom needs a new issuer.
func (a *authority) buildIssuerTemplate(aggregatorID string, hosts pki.IssuerHosts, now time.Time) *x509.Certificate {
	var serialBytes [16]byte
	rand.Read(serialBytes[:])
	serial := new(big.Int).SetBytes(serialBytes[:])
	template := &x509.Certificate{
		SerialNumber: serial,
		Subject: pkix.Name{
			CommonName: aggregatorID, OrganizationalUnit: []string{subject.IssuerRole}, SerialNumber: serial.Text(16),
		},
		NotBefore: a.Leaf.NotBefore, NotAfter: now.Add(pki.IssuerValidity),
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	hosts.AddConstraints(template)
	return template
}

// IssueCertificate answers the request of a gateway that TLS has authenticated as caller, and that serves tills on
// hosts. The caller of this method checks that caller.Serial is not revoked, and that a token is unused.
//
// A renewal takes two keys: that of an unexpired store certificate, and that of its origin. A stolen issuer can forge
// only the first, so the stores of a revoked issuer may still renew. A used token holds only the second.
func (b *Bundle) IssueCertificate(
	caller pki.Identity, request *wire.CertificateRequest, hosts []string, now time.Time,
) (*wire.CertificateReply, error) {
	publicKey, err := b.verifyRequest(caller, request)
	if err != nil {
		return nil, fmt.Errorf("invalid certificate request: %w", err)
	}
	const remedy = "copy " + IssuerFile + " and " + AuthorityFile + " from its bundle in the output directory"
	issuer, err := pki.ReadSigner(filepath.Join(b.directory, IssuerFile))
	if err != nil {
		return nil, fmt.Errorf("the aggregator has no issuer (%w); %s", err, remedy)
	}
	if slices.Contains(*b.revokedSerials.Load(), issuer.Leaf.Subject.SerialNumber) {
		return nil, fmt.Errorf("the aggregator's issuer is revoked; %s", remedy)
	}
	if size := len(issuer.Leaf.Raw); size > maxIssuerBytes {
		return nil, fmt.Errorf("the aggregator's issuer has %d bytes, and TLS clients accept %d; put the stores' "+
			"gateway_hosts under fewer domains and run storesum cluster renew for each aggregator, or copy the store's "+
			"bundle from the output directory", size, maxIssuerBytes)
	}
	template := pki.BuildNodeTemplate(pki.Node{ID: caller.ID}, hosts, now, pki.RenewedValidity)
	if template.NotAfter.After(issuer.Leaf.NotAfter) { // The store would be refused before its certificate says so.
		return nil, fmt.Errorf("the aggregator's issuer expires on %s, within a store certificate's validity; "+
			"run storesum cluster renew, and %s", issuer.Leaf.NotAfter.Format(time.DateOnly), remedy)
	}
	template.Subject.SerialNumber = caller.Serial
	certificate, err := issuer.SignKey(template, publicKey)
	if err != nil {
		return nil, err
	}
	reply := &wire.CertificateReply{Certificates: [][]byte{certificate.Raw, issuer.Leaf.Raw}}
	issued := &pki.Credential{Certificate: tls.Certificate{Certificate: reply.Certificates, Leaf: certificate}}
	if err := issued.VerifyChain(b.roots); err != nil {
		return nil, fmt.Errorf("the aggregator's issuer is outdated (%w); %s", err, remedy)
	}
	if caller.IsToken {
		reply.TokenKey = deriveTokenKey(b.OperatorToken, caller.Serial)
	}
	return reply, nil
}

func (b *Bundle) verifyRequest(caller pki.Identity, request *wire.CertificateRequest) (*ecdsa.PublicKey, error) {
	certificate, err := x509.ParseCertificate(request.Origin)
	if err != nil {
		return nil, err
	}
	origin := pki.NewCredential(certificate, nil)
	if err := origin.VerifyChain(b.roots); err != nil {
		return nil, err
	}
	identity := origin.Identity
	if identity.Serial != caller.Serial || identity.GetNode() != (pki.Node{ID: caller.ID}) {
		return nil, fmt.Errorf("origin is certificate %s of %s; expected %s of store %q",
			identity.Serial, identity.GetNode(), caller.Serial, caller.ID)
	}
	err = certificate.CheckSignature(x509.ECDSAWithSHA256, buildSignedMessage(request.PublicKey), request.Signature)
	if err != nil {
		return nil, err
	}
	parsed, _ := x509.ParsePKIXPublicKey(request.PublicKey)
	publicKey, isECDSA := parsed.(*ecdsa.PublicKey)
	if !isECDSA || publicKey.Curve != elliptic.P256() {
		return nil, errors.New("public_key is not a P-256 key")
	}
	digest := sha256.Sum256(buildPossessionMessage(request.Origin))
	if len(request.KeySignature) > 0 && !ecdsa.VerifyASN1(publicKey, digest[:], request.KeySignature) {
		return nil, errors.New("key_signature is not by public_key")
	}
	return publicKey, nil
}
