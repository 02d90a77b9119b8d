// Package subject defines the names in a chain's certificates. It has no dependency, so the Go client can use it.
package subject

import (
	"crypto/x509"
	"fmt"
	"strings"
)

// RootPrefix starts the common name of a chain's root.
const RootPrefix = "storesum chain "

// The organizational unit of a certificate.
const (
	AggregatorRole = "aggregator"
	StoreRole      = "store"
	TokenRole      = "enrolment"
	IssuerRole     = "issuer"
)

// GetRole returns the role that certificate claims.
func GetRole(certificate *x509.Certificate) string {
	return strings.Join(certificate.Subject.OrganizationalUnit, ",")
}

// CheckRole refuses a verified chain that ends in a storesum root, unless its leaf has expectedRole. A host name does
// not identify a role: stores and aggregators can share one. A chain to another root, such as a proxy's, passes.
func CheckRole(verifiedChains [][]*x509.Certificate, expectedRole string) error {
	for _, chain := range verifiedChains {
		leaf, root := chain[0], chain[len(chain)-1]
		if !strings.HasPrefix(root.Subject.CommonName, RootPrefix) {
			continue
		}
		role := GetRole(leaf)
		if len(chain) > 2 { // An issuer can write any subject, but may sign only for stores.
			role = StoreRole
		}
		if role != expectedRole {
			return fmt.Errorf("the server is %s %q; expected the role %s", role, leaf.Subject.CommonName, expectedRole)
		}
	}
	return nil
}
