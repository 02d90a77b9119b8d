package inspect

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/pki"
)

// Access says where a command finds node addresses and credentials. Fields override the files of Directory.
type Access struct {
	// Directory is an output directory of storesum init.
	Directory           string
	AggregatorAddresses []string
	// The aggregators' token comes from the first that is set of TokenPath, Token, and TokenFileName in Directory.
	TokenPath, Token, TokenFileName string
	CAPath                          string
	// Gateways holds STORE=ADDRESS entries, and GatewaysPath names a file with one on each line.
	Gateways     []string
	GatewaysPath string
	// StoreBundle is a store's bundle directory, for use at the store. Gateways then holds one bare address.
	StoreBundle string
	// SeeksLocalTokens makes the command a local caller of each gateway whose data directory it can read.
	SeeksLocalTokens bool
}

// OpenAnalyst returns a client of all aggregators.
func (a *Access) OpenAnalyst() (*client.Analyst, error) {
	addresses, token, options, err := a.resolveAggregators()
	if err != nil {
		return nil, err
	}
	return client.NewAnalyst(addresses, token, options...), nil
}

// OpenAggregators returns a client of each aggregator.
func (a *Access) OpenAggregators() (endpoints []*client.Endpoint, err error) {
	addresses, token, options, err := a.resolveAggregators()
	for _, address := range addresses {
		endpoints = append(endpoints, client.NewAggregator(address, token, options...))
	}
	return endpoints, err
}

// OpenNodes returns clients of the listed gateways and, if includeAggregators is set, of all aggregators.
func (a *Access) OpenNodes(includeAggregators bool, timeout time.Duration) (nodes *Nodes, err error) {
	nodes = &Nodes{Timeout: timeout}
	if includeAggregators {
		nodes.Aggregators, err = a.OpenAggregators()
		if err != nil {
			return nil, err
		}
	}
	nodes.Stores, err = a.openStores()
	return nodes, err
}

func (a *Access) resolveAggregators() (addresses []string, token string, options []client.Option, err error) {
	addresses, token = a.AggregatorAddresses, a.Token
	catalog, err := a.readCatalogWith(catalogfile.ReadShared)
	if err != nil {
		return nil, "", nil, err
	}
	if len(addresses) == 0 {
		if len(catalog.Aggregators) == 0 {
			return nil, "", nil, fmt.Errorf("no aggregator address, since %s has no %s: "+
				"set --chain-dir to the output directory of storesum init, or set --aggregator", a.Directory, catalogfile.FileName)
		}
		addresses = listAddresses(catalog)
	}
	if token == "" || a.TokenPath != "" {
		token, err = bundle.ReadToken(cmp.Or(a.TokenPath, filepath.Join(a.Directory, a.TokenFileName)))
		if err != nil {
			return nil, "", nil, fmt.Errorf("no token: set --chain-dir, --token-file or STORESUM_TOKEN (%w)", err)
		}
	}
	config, err := a.loadTLS(catalog)
	return addresses, token, []client.Option{client.WithTLS(config)}, err
}

func listAddresses(catalog *chain.Catalog) (addresses []string) {
	for _, aggregator := range catalog.Aggregators {
		if !aggregator.Lost {
			addresses = append(addresses, aggregator.HTTPAddress)
		}
	}
	return addresses
}

// ReadCatalog returns the catalog in Directory. It is empty if there is none, or if StoreBundle replaces Directory.
func (a *Access) ReadCatalog() (*chain.Catalog, error) { return a.readCatalogWith(catalogfile.Read) }

func (a *Access) readCatalogWith(readFile func(path string) (*chain.Catalog, error)) (*chain.Catalog, error) {
	if a.StoreBundle != "" {
		return &chain.Catalog{}, nil
	}
	catalog, err := readFile(filepath.Join(a.Directory, catalogfile.FileName))
	if errors.Is(err, fs.ErrNotExist) {
		return &chain.Catalog{}, nil
	}
	return catalog, err
}

// loadTLS returns a configuration that trusts the chain's authority or, if there is no ca.pem, the system's.
func (a *Access) loadTLS(catalog *chain.Catalog) (*tls.Config, error) {
	roots, err := bundle.ReadRoots(
		cmp.Or(a.CAPath, filepath.Join(cmp.Or(a.StoreBundle, a.Directory), bundle.AuthorityFile)),
	)
	if a.CAPath == "" && errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	learned, learnedError := a.readLearnedRevocations()
	return bundle.BuildHTTPClientTLS(roots, slices.Concat(catalog.RevokedSerials, learned.Serials)),
		cmp.Or(err, learnedError)
}

