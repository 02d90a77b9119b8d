package demo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/simulate"
)

const (
	// MaxStoreCount is the largest number of gateway processes that a demo or fleet benchmark starts.
	MaxStoreCount = 1000
	startTimeout  = 5 * time.Minute
)

// ClusterOptions holds the settings that the demo and the fleet benchmark share.
type ClusterOptions struct {
	// Binary is the path of the storesum executable.
	Binary string
	// Directory, which must be empty or absent, keeps the nodes' files. By default they go to a temporary
	// directory that is deleted unless the run fails.
	Directory string
	Chain     simulate.Options
	// Progress receives progress messages.
	Progress io.Writer
	// hasPair gives the last store two machines.
	hasPair bool
	// closure, if set, is a closure of the whole chain.
	closure *cell.DayRange
	// maxBasketsPerDay, unless it is 0, limits the size of each store.
	maxBasketsPerDay float64
}

// session is a running cluster with its replay.
type session struct {
	*Replay
	analyst            *client.Analyst
	progress           *log.Logger
	hasVeryLateUploads bool
	closure            *cell.DayRange
}

func (s *session) printProgress(format string, arguments ...any) {
	s.progress.Printf(format, arguments...)
}

// runSession starts a cluster whose clocks are at start, calls run, and ends every process.
func runSession(ctx context.Context, options ClusterOptions, start time.Time, run func(*session) error) (err error) {
	if count := options.Chain.StoreCount; count < 1 || count > MaxStoreCount {
		return fmt.Errorf("--stores is %d; expected 1 to %d", count, MaxStoreCount)
	}
	directory, err := createDirectory(options.Directory)
	if err != nil {
		return err
	}
	defer func() {
		if err != nil && ctx.Err() == nil {
			err = fmt.Errorf("%w\nthe nodes' logs and data are in %s", err, directory)
		} else if options.Directory == "" {
			err = errors.Join(err, os.RemoveAll(directory))
		}
	}()
	chain := simulate.NewChain(options.Chain)
	for index, store := range chain.Stores {
		chain.Stores[index].BasketsPerDay = min(store.BasketsPerDay, cmp.Or(options.maxBasketsPerDay, store.BasketsPerDay))
	}
	fmt.Fprintf(options.Progress, "Starting 3 aggregators and %d gateways in %s\n", len(chain.Stores), directory)
	startContext, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	file, lastIndex := chain.BuildFile(), len(chain.Stores)-1
	file.Currency = "USD"
	if days := options.closure; days != nil {
		file.Closures = []chainfile.FileClosure{{From: days.First.String(), To: days.Last.String()}}
	}
	if options.hasPair {
		file.Stores[lastIndex].Lanes = localcluster.PairLanes
	}
	cluster, err := localcluster.New(startContext, localcluster.Options{
		Binary: options.Binary, Directory: directory, Chain: file, ManualClock: start, UseLinks: true,
		AggregatorClock: start,
	})
	if err != nil {
		return err
	}
	defer cluster.Close()
	for _, gateway := range cluster.Gateways {
		// Each gateway would otherwise size its runtime for the whole machine.
		gateway.Environment = []string{"GOMAXPROCS=" + cmp.Or(os.Getenv("GOMAXPROCS"), "2")}
	}
	replay := NewReplay(cluster, chain, start)
	if options.hasPair {
		if err := replay.Stores[lastIndex].startPair(startContext, cluster); err != nil {
			return err
		}
	}
	if err := cluster.Start(startContext); err != nil {
		return err
	}
	analyst := client.NewAnalyst(cluster.ListHTTPAddresses(), cluster.AnalystToken)
	defer analyst.Close()
	return run(&session{
		Replay: replay, analyst: analyst, progress: log.New(options.Progress, "", 0),
		hasVeryLateUploads: options.Chain.VeryLateShare > 0, closure: options.closure,
	})
}

func createDirectory(path string) (string, error) {
	if path == "" {
		return os.MkdirTemp("", "storesum-demo-")
	}
	if entries, _ := os.ReadDir(path); len(entries) > 0 {
		return "", fmt.Errorf("directory %s is not empty; name a new directory", path)
	}
	return path, os.MkdirAll(path, 0o700)
}

// waitUntilAcked waits until a majority of replicas has the current version of each of stores.
func waitUntilAcked(ctx context.Context, stores []*Store) error {
	ctx, cancel := context.WithTimeout(ctx, convergenceTimeout)
	defer cancel()
	return forEachStore(ctx, stores, func(ctx context.Context, store *Store) error {
		status, err := store.Gateway.Client.GetStatus(ctx)
		if err != nil {
			return fmt.Errorf("store %s: %w", store.ID, err)
		}
		return store.Gateway.Client.WaitUntilAcked(ctx, status.Version)
	})
}

func cutLinks(stores []*Store) {
	for _, store := range stores {
		store.Gateway.Link.Cut()
	}
}

func restoreLinks(stores []*Store) {
	for _, store := range stores {
		store.Gateway.Link.Restore()
	}
}
