// Package localcluster runs a chain's aggregators and gateways as child processes on loopback ports, and
// injects process and network faults. On Linux no child outlives the parent, however the parent ends.
package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"go.yaml.in/yaml/v3"
	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain/chainfile"
)

// startConcurrency bounds the gateways that start at once.
const startConcurrency = 32

// Options configures New.
type Options struct {
	// Binary is the path of the storesum executable.
	Binary string
	// Directory receives chain.yaml, bundles/, data/ and logs/.
	Directory string
	// Chain is the chain file. New gives its aggregators free addresses, or adds AggregatorCount if it has none.
	Chain *chainfile.File
	// AggregatorCount defaults to 3.
	AggregatorCount int
	// ManualClock, unless zero, is the first time of each gateway's manual clock.
	ManualClock time.Time
	// AggregatorClock is the same for the aggregators. See Cluster.SetAggregatorClock.
	AggregatorClock time.Time
	// UseLinks routes each gateway's sync traffic through its own Link.
	UseLinks bool
	// OmitGateways leaves Cluster.Gateways empty, for callers that run store sync clients themselves.
	OmitGateways bool
	// UseTLS makes the aggregators serve HTTP with TLS. A loopback listener has none, so they listen on 0.0.0.0.
	UseTLS bool
}

// Aggregator is one aggregator process.
type Aggregator struct {
	*Node
	SyncAddress string
}

// Cluster is a set of nodes with their files.
type Cluster struct {
	// Aggregators and Gateways are in the order of the chain file.
	Aggregators []*Aggregator
	Gateways    []*Gateway
	// Chain is the chain file with its addresses. After a change, RecreateChain or ApplyChain writes it to ChainPath.
	Chain     *chainfile.File
	ChainPath string
	// BundleDirectory is the output directory of storesum init.
	BundleDirectory string
	AnalystToken    string
	// OperatorToken also gets the status of an aggregator that reaches no majority.
	OperatorToken string

	options         Options
	aggregatorClock atomic.Pointer[time.Time]
	closers         []io.Closer
}

// New writes the chain file and runs storesum init. It starts no node. The caller must call Close.
func New(ctx context.Context, options Options) (*Cluster, error) {
	file := *options.Chain
	c := &Cluster{
		Chain:           &file,
		ChainPath:       filepath.Join(options.Directory, "chain.yaml"),
		BundleDirectory: filepath.Join(options.Directory, "bundles"),
		options:         options,
	}
	if err := c.initializeChain(ctx); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) initializeChain(ctx context.Context) (err error) {
	for _, name := range []string{"logs", "data"} {
		if err := os.MkdirAll(filepath.Join(c.options.Directory, name), 0o700); err != nil {
			return err
		}
	}
	entries := slices.Clone(c.Chain.Aggregators)
	if len(entries) == 0 {
		for index := range cmp.Or(c.options.AggregatorCount, 3) {
			entries = append(entries, chainfile.FileAggregator{ID: fmt.Sprintf("agg-%d", index)})
		}
	}
	c.Chain.Aggregators = nil
	for _, entry := range entries {
		if _, err := c.AddAggregator(entry); err != nil {
			return err
		}
	}
	if err := c.RunInit(ctx); err != nil {
		return err
	}
	c.AnalystToken, err = bundle.ReadToken(filepath.Join(c.BundleDirectory, bundle.AnalystTokenFile))
	if err == nil {
		c.OperatorToken, err = bundle.ReadToken(filepath.Join(c.BundleDirectory, bundle.OperatorTokenFile))
	}
	if err != nil || c.options.OmitGateways {
		return err
	}
	for _, store := range c.Chain.Stores {
		if _, err := c.AddGateway(store.ID); err != nil {
			return err
		}
	}
	return nil
}

// RunInit runs storesum init with Chain.
func (c *Cluster) RunInit(ctx context.Context) error { return c.runChainCommand(ctx, "init") }

// RecreateChain replaces a chain of which no node has started with a new one from Chain. It keeps the tokens.
func (c *Cluster) RecreateChain(ctx context.Context) error {
	for _, name := range []string{
		"authority", "catalog.json", "catalog.backup.json", bundle.AuthorityFile, bundle.AnalystAuthorityFile,
	} {
		if err := os.RemoveAll(filepath.Join(c.BundleDirectory, name)); err != nil {
			return err
		}
	}
	return c.RunInit(ctx)
}

// ApplyChain runs storesum cluster apply with Chain.
func (c *Cluster) ApplyChain(ctx context.Context) error {
	return c.runChainCommand(ctx, "cluster", "apply")
}

// runChainCommand writes Chain to ChainPath, and passes that file to a command.
func (c *Cluster) runChainCommand(ctx context.Context, arguments ...string) error {
	if err := c.WriteChainFile(); err != nil {
		return err
	}
	return c.RunOnChainFile(ctx, arguments...)
}

// WriteChainFile writes Chain to ChainPath.
func (c *Cluster) WriteChainFile() error {
	content, err := yaml.Marshal(c.Chain)
	if err != nil {
		return err
	}
	return os.WriteFile(c.ChainPath, content, 0o600)
}

