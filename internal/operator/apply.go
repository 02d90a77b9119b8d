package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/chain/signed"
	"github.com/storesum/storesum/internal/pki"
)

// Apply compiles the chain file and sends the result to the aggregators, which pass it on to the gateways.
// It moves no shard.
func (o *Operator) Apply(ctx context.Context, chainFilePath string) error {
	err := o.applyFile(
		ctx,
		chainFilePath,
		func(_ *chainfile.File, next *chain.Catalog) error { return checkAddresses(next) },
	)
	if err != nil {
		return err
	}
	next := o.directory.Catalog
	for _, aggregator := range next.Aggregators {
		if aggregator.Leaving {
			o.printLine("%s is not in the chain file but still holds shards; run storesum cluster remove-aggregator",
				aggregator.ID)
		} else if slices.Contains(next.ListReplaced(), aggregator.ID) {
			o.printReplacement(aggregator.ID)
		} else if !next.HoldsShards(aggregator.ID) && !aggregator.Spare {
			o.printLine("%s holds no shard; run storesum cluster add-aggregator", aggregator.ID)
		}
	}
	return nil
}

func (o *Operator) printReplacement(id string) {
	o.printLine("%s was silent for replace_after, and stays replaced. To use it again, run storesum cluster "+
		"add-aggregator %[1]s; otherwise remove it", id)
}

// applyFile commits the compiled chain file, as adjust has changed it, and writes the bundles that it changes.
func (o *Operator) applyFile(
	ctx context.Context, chainFilePath string, adjust func(*chainfile.File, *chain.Catalog) error,
) error {
	// The file is parsed while the cluster's record is verified. Its error cancels the wait for that record.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	readFile := sync.OnceValues(func() (*chainfile.File, error) { return o.ReadChainFile(chainFilePath) })
	go func() {
		if _, err := readFile(); err != nil {
			cancel()
		}
	}()
	applied, err := o.directory.ReadApplied()
	if err != nil {
		return err
	}
	err = o.commitEdit(ctx, func(current *record, next *chain.Catalog) ([]pki.Node, error) {
		file, err := readFile()
		if err != nil {
			return nil, err
		}
		compiled, err := o.compileFile(file, chainFilePath, current)
		if err != nil {
			return nil, err
		}
		*next = *compiled
		o.markRemovedSales(ctx, next)
		o.retireRevokedStores(ctx, next)
		if err := adjust(file, next); err != nil {
			return nil, err
		}
		return listOutdatedBundles(applied, next), o.reviewChanges(ctx, applied, current, next)
	})
	if _, fileErr := readFile(); err != nil {
		return cmp.Or(fileErr, err)
	}
	return o.directory.MarkApplied()
}

// listOutdatedBundles returns the aggregators, and the stores whose bundles, last written under applied, lack more than
// headers of next. If no store's does, it returns all nodes, so that a plain apply repairs every bundle.
func listOutdatedBundles(applied catalogfile.Content, next *chain.Catalog) []pki.Node {
	if ids := signed.ListChangedStores(applied.Snapshot, next); len(ids) > 0 {
		return append(bundle.ListAggregators(next), bundle.ListStores(ids)...)
	}
	return bundle.ListNodes(next)
}

// PreviewChanges reports what Apply would change, and changes nothing.
func (o *Operator) PreviewChanges(ctx context.Context, chainFilePath string) error {
	file, fileErr := o.ReadChainFile(chainFilePath)
	applied, err := o.directory.ReadApplied()
	if err := cmp.Or(fileErr, err); err != nil {
		return err
	}
	current, err := o.syncCache(ctx, 0)
	if err != nil {
		return err
	}
	next, err := o.compileFile(file, chainFilePath, current)
	if err != nil {
		return err
	}
	if err := checkAddresses(next); err != nil {
		return err
	}
	err = o.reviewChanges(ctx, applied, current, next)
	if errors.Is(err, errUnconfirmedRemoval) || errors.Is(err, errUnconfirmedOverwrite) {
		o.printLine("without --dry-run, the command would refuse: %v", err)
	} else if err != nil {
		return err
	}
	o.printLine("dry run: nothing was changed")
	return nil
}