func (a *Access) openStores() (stores []Store, err error) {
	entries, err := a.listGatewayEntries()
	if err != nil || len(entries) == 0 {
		return nil, err
	}
	catalog, err := a.ReadCatalog()
	if err != nil {
		return nil, err
	}
	config, err := a.loadTLS(catalog)
	if err != nil {
		return nil, err
	}
	var logins []gatewayLogin
	for _, entry := range entries {
		directory := cmp.Or(a.StoreBundle, filepath.Join(a.Directory, "stores", entry.storeID))
		token, err := bundle.ReadToken(filepath.Join(directory, bundle.AdminTokenFile))
		if err != nil {
			return nil, fmt.Errorf("no admin token for store %q: check the store id and --chain-dir or --bundle (%w)",
				entry.storeID, err)
		}
		logins = append(logins, gatewayLogin{entry, token, requireStore(config, entry.storeID)})
	}
	if a.SeeksLocalTokens {
		// A gateway that does not answer keeps its token, and fails in the command itself.
		for index, suffix := range callAll(context.Background(), localSuffixTimeout, logins, gatewayLogin.findLocalSuffix) {
			logins[index].token += suffix.value
		}
	}
	for _, login := range logins {
		stores = append(stores, Store{login.storeID, login.openClient()})
	}
	return stores, nil
}

const localSuffixTimeout = 3 * time.Second

// gatewayLogin holds the parameters of a gateway's client.
type gatewayLogin struct {
	gatewayEntry
	token  string
	config *tls.Config
}

func (l gatewayLogin) openClient() *client.Gateway {
	return client.NewGateway(l.address, l.token, client.WithTLS(l.config))
}

// findLocalSuffix returns what the token lacks to be local, or empty text. The gateway names the directory, but only a
// file that starts with that gateway's own token is used, so it can obtain no other secret.
func (l gatewayLogin) findLocalSuffix(ctx context.Context) (string, error) {
	gateway := l.openClient()
	defer gateway.Close()
	var status struct {
		Directory string `json:"local_token_directory"`
	}
	if err := gateway.Call(ctx, http.MethodGet, "/v1/status", nil, &status); err != nil || status.Directory == "" {
		return "", err
	}
	return bundle.ReadLocalSuffix(status.Directory, l.token), nil
}

func (a *Access) listGatewayEntries() (entries []gatewayEntry, err error) {
	if a.StoreBundle != "" {
		catalog, err := catalogfile.Read(filepath.Join(a.StoreBundle, catalogfile.FileName))
		if err != nil {
			return nil, fmt.Errorf("--bundle: %w", err)
		}
		if len(catalog.Stores) != 1 || len(a.Gateways) != 1 || a.GatewaysPath != "" {
			return nil, errors.New("--bundle takes one store's bundle directory, with exactly one --gateway ADDRESS")
		}
		id := catalog.Stores[0].ID
		return []gatewayEntry{{id, strings.TrimPrefix(a.Gateways[0], id+"=")}}, nil
	}
	if a.GatewaysPath != "" {
		entries, err = readGatewayList(a.GatewaysPath)
		if err != nil {
			return nil, err
		}
	}
	for _, text := range a.Gateways {
		entry, isValid := parseGatewayEntry(text)
		if !isValid {
			return nil, fmt.Errorf("--gateway %q: expected STORE=HOST:PORT, or a bare address together with --bundle", text)
		}
		entries = append(entries, entry)
	}
	return removeDuplicateEntries(entries)
}

// requireStore makes config verify a gateway by its store id. A store's address is not in the chain file, so
// its certificate names only localhost.
func requireStore(config *tls.Config, storeID string) *tls.Config {
	storeConfig := config.Clone()
	storeConfig.ServerName = "localhost"
	storeConfig.VerifyConnection = func(state tls.ConnectionState) error {
		identity, err := pki.ParseIdentity(state.PeerCertificates[0])
		if expected := (pki.Node{ID: storeID}); err == nil && identity.GetNode() != expected {
			return fmt.Errorf("the server is %s; expected %s", identity.GetNode(), expected)
		}
		return cmp.Or(err, config.VerifyConnection(state))
	}
	return storeConfig
}