// RunOnChainFile runs a command with ChainPath and BundleDirectory.
func (c *Cluster) RunOnChainFile(ctx context.Context, arguments ...string) error {
	command := exec.CommandContext(ctx, c.options.Binary,
		append(arguments, "--chain", c.ChainPath, "--output-dir", c.BundleDirectory)...)
	output, err := command.CombinedOutput()
	if err != nil {
		return fmt.Errorf("storesum %s: %w: %s", strings.Join(arguments, " "), err, output)
	}
	return nil
}

// AddAggregator appends entry, with free addresses, to Chain and Aggregators. RecreateChain or ApplyChain follows.
func (c *Cluster) AddAggregator(entry chainfile.FileAggregator) (*Aggregator, error) {
	node, err := c.newNode("aggregators", entry.ID)
	if err != nil {
		return nil, err
	}
	entry.SyncAddress, err = c.reserveAddress()
	if err != nil {
		return nil, err
	}
	if c.options.UseTLS {
		node.HTTPAddress = strings.Replace(node.HTTPAddress, "127.0.0.1", "0.0.0.0", 1)
		node.authorityPath = filepath.Join(c.BundleDirectory, bundle.AuthorityFile)
	}
	entry.HTTPAddress = node.HTTPAddress
	node.buildArguments = c.listAggregatorArguments
	aggregator := &Aggregator{Node: node, SyncAddress: entry.SyncAddress}
	c.Chain.Aggregators, c.Aggregators = append(c.Chain.Aggregators, entry), append(c.Aggregators, aggregator)
	return aggregator, nil
}

// AddGateway appends a gateway to Gateways for a store whose bundle exists. New calls it for each store.
func (c *Cluster) AddGateway(storeID string) (*Gateway, error) {
	node, err := c.newNode("stores", storeID)
	if err != nil {
		return nil, err
	}
	gateway := &Gateway{Node: node, AggregatorAddresses: map[string]string{}}
	node.buildArguments, node.prepareStart = gateway.listArguments, gateway.adoptLocalSuffix
	gateway.manualClock.Store(&c.options.ManualClock)
	gateway.POSToken, err = bundle.ReadToken(filepath.Join(node.BundleDirectory, bundle.POSTokenFile))
	if err != nil {
		return nil, err
	}
	gateway.AdminToken, err = bundle.ReadToken(filepath.Join(node.BundleDirectory, bundle.AdminTokenFile))
	if err != nil {
		return nil, err
	}
	gateway.Client = client.NewGateway(node.HTTPAddress, gateway.AdminToken)
	if c.options.UseLinks {
		gateway.Link = NewLink()
		c.closers = append(c.closers, gateway.Link)
		for _, aggregator := range c.Aggregators {
			gateway.AggregatorAddresses[aggregator.ID], err = gateway.Link.AddProxy(aggregator.SyncAddress)
			if err != nil {
				return nil, err
			}
		}
	}
	c.Gateways = append(c.Gateways, gateway)
	return gateway, nil
}

func (c *Cluster) newNode(kind, id string) (*Node, error) {
	address, err := c.reserveAddress()
	return &Node{
		ID:              id,
		HTTPAddress:     address,
		BundleDirectory: filepath.Join(c.BundleDirectory, kind, id),
		DataDirectory:   filepath.Join(c.options.Directory, "data", id),
		LogPath:         filepath.Join(c.options.Directory, "logs", id+".log"),
		Binary:          c.options.Binary,
	}, err
}

func (c *Cluster) reserveAddress() (string, error) {
	address, reservation, err := ReserveAddress()
	if err == nil {
		c.closers = append(c.closers, reservation)
	}
	return address, err
}

// Start starts the aggregators and then the gateways, and waits until all are ready.
func (c *Cluster) Start(ctx context.Context) error {
	if err := c.StartAggregators(ctx); err != nil {
		return err
	}
	return c.StartGateways(ctx)
}

// StartAggregators starts the aggregators together and waits until all are ready.
func (c *Cluster) StartAggregators(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, aggregator := range c.Aggregators {
		group.Go(func() error { return aggregator.Restart(ctx) })
	}
	return group.Wait()
}

// StartGateways starts the gateways and waits until all accept transactions.
func (c *Cluster) StartGateways(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(startConcurrency)
	for _, gateway := range c.Gateways {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return gateway.Restart(ctx)
		})
	}
	return group.Wait()
}

// ListNodes returns the aggregators followed by the gateways.
func (c *Cluster) ListNodes() (nodes []*Node) {
	for _, aggregator := range c.Aggregators {
		nodes = append(nodes, aggregator.Node)
	}
	for _, gateway := range c.Gateways {
		nodes = append(nodes, gateway.Node)
	}
	return nodes
}

// ListHTTPAddresses returns the aggregators' HTTP addresses.
func (c *Cluster) ListHTTPAddresses() (addresses []string) {
	for _, aggregator := range c.Aggregators {
		addresses = append(addresses, aggregator.HTTPAddress)
	}
	return addresses
}

// Close kills every node, waits for them to exit and releases the ports. It leaves the files.
func (c *Cluster) Close() error {
	var group errgroup.Group
	for _, node := range c.ListNodes() {
		group.Go(func() error { node.Kill(); return nil })
	}
	err := group.Wait()
	for _, gateway := range c.Gateways {
		gateway.Client.Close()
	}
	for _, closer := range c.closers {
		err = errors.Join(err, closer.Close())
	}
	c.closers = nil
	return err
}
