// Package operator changes a running chain: its catalog, its aggregators and its certificates. Every change is
// committed to the output directory before any node sees it, so rerunning an interrupted procedure resumes it.
package operator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/pki"
)

// Operator runs one procedure at a time on one output directory, which it locks until Close.
type Operator struct {
	// IsRemovalConfirmed lets a procedure apply a chain file that removes a store or category that has data.
	IsRemovalConfirmed bool
	// IsCutoffConfirmed lets a procedure publish a catalog whose format some node may be unable to read.
	IsCutoffConfirmed bool

	path         string
	directory    *pki.Directory
	cluster      *cluster
	output       io.Writer
	pollInterval time.Duration
	// previousAddresses mirrors previousAddressesFile.
	previousAddresses []chain.Aggregator
	// isForked means that some aggregator has other content under the committed revision, which the next one replaces.
	isForked bool
	// statuses are those of the aggregators that responded to checkCluster, until the next revision is published.
	statuses []lossStatus
}

// Open returns an Operator that reports its progress to output.
func Open(outputDirectory string, output io.Writer) (*Operator, error) {
	directory, err := pki.OpenDirectory(outputDirectory)
	if err != nil {
		return nil, err
	}
	const pollInterval = 200 * time.Millisecond
	o := &Operator{
		path: outputDirectory, directory: directory, cluster: &cluster{directory}, output: output, pollInterval: pollInterval,
	}
	if err := o.loadPreviousAddresses(); err != nil {
		return nil, errors.Join(err, o.Close())
	}
	return o, nil
}

// Close releases the output directory.
func (o *Operator) Close() error { return o.directory.Close() }

func (o *Operator) printLine(format string, arguments ...any) {
	fmt.Fprintf(o.output, format+"\n", arguments...)
}

// checkCluster verifies that the committed catalog descends from that of every aggregator that responds, and returns
// the ids of those aggregators. Otherwise the output directory is a stale copy, and its next revision would be a fork.
func (o *Operator) checkCluster(ctx context.Context) (responsiveIDs []string, err error) {
	_, responsiveIDs, err = o.fetchInstalledCatalog(ctx)
	return responsiveIDs, err
}

// fetchInstalledCatalog is checkCluster that also returns the newest of those catalogs.
func (o *Operator) fetchInstalledCatalog(ctx context.Context) (newest *chain.Catalog, ids []string, err error) {
	local := o.directory.Catalog
	var mutex sync.Mutex
	var forkError error
	hasLocal := false
	ids, _, err = callAll(ctx, o.listEndpoints(), func(aggregator chain.Aggregator) error {
		remote, err := o.cluster.getCatalog(ctx, aggregator)
		if err != nil {
			return err
		}
		var status lossStatus
		if err := o.cluster.callEndpoint(ctx, aggregator, http.MethodGet, statusPath, nil, &status); err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		o.statuses = append(o.statuses, status)
		if err := remote.CheckSuccessor(local); err != nil {
			forkError = fmt.Errorf("%w: %w", errCatalogConflict, err)
			following := *local
			following.Revision++
			if remote.Revision != local.Revision {
				return forkError
			} else if err := remote.CheckSuccessor(&following); err != nil {
				return fmt.Errorf("%w, and %w", forkError, err)
			}
			return nil
		}
		hasLocal = hasLocal || remote.Revision == local.Revision
		if newest == nil || remote.Revision > newest.Revision {
			newest = remote
		}
		return nil
	})
	// Where the aggregators disagree among themselves, either side's directory may end that. Where all of them disagree
	// with this one, it is a stale copy.
	if err == nil && !hasLocal {
		err = forkError
	}
	o.isForked = forkError != nil
	if err != nil {
		return nil, nil, fmt.Errorf("nothing was changed: %w", err)
	}
	return newest, ids, nil
}

// callAny sends a request to one aggregator after another, until one answers it or refuses it for good.
func (o *Operator) callAny(ctx context.Context, method, path string, request, response any) error {
	var failures []error
	for _, aggregator := range o.directory.Catalog.Aggregators {
		if aggregator.Lost {
			continue
		}
		err := o.cluster.callEndpoint(ctx, aggregator, method, path, request, response)
		refusal, isRefusal := errors.AsType[*client.Error](err)
		if err == nil || isRefusal && (refusal.Status == http.StatusBadRequest || isConflict(err)) {
			return err
		}
		failures = append(failures, fmt.Errorf("%s: %w", aggregator.ID, err))
	}
	return errors.Join(failures...)
}

// publishCatalog commits next, an edited clone of the committed catalog, and sends it to the aggregators. It sets the
// revision, and revokes the certificates of lost and removed aggregators.
func (o *Operator) publishCatalog(ctx context.Context, next *chain.Catalog) error {
	previous := o.directory.Catalog
	for _, node := range o.directory.ListIssuedAggregators() {
		if aggregator := next.GetAggregator(node.ID); aggregator == nil || aggregator.Lost {
			revokeSerials(next, o.directory.ListSerials(node)...)
		}
	}
	next.Revision = previous.Revision
	if o.isForked {
		o.printLine("two different catalogs have revision %d; this directory's replaces the other", previous.Revision)
	}
	next.Revision = o.selectNextRevision(next, o.isForked || !next.Equal(previous))
	if next.Revision > previous.Revision {
		o.isForked, o.statuses = false, nil
	}
	if err := o.savePreviousAddresses(next); err != nil {
		return err
	}
	if err := o.directory.SaveCache(catalogfile.Content{Catalog: next}); err != nil {
		return err
	}
	if err := o.directory.WriteBundles(pki.ListNodes(next)[:len(next.Aggregators)]); err != nil {
		return err
	}
	installedIDs, failures, err := callAll(ctx, o.listEndpoints(), func(aggregator chain.Aggregator) error {
		return o.cluster.putCatalog(ctx, aggregator, next)
	})
	if err != nil {
		return fmt.Errorf("revision %d is saved but not installed everywhere; rerun the command: %w", next.Revision, err)
	}
	o.printLine("revision %d is installed on %v", next.Revision, installedIDs)
	for _, failure := range failures {
		o.printLine("  will receive it from a peer when it is up: %v", failure)
	}
	return o.deletePreviousAddresses()
}

func revokeSerials(next *chain.Catalog, serials ...string) {
	for _, serial := range serials {
		if !slices.Contains(next.RevokedSerials, serial) {
			next.RevokedSerials = append(next.RevokedSerials, serial)
		}
	}
}