// compileFile allocates no code while a gateway may hand back a store or category that the chain file lists.
func (o *Operator) compileFile(file *chainfile.File, path string, current *record) (*chain.Catalog, error) {
	if len(current.state.Unmerged) > 0 {
		return nil, fmt.Errorf("nothing was changed: %w", signed.ErrFork)
	}
	next, err := chainfile.Compile(file, current.Catalog)
	if err != nil {
		return nil, fmt.Errorf("chain file %s: %w", path, err)
	}
	ids := listStoreIDs(next, (*chain.Store).HasPlaceholderID)
	if ids != "" && len(next.Stores) > len(current.Catalog.Stores) {
		return nil, fmt.Errorf("nothing was changed: store %q may be one whose entry was lost (%s); connect that store's "+
			"gateway, or pass its catalog.json to storesum cluster recover --catalog. If both are lost, run storesum "+
			"cluster purge-store", next.Stores[len(current.Catalog.Stores)].ID, ids)
	}
	o.setDefaultBoundsFrom(current, next)
	return next, nil
}

// setDefaultBoundsFrom withdraws the bounds of every day that has begun, in a chain that is older than signed catalogs.
// Nothing records whether its gateways have always reported their negative parts. An edit without a quorum may change
// only addresses, so the next one sets it.
func (o *Operator) setDefaultBoundsFrom(current *record, next *chain.Catalog) {
	if next.BoundsFrom != 0 || !current.state.IsCommitted || current.Snapshot != nil && !current.Snapshot.BeganUnsigned() {
		return
	}
	next.BoundsFrom = cell.GetDay(time.Now().UTC()) + 2 // A store's date can be one day ahead of UTC.
	o.printLine("the chain began before 0.5.0 and has no bounds_from, so days before %s get no bounds. Set it to the "+
		"day after the last gateway of 0.3.0 or earlier was upgraded or, if none ever ran, to the chain's first day",
		next.BoundsFrom)
}

// reviewChanges reports what next changes, and refuses an unconfirmed removal or overwrite.
func (o *Operator) reviewChanges(
	ctx context.Context, applied catalogfile.Content, current *record, next *chain.Catalog,
) error {
	installed := current.Catalog
	if err := o.checkRecordedDays(ctx, installed, next); err != nil {
		return err
	}
	changes := listChanges(installed, next)
	isRevoked := o.directory.ListRevokedNodes()
	for _, aggregator := range next.Aggregators {
		node := pki.Node{IsAggregator: true, ID: aggregator.ID}
		if installed.GetAggregator(node.ID) != nil && !isRevoked[node] && o.directory.NeedsIssuer(node.ID, next) {
			changes.addChange(issuerChanged, "%s", filepath.Join(o.directory.GetBundlePath(node), bundle.IssuerFile))
		}
	}
	if len(changes.kinds) == 0 {
		o.printLine("the chain file matches revision %d", installed.Revision)
	}
	for _, kind := range changes.kinds {
		o.printLine("%s:\n  %s", kind, strings.Join(changes.details[kind], "\n  "))
	}
	var overwriteErr error
	if !o.IsOverwriteConfirmed && (current.Snapshot == nil || current.Snapshot != applied.Snapshot) {
		overwriteErr = checkOverwrites(applied.Catalog, installed, next)
	}
	return errors.Join(overwriteErr, o.checkRemovals(ctx, changes), o.checkNewShards(ctx, installed, next))
}

var errUnconfirmedRemoval = errors.New("restore each id in the chain file, or pass --confirm-removal")

func (o *Operator) checkRemovals(ctx context.Context, changes *changeList) error {
	if o.IsRemovalConfirmed {
		return nil
	}
	names, err := o.listRemovalsWithData(ctx, changes)
	if err != nil {
		return fmt.Errorf("cannot tell whether the removed ids have data (%w); %w", err, errUnconfirmedRemoval)
	}
	if len(names) > 0 {
		return fmt.Errorf("the chain file removes ids that have data: %s; %w",
			strings.Join(names, ", "), errUnconfirmedRemoval)
	}
	return nil
}

// listRemovalsWithData counts a store whose gateway has ever synced, since it may hold sales that it has not released.
func (o *Operator) listRemovalsWithData(ctx context.Context, changes *changeList) (names []string, err error) {
	if len(changes.removedStoreIDs)+len(changes.removedCategoryIDs) == 0 {
		return nil, nil
	}
	query := client.Query{
		From: cell.Day(0).String(), To: cell.MaxDay.String(), GroupBy: []string{client.DimensionCategory},
	}
	var result struct {
		Versions map[string]uint64
		Rows     []struct{ Category string }
	}
	if err := o.callAny(ctx, http.MethodPost, queryPath, query, &result); err != nil {
		return nil, err
	}
	for _, id := range changes.removedStoreIDs {
		if result.Versions[id] > 0 {
			names = append(names, "store "+id)
		}
	}
	for _, row := range result.Rows {
		if slices.Contains(changes.removedCategoryIDs, row.Category) {
			names = append(names, "category "+row.Category)
		}
	}
	return names, nil
}
