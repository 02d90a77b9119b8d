package bundle

import (
	"crypto/tls"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/chain/signed"
	"github.com/storesum/storesum/internal/pki"
)

const chainText = `regions: [{id: north}]
aggregators:
  - {id: agg-0, sync_address: "agg0.example:7400", http_address: "agg0.example:7500"}
  - {id: agg-1, sync_address: "agg1.example:7400", http_address: "192.0.2.1:7500"}
stores:
  - {id: S1, region: north, time_zone: UTC}
  - {id: agg-0, region: north, time_zone: UTC, gateway_hosts: [till.example]}
`

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error = %v, expected it to contain %q", err, expected)
	}
}

func runInit(t testing.TB, text, outputDirectory string) error {
	path := filepath.Join(t.TempDir(), "chain.yaml")
	requireNoError(t, os.WriteFile(path, []byte(text), fileMode))
	_, err := Init(path, outputDirectory)
	return err
}

// applyEdit changes outputDirectory as storesum cluster apply does.
func applyEdit(t *testing.T, text, outputDirectory string) {
	directory, err := OpenDirectory(outputDirectory)
	requireNoError(t, err)
	defer directory.Close()
	file, err := chainfile.ParseFile([]byte(text))
	requireNoError(t, err)
	catalog, err := chainfile.Compile(file, directory.Catalog)
	requireNoError(t, err)
	snapshot, err := signed.Sign(directory.Snapshot, catalog, directory.GetSigner())
	requireNoError(t, err)
	requireNoError(t, directory.SaveCache(catalogfile.Content{Catalog: catalog, Snapshot: snapshot}))
	requireNoError(t, directory.WriteBundles(ListNodes(catalog)))
	requireNoError(t, directory.MarkApplied())
}

func createChain(t testing.TB) (outputDirectory string) {
	outputDirectory = t.TempDir()
	requireNoError(t, runInit(t, chainText, outputDirectory))
	return outputDirectory
}

func mustLoad(t testing.TB, outputDirectory, path string) *Bundle {
	t.Helper()
	bundle, err := Load(filepath.Join(outputDirectory, path))
	requireNoError(t, err)
	return bundle
}

// readTree returns the content of each file under root, by relative path.
func readTree(t *testing.T, root string) map[string]string {
	files := map[string]string{}
	requireNoError(t, fs.WalkDir(os.DirFS(root), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(filepath.Join(root, path))
		files[path] = string(data)
		return err
	}))
	return files
}

// runHandshake returns the server's connection state, and the client's or else the server's error.
func runHandshake(t testing.TB, serverConfig, clientConfig *tls.Config) (state tls.ConnectionState, err error) {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", serverConfig)
	requireNoError(t, err)
	defer listener.Close()
	serverResult := make(chan error)
	go func() {
		connection, err := listener.Accept()
		if err == nil {
			defer connection.Close()
			err = connection.(*tls.Conn).Handshake()
			state = connection.(*tls.Conn).ConnectionState()
		}
		serverResult <- err
	}()
	connection, err := tls.Dial("tcp", listener.Addr().String(), clientConfig)
	serverErr := <-serverResult
	if err != nil {
		return state, err
	}
	_, _ = connection.Read(make([]byte, 1)) // Takes the session ticket, and then ends.
	connection.Close()
	return state, serverErr
}

func TestBundlesHoldOnlyTheirOwnSecrets(t *testing.T) {
	files := readTree(t, createChain(t))
	for path, content := range files {
		_, secret, hasKey := strings.Cut(content, "BEGIN PRIVATE KEY")
		isShared := strings.HasSuffix(path, AnalystTokenFile) || strings.HasSuffix(path, OperatorTokenFile)
		if !hasKey {
			if extension := filepath.Ext(path); extension != ".token" && extension != ".key" {
				continue
			}
			secret = content
			if isShared && !strings.HasPrefix(path, "stores/") {
				continue
			}
		}
		for otherPath, otherContent := range files {
			if otherPath != path && strings.Contains(otherContent, secret) {
				t.Errorf("the secret of %s is also in %s", path, otherPath)
			}
		}
	}
	const quotedID = `"S1"` // The bare id also occurs by chance in base64 signatures.
	if strings.Contains(files["stores/agg-0/catalog.json"], quotedID) || files["stores/S1/pos.token"] == "" ||
		!strings.Contains(files["stores/S1/catalog.json"], quotedID) || files[AnalystTokenFile] == "" {
		t.Error("a store's catalog names another store, or a token is missing")
	}
}

