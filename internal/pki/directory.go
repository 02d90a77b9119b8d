package pki

import (
	"crypto"
	"crypto/tls"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/vfs"
)

// AnalystAuthorityFile, in the output directory, is the root for analysts. It permits no issuer, because browsers check
// no revocation, and so would accept whatever a stolen issuer signs. No aggregator's certificate is from an issuer.
const AnalystAuthorityFile = "analyst-ca.pem"

// Directory is the operator's output directory: the catalog's single writer, the certificate authority and all
// bundles. It is locked against other processes until Close. It is not safe for concurrent use.
type Directory struct {
	// Catalog is the newest committed revision.
	Catalog                     *chain.Catalog
	AnalystToken, OperatorToken string

	path      string
	lock      *vfs.LockedDirectory
	authority *authority
}

// Init compiles the chain file against the catalog in outputDirectory, if it has one, and writes every node's bundle.
// It keeps existing keys and tokens.
func Init(chainFilePath, outputDirectory string) (*chain.Catalog, error) {
	file, err := chain.ReadFile(chainFilePath)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(outputDirectory, directoryMode); err != nil {
		return nil, err
	}
	directory, err := lockDirectory(outputDirectory)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	catalog, err := chain.Compile(file, directory.Catalog)
	if err != nil {
		return nil, fmt.Errorf("chain file %s: %w", chainFilePath, err)
	}
	if err := directory.Commit(catalog); err != nil {
		return nil, err
	}
	if err := directory.loadSecrets(); err != nil {
		return nil, err
	}
	return catalog, directory.WriteBundles(ListNodes(catalog))
}

// OpenDirectory opens an output directory that Init has written.
func OpenDirectory(path string) (*Directory, error) {
	directory, err := lockDirectory(path)
	if err != nil {
		return nil, err
	}
	if directory.Catalog == nil || isMissing(filepath.Join(path, authorityDirectory)) {
		err = fmt.Errorf("%s lacks %s or %s; expected the --output-dir of storesum init",
			path, catalogfile.FileName, authorityDirectory)
	} else {
		err = directory.loadSecrets()
	}
	if err != nil {
		directory.Close()
		return nil, err
	}
	return directory, nil
}

// lockDirectory leaves Catalog nil for a new chain.
func lockDirectory(path string) (*Directory, error) {
	if _, err := os.Stat(path); err != nil {
		return nil, fmt.Errorf("open output directory: %w", err)
	}
	lock, err := vfs.Lock(path)
	if err != nil {
		return nil, err
	}
	catalog, _, err := catalogfile.ReadSaved(path)
	if err == nil && catalog == nil && !isMissing(filepath.Join(path, authorityDirectory)) {
		err = fmt.Errorf("%s has keys but no %s", path, catalogfile.FileName)
	}
	if err != nil {
		lock.Close()
		return nil, fmt.Errorf("%w; copy %s from an aggregator's data directory", err, catalogfile.FileName)
	}
	return &Directory{Catalog: catalog, path: path, lock: lock}, nil
}

// loadSecrets creates the authority of a new chain, and any missing token.
func (d *Directory) loadSecrets() (err error) {
	authorityPath := filepath.Join(d.path, authorityDirectory)
	if isMissing(filepath.Join(authorityPath, authorityKeyFile)) && isMissing(filepath.Join(d.path, AuthorityFile)) {
		if err := createAuthority(authorityPath, d.Catalog.ChainID); err != nil {
			return err
		}
	}
	d.authority, err = loadAuthority(authorityPath)
	if err != nil {
		return fmt.Errorf("%w; restore %s from a backup", err, authorityPath)
	}
	d.AnalystToken, err = ensureToken(filepath.Join(d.path, AnalystTokenFile), vfs.ReplaceFile)
	if err != nil {
		return err
	}
	d.OperatorToken, err = ensureToken(filepath.Join(d.path, OperatorTokenFile), vfs.ReplaceFile)
	if err != nil {
		return err
	}
	return d.writeRoot()
}

