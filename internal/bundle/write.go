package bundle

import (
	"crypto/x509"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/pki"
)

// WriteBundles brings the bundles of nodes up to the cached catalog. It issues a certificate only where the bundle
// has none that covers the node's hosts, and never to a revoked node.
func (d *Directory) WriteBundles(nodes []pki.Node) error {
	return d.writeBundles(nodes, time.Now(), false)
}

// ReissueBundles is WriteBundles with a new key and certificate, issued at now, for every node. It revokes nothing.
func (d *Directory) ReissueBundles(nodes []pki.Node, now time.Time) error {
	return d.writeBundles(nodes, now, true)
}

// DiscardAdminToken makes the next write of a store's bundle generate another admin token.
func (d *Directory) DiscardAdminToken(storeID string) error {
	return os.RemoveAll(filepath.Join(d.GetBundlePath(pki.Node{ID: storeID}), AdminTokenFile))
}

// ReadCertificateExpiry returns the end of the validity of the certificate in a node's bundle or, if that is earlier,
// the time from which its issuer can sign no more.
func (d *Directory) ReadCertificateExpiry(node pki.Node) (time.Time, error) {
	current, err := d.readNodeCredential(node)
	if err != nil {
		return time.Time{}, err
	}
	if !d.HasIssuer(node) {
		return current.Leaf.NotAfter, nil
	}
	issuer, err := d.readIssuer(node)
	if err != nil {
		return time.Time{}, err
	}
	return time.Unix(
		min(current.Leaf.NotAfter.Unix(), issuer.Leaf.NotAfter.Add(-pki.RenewedValidity).Unix()),
		0,
	).UTC(), nil
}

func (d *Directory) readNodeCredential(node pki.Node) (*pki.Credential, error) {
	return pki.ReadCredential(filepath.Join(d.GetBundlePath(node), CertificateFile), d.authority.roots)
}

// ListRevokedNodes maps each node to whether all its certificates are revoked.
func (d *Directory) ListRevokedNodes() map[pki.Node]bool { return d.listRevokedNodes(d.Catalog) }

func (d *Directory) listRevokedNodes(catalog *chain.Catalog) map[pki.Node]bool {
	return ListRevokedNodes(d.authority.issued.Certificates, catalog.RevokedSerials)
}

// ListRevokedNodes maps each holder of one of certificates to whether revokedSerials has all of its own.
func ListRevokedNodes(certificates []pki.Identity, revokedSerials []string) map[pki.Node]bool {
	isRevoked := map[pki.Node]bool{}
	for _, identity := range certificates {
		areOthersRevoked, hasOthers := isRevoked[identity.GetNode()]
		isRevoked[identity.GetNode()] = (areOthersRevoked || !hasOthers) && identity.IsRevoked(revokedSerials)
	}
	return isRevoked
}

// PreparedBundle is a bundle whose new certificates are issued, and not written yet.
type PreparedBundle struct {
	node  pki.Node
	store *chain.Store // Nil for an aggregator.
	hosts []string
	// credentials holds the new ones, by file name.
	credentials map[string]*pki.Credential
}

func (d *Directory) writeBundles(nodes []pki.Node, now time.Time, shouldReissue bool) error {
	bundles, err := d.prepareBundles(d.Catalog, nodes, now, shouldReissue)
	if err != nil {
		return err
	}
	return d.WritePreparedBundles(bundles)
}

// PrepareBundles issues the certificates that WriteBundles would under catalog, so that catalog can list them. A store
// that is purged in the cached catalog, and listed in catalog, is readmitted.
func (d *Directory) PrepareBundles(catalog *chain.Catalog, nodes []pki.Node) ([]PreparedBundle, error) {
	return d.prepareBundles(catalog, nodes, time.Now(), false)
}

// WritePreparedBundles writes bundles with the cached catalog.
func (d *Directory) WritePreparedBundles(bundles []PreparedBundle) error {
	encodeWholeCatalog := sync.OnceValues(d.Encode)
	return runParallel(bundles, func(bundle *PreparedBundle) error { return d.writeBundle(bundle, encodeWholeCatalog) })
}

func (d *Directory) prepareBundles(
	catalog *chain.Catalog, nodes []pki.Node, now time.Time, shouldReissue bool,
) ([]PreparedBundle, error) {
	bundles, err := resolveNodes(catalog, nodes)
	if err != nil {
		return nil, err
	}
	isRevoked := d.listRevokedNodes(catalog)
	isRequested := func(bundle *PreparedBundle) bool { return shouldReissue || d.isRelisted(bundle.store) }
	err = runParallel(bundles, func(bundle *PreparedBundle) error {
		if isRevoked[bundle.node] && !isRequested(bundle) {
			return nil
		}
		return d.issueCredentials(catalog, bundle, now, isRequested(bundle))
	})
	if err != nil {
		return nil, err
	}
	var issued []pki.Identity
	var implicitSerials []string
	for _, bundle := range bundles {
		for _, created := range bundle.credentials {
			identity := describeIssued(bundle.node, created)
			issued = append(issued, identity)
			if !isRequested(&bundle) {
				implicitSerials = append(implicitSerials, identity.Serial)
			}
		}
	}
	if len(issued) > 0 {
		d.authority.issued.ImplicitSerials = append(d.listUnpublishedSerials(catalog), implicitSerials...)
		err = d.authority.recordIssued(issued)
	}
	return bundles, err
}

