package bundle

import (
	"crypto"
	"crypto/tls"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/chain/signed"
	"github.com/storesum/storesum/internal/pki"
	"github.com/storesum/storesum/internal/vfs"
)

// AnalystAuthorityFile, in the output directory, is the root for analysts. It permits no issuer, because browsers check
// no revocation, and so would accept whatever a stolen issuer signs. No aggregator's certificate is from an issuer.
const AnalystAuthorityFile = "analyst-ca.pem"

// Directory is the operator's output directory: the certificate authority, all bundles, and a cache of the cluster's
// catalog. It is locked against other processes until Close. It is not safe for concurrent use.
type Directory struct {
	// Content is the newest catalog that this copy of the directory has seen.
	catalogfile.Content
	AnalystToken, OperatorToken string

	path      string
	lock      *vfs.LockedDirectory
	authority *authority
}

// Init makes a new chain in outputDirectory, and writes every node's bundle. A rerun writes missing bundles and tokens
// again. It refuses to edit a chain, which only its cluster can do.
func Init(chainFilePath, outputDirectory string) (*chain.Catalog, error) {
	file, err := chainfile.ReadFile(chainFilePath)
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
	catalog, err := chainfile.Compile(file, directory.Catalog)
	if err != nil {
		return nil, fmt.Errorf("chain file %s: %w", chainFilePath, err)
	}
	// Both files are written after the first signed catalog, and before any bundle.
	isUnused := isMissing(filepath.Join(outputDirectory, AuthorityFile)) &&
		isMissing(filepath.Join(outputDirectory, OperatorTokenFile))
	if directory.Catalog == nil || directory.Snapshot == nil && isUnused {
		err = directory.createChain(catalog)
		return directory.Catalog, err
	}
	if !catalog.HasSameContent(directory.Catalog) {
		return nil, fmt.Errorf("%s holds a chain that differs from %s, and init edits no chain: run storesum cluster "+
			"apply or, if no node has ever started, delete the directory", outputDirectory, chainFilePath)
	}
	if err := directory.loadSecrets(); err != nil {
		return nil, err
	}
	if err := directory.WriteBundles(ListNodes(directory.Catalog)); err != nil {
		return nil, err
	}
	return directory.Catalog, directory.checkAnalystToken()
}

// checkAnalystToken fails if the shared token is retired and the catalog does not list the directory's token. A new
// file then replaces no token. The bundles are written first, since the remedy needs a valid operator token.
func (d *Directory) checkAnalystToken() error {
	isDirectoryToken := func(token chain.AnalystToken) bool { return token.Digest == chain.HashToken(d.AnalystToken) }
	if !d.Catalog.SharedTokenRevoked || slices.ContainsFunc(d.Catalog.AnalystTokens, isDirectoryToken) {
		return nil
	}
	return fmt.Errorf("the bundles are written, but %s is not rotated: %q is retired, so the file's token is invalid, "+
		"and the earlier one STILL WORKS. Once the aggregators have the current %s, run storesum cluster revoke-token %s",
		AnalystTokenFile, chain.SharedTokenName, OperatorTokenFile, chain.DirectoryTokenName)
}