// SaveAnalystToken durably replaces the token that client commands read from the directory.
func (d *Directory) SaveAnalystToken(token string) error {
	d.AnalystToken = token
	return vfs.ReplaceFile(filepath.Join(d.path, AnalystTokenFile), []byte(token+"\n"))
}

func (d *Directory) writeRoot() error {
	if path := filepath.Join(d.path, AnalystAuthorityFile); isMissing(path) {
		root, err := signRoot(d.authority.Leaf, d.authority.PrivateKey.(crypto.Signer), 0)
		if err != nil {
			return err
		}
		if err := vfs.ReplaceFile(path, encodeCertificates(root.Raw)); err != nil {
			return err
		}
	}
	return writeIfChanged(filepath.Join(d.path, AuthorityFile), encodeCertificates(d.authority.Leaf.Raw))
}

// UpgradeAuthority replaces a root that permits no issuer with one that does, and updates every bundle. All
// certificates stay valid. It is a step of its own, because tills need the new root before their gateway gets it.
func (d *Directory) UpgradeAuthority() error {
	if a := d.authority; !permitsIssuers(a.Leaf) {
		if err := a.saveRoot(a.Leaf, a.PrivateKey.(crypto.Signer)); err != nil {
			return err
		}
	}
	if err := d.writeRoot(); err != nil {
		return err
	}
	return d.WriteBundles(ListNodes(d.Catalog))
}

// Close releases the lock.
func (d *Directory) Close() error { return d.lock.Close() }

// Commit durably makes next the directory's Catalog. A revision is committed before any node sees it, so that a
// revision number never names two catalogs.
func (d *Directory) Commit(next *chain.Catalog) error {
	// A catalog past the limits of decoding would leave the directory unreadable.
	encoded, err := chain.EncodeCatalog(next)
	if err == nil {
		_, err = chain.DecodeCatalog(encoded)
	}
	if err == nil && d.Catalog != nil {
		err = d.Catalog.CheckSuccessor(next)
	}
	if err == nil {
		err = catalogfile.Save(d.path, next)
	}
	if err == nil {
		d.Catalog = next
	}
	return err
}

// BuildClientTLS is BuildHTTPClientTLS for the directory's authority and committed catalog.
func (d *Directory) BuildClientTLS() *tls.Config {
	return BuildHTTPClientTLS(d.authority.roots, d.Catalog.RevokedSerials)
}

// GetBundlePath returns the directory of a node's bundle.
func (d *Directory) GetBundlePath(node Node) string {
	return filepath.Join(d.path, node.getRole()+"s", node.ID)
}

// ListSerials returns the serial numbers of all certificates ever issued to node.
func (d *Directory) ListSerials(node Node) (serials []string) {
	for _, identity := range d.authority.issued.Certificates {
		if identity.GetNode() == node {
			serials = append(serials, identity.Serial)
		}
	}
	return serials
}

// HasIssued reports whether the directory knows a certificate with serial.
func (d *Directory) HasIssued(serial string) bool {
	return slices.ContainsFunc(d.authority.issued.Certificates, func(i Identity) bool { return i.Serial == serial })
}

// ListIssuedAggregators returns every aggregator that ever had a certificate, once for each certificate.
func (d *Directory) ListIssuedAggregators() (nodes []Node) {
	for _, identity := range d.authority.issued.Certificates {
		if identity.IsAggregator {
			nodes = append(nodes, identity.GetNode())
		}
	}
	return nodes
}

// ListNodes returns the aggregators and then the stores of catalog.
func ListNodes(catalog *chain.Catalog) []Node {
	var nodes []Node
	for _, aggregator := range catalog.Aggregators {
		nodes = append(nodes, Node{IsAggregator: true, ID: aggregator.ID})
	}
	for _, store := range catalog.Stores {
		nodes = append(nodes, Node{ID: store.ID})
	}
	return nodes
}

// ListStores returns the node of each of storeIDs.
func ListStores(storeIDs []string) (nodes []Node) {
	for _, id := range storeIDs {
		nodes = append(nodes, Node{ID: id})
	}
	return nodes
}
