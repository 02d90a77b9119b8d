package pki

import (
	"crypto/x509"
	"net"
	"slices"
	"strings"

	"golang.org/x/net/publicsuffix"

	"github.com/storesum/storesum/internal/chain"
)

// IssuerHosts holds the hosts for which an issuer must be able to sign, and those for which it must not.
type IssuerHosts struct{ permitted, excluded []string }

// ListIssuerHosts permits the gateways' hosts and excludes the aggregators'. A name constraint covers subdomains too,
// so it cannot exclude a host that a gateway has, or lies under.
func ListIssuerHosts(catalog *chain.Catalog) IssuerHosts {
	hosts := IssuerHosts{permitted: slices.Clone(loopbackHosts)}
	for _, store := range catalog.Stores {
		hosts.permitted = append(hosts.permitted, store.GatewayHosts...)
	}
	for _, aggregator := range catalog.Aggregators {
		host, _, _ := net.SplitHostPort(aggregator.HTTPAddress)
		var exclusion x509.Certificate
		excludeHost(&exclusion, host)
		if !slices.ContainsFunc(hosts.permitted, func(other string) bool { return excludesHost(&exclusion, other) }) {
			hosts.excluded = append(hosts.excluded, host)
		}
	}
	return hosts
}

func (h IssuerHosts) AddConstraints(issuer *x509.Certificate) {
	issuer.PermittedDNSDomainsCritical = true // It marks the whole extension, as RFC 5280, 4.2.1.10, requires.
	for _, host := range h.permitted {
		switch address := net.ParseIP(host); {
		case PermitsHost(issuer, host):
		case address != nil:
			issuer.PermittedIPRanges = append(issuer.PermittedIPRanges, getEnclosingNetwork(address))
		default:
			issuer.PermittedDNSDomains = append(issuer.PermittedDNSDomains, getEnclosingDomain(host))
		}
	}
	for _, host := range h.excluded {
		if PermitsHost(issuer, host) {
			excludeHost(issuer, host)
		}
	}
}

// IsEnforcedBy reports whether the name constraints of issuer permit and exclude the hosts.
func (h IssuerHosts) IsEnforcedBy(issuer *x509.Certificate) bool {
	isPermitted := func(host string) bool { return PermitsHost(issuer, host) }
	return !slices.ContainsFunc(h.excluded, isPermitted) &&
		!slices.ContainsFunc(h.permitted, func(host string) bool { return !isPermitted(host) })
}

func excludeHost(issuer *x509.Certificate, host string) {
	if address := net.ParseIP(host); address != nil {
		issuer.ExcludedIPRanges = append(issuer.ExcludedIPRanges, getHostNetwork(address))
	} else {
		issuer.ExcludedDNSDomains = append(issuer.ExcludedDNSDomains, strings.ToLower(host))
	}
}

func PermitsHost(issuer *x509.Certificate, host string) bool {
	return containsHost(issuer.PermittedDNSDomains, issuer.PermittedIPRanges, host) && !excludesHost(issuer, host)
}

func excludesHost(issuer *x509.Certificate, host string) bool {
	return containsHost(issuer.ExcludedDNSDomains, issuer.ExcludedIPRanges, host)
}

func containsHost(domains []string, networks []*net.IPNet, host string) bool {
	if address := net.ParseIP(host); address != nil {
		return slices.ContainsFunc(networks, func(network *net.IPNet) bool { return network.Contains(address) })
	}
	host = "." + strings.ToLower(host)
	return slices.ContainsFunc(domains, func(domain string) bool { return strings.HasSuffix(host, "."+domain) })
}

// getEnclosingDomain returns the registered domain of host, or its top-level domain if that is private, like "lan".
func getEnclosingDomain(host string) string {
	host = strings.ToLower(host)
	suffix, isICANN := publicsuffix.PublicSuffix(host)
	domain, err := publicsuffix.EffectiveTLDPlusOne(host)
	if err != nil || !isICANN && !strings.Contains(suffix, ".") {
		return suffix
	}
	return domain
}

// getEnclosingNetwork returns the private range of address, or else the address alone.
func getEnclosingNetwork(address net.IP) *net.IPNet {
	for _, prefix := range []string{"10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "100.64.0.0/10", "fc00::/7"} {
		if _, network, _ := net.ParseCIDR(prefix); network.Contains(address) {
			return network
		}
	}
	return getHostNetwork(address)
}

func getHostNetwork(address net.IP) *net.IPNet {
	if address.To4() != nil {
		address = address.To4()
	}
	return &net.IPNet{IP: address, Mask: net.CIDRMask(8*len(address), 8*len(address))}
}