func TestRerunKeepsKeys(t *testing.T) {
	directory := createChain(t)
	before := readTree(t, directory)
	requireNoError(t, runInit(t, chainText, directory))
	if !reflect.DeepEqual(readTree(t, directory), before) {
		t.Fatal("a rerun with the same chain file changed the output directory")
	}
	edited := strings.Replace(chainText, "till.example", "lane.example", 1) + "  - {id: S3, region: north, time_zone: UTC}"
	expectError(t, runInit(t, edited, directory), "init edits no chain")
	applyEdit(t, edited, directory)
	after := readTree(t, directory)
	for path, content := range before {
		mustChange := filepath.Ext(path) == ".json" || path == "stores/agg-0/node.pem"
		if mustChange != (after[path] != content) {
			t.Errorf("%s changed: %t, expected %t", path, !mustChange, mustChange)
		}
	}
	if key := mustLoad(t, directory, "stores/S1").ShopperKey; key != nil {
		t.Errorf("the operator's directory has the shopper key %x", key)
	}
}

func TestInitRefusesIncompleteOrLockedDirectory(t *testing.T) {
	for pattern, expected := range map[string]string{
		"catalog*": "has keys but no catalog.json", "authority": "from a backup",
	} {
		directory := createChain(t)
		paths, _ := filepath.Glob(filepath.Join(directory, pattern))
		for _, path := range paths {
			requireNoError(t, os.RemoveAll(path))
		}
		expectError(t, runInit(t, chainText, directory), expected)
	}
	directory := createChain(t)
	opened, err := OpenDirectory(directory)
	requireNoError(t, err)
	defer opened.Close()
	expectError(t, runInit(t, chainText, directory), "locked by another process")
	_, err = OpenDirectory(filepath.Join(directory, "stores", "S1"))
	expectError(t, err, "expected the --output-dir")
}

func TestSyncHandshake(t *testing.T) {
	directory, otherChain := createChain(t), createChain(t)
	aggregator, store := mustLoad(t, directory, "aggregators/agg-0"), mustLoad(t, directory, "stores/S1")
	server := aggregator.BuildSyncServerTLS()
	state, err := runHandshake(t, server, store.BuildSyncClientTLS("agg-0"))
	requireNoError(t, err)
	if identity, err := pki.ParseIdentity(
		state.PeerCertificates[0],
	); err != nil ||
		identity.GetNode() != (pki.Node{ID: "S1"}) {
		t.Errorf("identity = %+v, error %v; expected store S1", identity, err)
	}
	_, err = runHandshake(t, server, store.BuildSyncClientTLS("agg-1"))
	expectError(t, err, `expected aggregator "agg-1"`)
	storeServer := mustLoad(t, directory, "stores/agg-0").BuildSyncServerTLS()
	_, err = runHandshake(t, storeServer, store.BuildSyncClientTLS("agg-0"))
	expectError(t, err, `the server is store "agg-0"`)
	foreign := mustLoad(t, otherChain, "stores/S1")
	_, err = runHandshake(t, server, foreign.BuildSyncClientTLS("agg-0"))
	expectError(t, err, "unknown authority")
	foreign.roots = store.roots
	_, err = runHandshake(t, server, foreign.BuildSyncClientTLS("agg-0"))
	expectError(t, err, "unknown authority")
	store.SetRevokedSerials([]string{aggregator.certificate.getCurrent().Leaf.SerialNumber.Text(16)})
	_, err = runHandshake(t, server, store.BuildSyncClientTLS("agg-0"))
	expectError(t, err, "is revoked")
}

func TestExpiredStoreLoadsAndRenewsWithoutRestart(t *testing.T) {
	path := createChain(t)
	directory, err := OpenDirectory(path)
	requireNoError(t, err)
	defer directory.Close()
	requireNoError(t, directory.ReissueBundles([]pki.Node{{ID: "S1"}}, time.Now().Add(-pki.BundleValidity-pki.OneDay)))
	store, server := mustLoad(t, path, "stores/S1"), mustLoad(t, path, "aggregators/agg-0").BuildSyncServerTLS()
	clientConfig := store.BuildSyncClientTLS("agg-0")
	_, err = runHandshake(t, server, clientConfig)
	expectError(t, err, "expired")

	requireNoError(t, directory.ReissueBundles([]pki.Node{{ID: "S1"}}, time.Now()))
	_, err = runHandshake(t, server, clientConfig)
	requireNoError(t, err)
	for _, content := range []string{"truncated", readTree(t, path)["aggregators/agg-1/node.pem"]} {
		requireNoError(t, os.WriteFile(filepath.Join(path, "stores/S1", CertificateFile), []byte(content), fileMode))
		if time.Until(store.GetCertificateExpiry()) < pki.BundleValidity-pki.OneDay {
			t.Error("an unusable certificate file replaced the working certificate")
		}
	}
}