func (d *Directory) createChain(catalog *chain.Catalog) (err error) {
	// An interrupted run must find the chain id that the root certificate has.
	if err := catalogfile.Save(d.path, catalog); err != nil {
		return err
	}
	authorityPath := filepath.Join(d.path, authorityDirectory)
	if isMissing(filepath.Join(authorityPath, authorityKeyFile)) {
		catalog.Revision = 1
		if err := createAuthority(authorityPath, catalog.ChainID); err != nil {
			return err
		}
	}
	d.authority, err = loadAuthority(authorityPath)
	if err != nil {
		return err
	}
	bundles, err := d.PrepareBundles(catalog, ListNodes(catalog))
	if err != nil {
		return err
	}
	d.AddCertificates(catalog)
	d.Snapshot, err = signed.Sign(nil, catalog, d.GetSigner())
	if err != nil {
		return err
	}
	d.Catalog = catalog
	if err := d.Save(d.path); err != nil {
		return err
	}
	if err := d.MarkApplied(); err != nil {
		return err
	}
	if err := d.loadSecrets(); err != nil {
		return err
	}
	return d.WritePreparedBundles(bundles)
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
	content, _, err := catalogfile.ReadSaved(path)
	if err == nil && content.Catalog == nil && !isMissing(filepath.Join(path, authorityDirectory)) {
		err = fmt.Errorf("%s has keys but no %s", path, catalogfile.FileName)
	}
	if err != nil {
		lock.Close()
		return nil, fmt.Errorf("%w; copy %s from an aggregator's data directory", err, catalogfile.FileName)
	}
	return &Directory{Content: content, path: path, lock: lock}, nil
}

// loadSecrets creates any missing token.
func (d *Directory) loadSecrets() (err error) {
	authorityPath := filepath.Join(d.path, authorityDirectory)
	d.authority, err = loadAuthority(authorityPath)
	if err != nil {
		return fmt.Errorf("%w; restore %s from a backup", err, authorityPath)
	}
	d.authority.learnIssued(d.Catalog.Certificates)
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
		if err := vfs.ReplaceFile(path, pki.EncodeCertificates(root.Raw)); err != nil {
			return err
		}
	}
	return writeIfChanged(filepath.Join(d.path, AuthorityFile), pki.EncodeCertificates(d.authority.Leaf.Raw))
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

// BuildClientTLS is BuildHTTPClientTLS for the directory's authority and committed catalog.
func (d *Directory) BuildClientTLS() *tls.Config {
	return BuildHTTPClientTLS(d.authority.roots, d.Catalog.RevokedSerials)
}

// GetBundlePath returns the directory of a node's bundle.
func (d *Directory) GetBundlePath(node pki.Node) string {
	return filepath.Join(d.path, node.GetRole()+"s", node.ID)
}

// ListSerials returns the serial numbers of all certificates ever issued to node.
func (d *Directory) ListSerials(node pki.Node) (serials []string) {
	for _, identity := range d.authority.issued.Certificates {
		if identity.GetNode() == node {
			serials = append(serials, identity.Serial)
		}
	}
	return serials
}

// HasIssued reports whether the directory knows a certificate with serial.
func (d *Directory) HasIssued(serial string) bool {
	return slices.ContainsFunc(d.authority.issued.Certificates, func(i pki.Identity) bool { return i.Serial == serial })
}

// ListIssuedAggregators returns every aggregator that ever had a certificate, once for each certificate.
func (d *Directory) ListIssuedAggregators() (nodes []pki.Node) {
	for _, identity := range d.authority.issued.Certificates {
		if identity.IsAggregator {
			nodes = append(nodes, identity.GetNode())
		}
	}
	return nodes
}

// ListNodes returns the aggregators and then the stores of catalog.
func ListNodes(catalog *chain.Catalog) []pki.Node {
	return append(ListAggregators(catalog), listAllStores(catalog)...)
}

// ListAggregators returns the aggregators of catalog.
func ListAggregators(catalog *chain.Catalog) (nodes []pki.Node) {
	for _, aggregator := range catalog.Aggregators {
		nodes = append(nodes, pki.Node{IsAggregator: true, ID: aggregator.ID})
	}
	return nodes
}

// listAllStores returns the stores of catalog, except those whose entry is missing.
func listAllStores(catalog *chain.Catalog) (nodes []pki.Node) {
	for _, store := range catalog.Stores {
		if !store.IsMissing {
			nodes = append(nodes, pki.Node{ID: store.ID})
		}
	}
	return nodes
}

// ListStores returns the node of each of storeIDs.
func ListStores(storeIDs []string) (nodes []pki.Node) {
	for _, id := range storeIDs {
		nodes = append(nodes, pki.Node{ID: id})
	}
	return nodes
}
