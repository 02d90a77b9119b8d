package pki

import (
	"crypto/x509"
	"fmt"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/pki/subject"
)

// Node names a store or an aggregator. The two kinds have separate ids.
type Node struct {
	IsAggregator bool
	ID           string
}

func (n Node) String() string { return fmt.Sprintf("%s %q", n.GetRole(), n.ID) }

func (n Node) GetRole() string {
	if n.IsAggregator {
		return subject.AggregatorRole
	}
	return subject.StoreRole
}

// Identity is what a certificate says about its holder.
type Identity struct {
	IsAggregator bool   `json:"is_aggregator,omitempty"`
	ID           string `json:"id"`
	// Serial, as in chain.Catalog.RevokedSerials, is that of the origin certificate: the one that the operator issued.
	// Each certificate that an aggregator issues in its place inherits it, so the operator can revoke those unseen.
	Serial string `json:"serial"`
	// IssuerID and IssuerSerial name the aggregator that issued the certificate, and its issuer certificate. They are
	// empty in an origin certificate.
	IssuerID     string `json:"-"`
	IssuerSerial string `json:"-"`
	// IsToken marks the certificate in an enrolment token. Its holder may only ask for the store's certificate.
	IsToken bool      `json:"-"`
	Expiry  time.Time `json:"-"`
}

// GetNode returns the node that the certificate was issued to.
func (i Identity) GetNode() Node { return Node{IsAggregator: i.IsAggregator, ID: i.ID} }

// IsRevoked reports whether revokedSerials has the origin certificate or the issuer.
func (i Identity) IsRevoked(revokedSerials []string) bool {
	return slices.ContainsFunc(revokedSerials, func(serial string) bool {
		return serial == i.Serial || serial == i.IssuerSerial
	})
}

// ParseIdentity reads the identity from a certificate whose chain is verified. It does not check revocation.
func ParseIdentity(certificate *x509.Certificate) (Identity, error) {
	name, issuer, role := certificate.Subject, certificate.Issuer, subject.GetRole(certificate)
	holderRoles := []string{subject.AggregatorRole, subject.StoreRole, subject.TokenRole}
	if !slices.Contains(holderRoles, role) || name.CommonName == "" {
		return Identity{}, fmt.Errorf("certificate subject %q names no store or aggregator", name)
	}
	identity := Identity{
		IsAggregator: role == subject.AggregatorRole, IsToken: role == subject.TokenRole, ID: name.CommonName,
		Serial: certificate.SerialNumber.Text(16), Expiry: certificate.NotAfter,
	}
	// Verification has matched the issuer name with a subject that the operator signed, so an issuer cannot omit it.
	if issuer.SerialNumber == "" {
		return identity, nil
	}
	if role != subject.StoreRole || name.SerialNumber == "" {
		return Identity{}, fmt.Errorf("certificate %q is from %q, which may issue only store certificates", name, issuer)
	}
	identity.Serial = name.SerialNumber
	identity.IssuerID, identity.IssuerSerial = issuer.CommonName, issuer.SerialNumber
	return identity, nil
}
