package operator

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/pki"
)

// Apply compiles the chain file and sends the result to the aggregators, which pass it on to the gateways.
// It moves no shard.
func (o *Operator) Apply(ctx context.Context, chainFilePath string) error {
	_, next, err := o.compileFile(chainFilePath)
	if err != nil {
		return err
	}
	if err := checkAddresses(next); err != nil {
		return err
	}
	if _, err := o.reviewChanges(ctx, next); err != nil {
		return err
	}
	if err := o.publishCatalog(ctx, next); err != nil {
		return err
	}
	for _, aggregator := range next.Aggregators {
		if aggregator.Leaving {
			o.printLine("%s is not in the chain file but still holds shards; run storesum cluster remove-aggregator",
				aggregator.ID)
		} else if !next.HoldsShards(aggregator.ID) {
			o.printLine("%s holds no shard; run storesum cluster add-aggregator", aggregator.ID)
		}
	}
	return o.directory.WriteBundles(pki.ListNodes(next))
}

// PreviewChanges reports what Apply would change, and changes nothing.
func (o *Operator) PreviewChanges(ctx context.Context, chainFilePath string) error {
	_, next, err := o.compileFile(chainFilePath)
	if err != nil {
		return err
	}
	if err := checkAddresses(next); err != nil {
		return err
	}
	_, err = o.reviewChanges(ctx, next)
	if errors.Is(err, errUnconfirmedRemoval) || errors.Is(err, errUnconfirmedCutoff) {
		o.printLine("without --dry-run, the command would refuse: %v", err)
	} else if err != nil {
		return err
	}
	o.printLine("dry run: nothing was changed")
	return nil
}

func (o *Operator) compileFile(chainFilePath string) (*chain.File, *chain.Catalog, error) {
	file, err := chain.ReadFile(chainFilePath)
	if err != nil {
		return nil, nil, err
	}
	next, err := chain.Compile(file, o.directory.Catalog)
	if err != nil {
		return nil, nil, fmt.Errorf("chain file %s: %w", chainFilePath, err)
	}
	return file, next, nil
}

// reviewChanges is checkCluster that also reports what next changes, and refuses an unconfirmed removal or cutoff. It
// compares with the cluster's catalog, because storesum init can have committed the same edit to the output directory.
func (o *Operator) reviewChanges(ctx context.Context, next *chain.Catalog) (responsiveIDs []string, err error) {
	installed, responsiveIDs, err := o.fetchInstalledCatalog(ctx)
	if err != nil {
		return nil, err
	}
	if err := o.checkUnprovenLoss(next); err != nil {
		return nil, err
	}
	if err := o.checkRecordedDays(ctx, installed, next); err != nil {
		return nil, err
	}
	changes := listChanges(installed, next)
	isRevoked := o.directory.ListRevokedNodes()
	for _, aggregator := range next.Aggregators {
		node := pki.Node{IsAggregator: true, ID: aggregator.ID}
		if installed.GetAggregator(node.ID) != nil && !isRevoked[node] && o.directory.NeedsIssuer(node.ID, next) {
			changes.addChange(issuerChanged, "%s", filepath.Join(o.directory.GetBundlePath(node), pki.IssuerFile))
		}
	}
	if len(changes.kinds) == 0 {
		o.printLine("the chain file matches revision %d", installed.Revision)
	}
	for _, kind := range changes.kinds {
		o.printLine("%s:\n  %s", kind, strings.Join(changes.details[kind], "\n  "))
	}
	o.markRemovedHistory(ctx, next, changes)
	return responsiveIDs, errors.Join(
		o.checkRemovals(ctx, changes), o.checkReaders(ctx, installed, next), o.checkNewShards(ctx, installed, next),
	)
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