// isRelisted reports whether store, which may be nil, is in the chain file although the cached catalog has purged it.
func (d *Directory) isRelisted(store *chain.Store) bool {
	if store == nil || store.Removed || d.Catalog == nil {
		return false
	}
	cached := d.Catalog.GetStore(store.Code)
	return cached != nil && cached.Retirement.IsPurged
}

func (d *Directory) issueCredentials(
	catalog *chain.Catalog, bundle *PreparedBundle, now time.Time, shouldReissue bool,
) (err error) {
	templates := map[string]*x509.Certificate{}
	if shouldReissue || !d.hasUsableCertificate(catalog, bundle) {
		templates[CertificateFile] = pki.BuildNodeTemplate(bundle.node, bundle.hosts, now, pki.BundleValidity)
	}
	if d.HasIssuer(bundle.node) && (len(templates) > 0 || d.NeedsIssuer(bundle.node.ID, catalog)) {
		templates[IssuerFile] = d.authority.buildIssuerTemplate(bundle.node.ID, pki.ListIssuerHosts(catalog), now)
	}
	bundle.credentials = map[string]*pki.Credential{}
	for name, template := range templates {
		bundle.credentials[name], err = d.authority.IssueCredential(template)
		if err != nil {
			return err
		}
	}
	return nil
}

// HasIssuer reports whether the bundle of node has an IssuerFile, which is renewed with its certificate.
func (d *Directory) HasIssuer(node pki.Node) bool {
	return node.IsAggregator && permitsIssuers(d.authority.Leaf)
}

// NeedsIssuer reports whether an aggregator's bundle gets a new IssuerFile under catalog.
func (d *Directory) NeedsIssuer(aggregatorID string, catalog *chain.Catalog) bool {
	node := pki.Node{IsAggregator: true, ID: aggregatorID}
	if !d.HasIssuer(node) {
		return false
	}
	issuer, err := d.readIssuer(node)
	return err != nil || slices.Contains(catalog.RevokedSerials, issuer.Leaf.Subject.SerialNumber) ||
		time.Until(
			issuer.Leaf.NotAfter,
		) > pki.IssuerValidity+pki.Backdating || !pki.ListIssuerHosts(catalog).IsEnforcedBy(issuer.Leaf)
}

func (d *Directory) readIssuer(node pki.Node) (*pki.Credential, error) {
	return pki.ReadSigner(filepath.Join(d.GetBundlePath(node), IssuerFile))
}

func resolveNodes(catalog *chain.Catalog, nodes []pki.Node) ([]PreparedBundle, error) {
	storeCodes := chain.NewIndex(catalog).Stores
	bundles := make([]PreparedBundle, len(nodes))
	for index, node := range nodes {
		if aggregator := catalog.GetAggregator(node.ID); node.IsAggregator && aggregator != nil {
			host, _, _ := net.SplitHostPort(aggregator.HTTPAddress)
			bundles[index] = PreparedBundle{node: node, hosts: []string{host}}
		} else if code, found := storeCodes[node.ID]; !node.IsAggregator && found && !catalog.Stores[code].IsMissing {
			store := catalog.GetStore(code)
			bundles[index] = PreparedBundle{node: node, store: store, hosts: store.GatewayHosts}
		} else {
			return nil, fmt.Errorf("the chain has no %s", node)
		}
	}
	return bundles, nil
}

func (d *Directory) hasUsableCertificate(catalog *chain.Catalog, bundle *PreparedBundle) bool {
	current, err := d.readNodeCredential(bundle.node)
	return err == nil && current.Identity.GetNode() == bundle.node && current.CoversHosts(bundle.hosts) &&
		!current.Identity.IsRevoked(catalog.RevokedSerials)
}

func (d *Directory) writeBundle(bundle *PreparedBundle, encodeCatalog func() ([]byte, error)) (err error) {
	path := d.GetBundlePath(bundle.node)
	if err := os.MkdirAll(path, directoryMode); err != nil {
		return err
	}
	files := map[string][]byte{AuthorityFile: pki.EncodeCertificates(d.authority.Leaf.Raw)}
	for name, created := range bundle.credentials {
		files[name] = created.EncodePEM()
	}
	if bundle.store == nil {
		files[AnalystTokenFile], files[OperatorTokenFile] = []byte(d.AnalystToken+"\n"), []byte(d.OperatorToken+"\n")
	} else {
		encodeCatalog = d.ForStore(bundle.store.Code).Encode
		if _, _, err := ensureStoreTokens(path); err != nil {
			return err
		}
	}
	files[catalogfile.FileName], err = encodeCatalog()
	if err != nil {
		return err
	}
	for name, data := range files {
		if err := writeIfChanged(filepath.Join(path, name), data); err != nil {
			return err
		}
	}
	return nil
}

func runParallel(bundles []PreparedBundle, process func(*PreparedBundle) error) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range bundles {
		group.Go(func() error { return process(&bundles[index]) })
	}
	return group.Wait()
}