func TestHTTPCertificateCoversHosts(t *testing.T) {
	directory := createChain(t)
	roots, err := ReadRoots(filepath.Join(directory, AuthorityFile))
	requireNoError(t, err)
	for path, host := range map[string]string{
		"aggregators/agg-0": "agg0.example", "aggregators/agg-1": "192.0.2.1", "stores/agg-0": "till.example",
	} {
		requireNoError(t, connectHTTPS(t, mustLoad(t, directory, path), roots, host))
	}
	store := mustLoad(t, directory, "stores/S1")
	_, err = runHandshake(t, store.buildHTTPServerTLS(), &tls.Config{RootCAs: roots, ServerName: "agg0.example"})
	expectError(t, err, "not agg0.example")
	listener, err := store.ListenHTTP("127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	peer, err := net.Dial("tcp", listener.Addr().String())
	requireNoError(t, err)
	defer peer.Close()
	connection, err := listener.Accept()
	requireNoError(t, err)
	defer connection.Close()
	if _, isTLS := connection.(*tls.Conn); isTLS {
		t.Error("a loopback listener uses TLS, expected plain TCP")
	}
}

func TestLoadCatalog(t *testing.T) {
	directory, dataDirectory := createChain(t), filepath.Join(t.TempDir(), "data")
	first := mustLoad(t, directory, "stores/S1").Content
	applyEdit(t, chainText+"week_start: monday", directory)
	second := mustLoad(t, directory, "stores/S1").Content
	expectRevision := func(expected uint64) {
		t.Helper()
		content, err := catalogfile.LoadForGateway(dataDirectory, first)
		if err != nil || content.Snapshot.Head().Revision != expected {
			t.Fatalf("catalog = %+v, error %v; expected revision %d", content.Catalog, err, expected)
		}
	}
	expectRevision(1)
	_, err := catalogfile.LoadForGateway(dataDirectory, second)
	requireNoError(t, err)
	expectRevision(2)
	_, err = catalogfile.LoadForGateway(dataDirectory, mustLoad(t, createChain(t), "stores/S1").Content)
	expectError(t, err, "belongs to chain")
	_, err = catalogfile.LoadForGateway(dataDirectory, mustLoad(t, directory, "stores/agg-0").Content)
	expectError(t, err, "does not belong to this bundle")

	intact := readTree(t, dataDirectory)[catalogfile.FileName]
	damageFile := func(name string) {
		damaged := strings.Replace(intact, `"week_start":1`, `"week_start":3`, 1)
		requireNoError(t, os.WriteFile(filepath.Join(dataDirectory, name), []byte(damaged), fileMode))
	}
	for _, name := range []string{catalogfile.FileName, "catalog.backup.json"} {
		damageFile(name)
		expectRevision(2)
		if readTree(t, dataDirectory)[name] != intact {
			t.Errorf("%s was not repaired", name)
		}
	}
	damageFile(catalogfile.FileName)
	damageFile("catalog.backup.json")
	_, err = catalogfile.LoadForGateway(dataDirectory, first)
	expectError(t, err, "checksum mismatch")
}

func TestFileFormatsArePinned(t *testing.T) {
	catalog, err := os.ReadFile("../chain/testdata/catalog-v1.json")
	requireNoError(t, err)
	golden := fmt.Sprintf("{\"crc32c\":%d,\"catalog\":%s}\n", uint32(4285943762), catalog)
	path := filepath.Join(t.TempDir(), catalogfile.FileName)
	requireNoError(t, os.WriteFile(path, []byte(golden), fileMode))
	decoded, err := catalogfile.Read(path)
	requireNoError(t, err)
	if encoded, _ := (catalogfile.Content{Catalog: decoded}).Encode(); string(encoded) != golden {
		t.Errorf("catalog file = %s, expected %s", encoded, golden)
	}
	const issuedStart = `{"format":1,"certificates":[{"is_aggregator":true,"id":"agg-0","serial":"`
	if issued := readTree(t, createChain(t))["authority/"+issuedFile]; !strings.HasPrefix(issued, issuedStart) {
		t.Errorf("issued = %s, expected it to start with %s", issued, issuedStart)
	}
}
