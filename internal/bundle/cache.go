package bundle

import (
	"crypto"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/pki"
	"github.com/storesum/storesum/internal/vfs"
)

// appliedCatalogFile, in the output directory, is the catalog as of the directory's last use of a chain file. An
// operator may replace the cached catalog by hand, so that one does not tell what the chain file's author has seen.
const appliedCatalogFile = "applied-catalog.json"

// GetSigner returns the root key.
func (d *Directory) GetSigner() crypto.Signer { return d.authority.PrivateKey.(crypto.Signer) }

// GetRootKey returns the key that verifies the chain's signed catalogs.
func (d *Directory) GetRootKey() *ecdsa.PublicKey {
	return d.authority.Leaf.PublicKey.(*ecdsa.PublicKey)
}

// SaveCache durably makes content the directory's Content. Every node adopts a later signed catalog, so the caller
// passes only one that the cluster has committed, or that recovers it.
func (d *Directory) SaveCache(content catalogfile.Content) error {
	isChanged := content.Snapshot != d.Snapshot || content.Snapshot == nil && !content.Catalog.Equal(d.Catalog)
	if isChanged && isMissing(filepath.Join(d.path, appliedCatalogFile)) {
		applied, err := d.ReadApplied()
		if err == nil {
			err = d.saveApplied(applied)
		}
		if err != nil {
			return err
		}
	}
	if isChanged {
		if err := content.Save(d.path); err != nil {
			return err
		}
	}
	d.Content = content
	d.authority.learnIssued(content.Catalog.Certificates)
	return nil
}

// ReadApplied returns the Content as of the last MarkApplied, or of Init.
func (d *Directory) ReadApplied() (catalogfile.Content, error) {
	content, err := catalogfile.ReadContent(filepath.Join(d.path, appliedCatalogFile))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		// 0.5.0 deleted the file while it equalled the cached catalog, whose second copy no operator replaces.
		content, err = catalogfile.ReadContent(filepath.Join(d.path, catalogfile.BackupFileName))
	case err != nil:
		return content, fmt.Errorf("%w; delete it, and check the next edit with --dry-run", err)
	}
	if err != nil || d.Snapshot != nil && content.Snapshot.HeadHash() == d.Snapshot.HeadHash() &&
		content.Snapshot.IsComplete() == d.Snapshot.IsComplete() {
		return d.Content, nil
	}
	return content, nil
}

// MarkApplied records that the operator's chain file and the bundles match the directory's Content.
func (d *Directory) MarkApplied() error { return d.saveApplied(d.Content) }

func (d *Directory) saveApplied(content catalogfile.Content) error {
	data, err := content.Encode()
	if err != nil {
		return err
	}
	return vfs.ReplaceFile(filepath.Join(d.path, appliedCatalogFile), data)
}

func indexSerials(catalog *chain.Catalog) map[string]bool {
	isListed := make(map[string]bool, len(catalog.Certificates))
	for _, certificate := range catalog.Certificates {
		isListed[certificate.Serial] = true
	}
	return isListed
}

// listUnpublishedSerials returns the implicit certificates that catalog does not list.
func (d *Directory) listUnpublishedSerials(catalog *chain.Catalog) []string {
	isListed := indexSerials(catalog)
	return slices.DeleteFunc(slices.Clone(d.authority.issued.ImplicitSerials),
		func(serial string) bool { return isListed[serial] })
}

// ListMissedSerials returns the unpublished implicit certificates of each node whose others catalog has all revoked.
// A revoked node gets none, so they were issued in ignorance of that revocation, which must cover them.
func (d *Directory) ListMissedSerials(catalog *chain.Catalog) (serials []string) {
	isUnpublished := map[string]bool{}
	for _, serial := range d.listUnpublishedSerials(catalog) {
		isUnpublished[serial] = true
	}
	issued := d.authority.issued.Certificates
	others := slices.DeleteFunc(slices.Clone(issued), func(i pki.Identity) bool { return isUnpublished[i.Serial] })
	isRevoked := ListRevokedNodes(others, catalog.RevokedSerials)
	for _, identity := range issued {
		if isUnpublished[identity.Serial] && isRevoked[identity.GetNode()] {
			serials = append(serials, identity.Serial)
		}
	}
	return serials
}

// HasUnpublishedCertificates reports whether a repair of the bundles has issued any that the signed catalog lacks.
func (d *Directory) HasUnpublishedCertificates() bool {
	return d.Snapshot != nil && len(d.listUnpublishedSerials(d.Catalog)) > 0
}

// AddCertificates appends to catalog.Certificates those that only this copy of the directory knows.
func (d *Directory) AddCertificates(catalog *chain.Catalog) {
	isListed := indexSerials(catalog)
	for _, issued := range d.authority.issued.Certificates {
		if !isListed[issued.Serial] {
			catalog.Certificates = append(catalog.Certificates,
				chain.Certificate{IsAggregator: issued.IsAggregator, ID: issued.ID, Serial: issued.Serial})
		}
	}
}

// ListRevokedCatalogNodes is ListRevokedNodes for the certificates and revocations of catalog.
func ListRevokedCatalogNodes(catalog *chain.Catalog) map[pki.Node]bool {
	var issued []pki.Identity
	for _, certificate := range catalog.Certificates {
		issued = append(issued, DescribeCertificate(certificate))
	}
	return ListRevokedNodes(issued, catalog.RevokedSerials)
}

// learnIssued adds the certificates that other copies of the directory have issued.
func (a *authority) learnIssued(certificates []chain.Certificate) {
	isKnown := make(map[string]bool, len(a.issued.Certificates))
	for _, issued := range a.issued.Certificates {
		isKnown[issued.Serial] = true
	}
	for _, certificate := range certificates {
		if !isKnown[certificate.Serial] {
			a.issued.Certificates = append(a.issued.Certificates, DescribeCertificate(certificate))
		}
	}
}

// DescribeCertificate returns the Identity of a certificate that a catalog lists.
func DescribeCertificate(certificate chain.Certificate) pki.Identity {
	return pki.Identity{IsAggregator: certificate.IsAggregator, ID: certificate.ID, Serial: certificate.Serial}
}
