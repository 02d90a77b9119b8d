package operator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/chain/signed"
	"github.com/storesum/storesum/internal/operator/backup"
)

// RecoverOptions names what Recover merges beside the output directory and the aggregators.
type RecoverOptions struct {
	// Backup is about to be restored, or nil.
	Backup *backup.Backup
	// CatalogPaths names the catalog files of other holders: bundles, data directories and output directories.
	CatalogPaths []string
	// ChainFilePath, unless it is empty, gives the aggregators new addresses.
	ChainFilePath string
}

// Recover merges every catalog that it can reach, and signs the result as a new generation. It needs no quorum, and for
// a restore no aggregator.
func (o *Operator) Recover(ctx context.Context, options RecoverOptions) error {
	endpoints, err := readAddresses(options.ChainFilePath, o.directory.Catalog.Aggregators)
	if err != nil {
		return err
	}
	records, failures, err := o.cluster.fetchRecords(ctx, endpoints, false)
	if options.Backup != nil || options.ChainFilePath != "" || len(options.CatalogPaths) > 0 {
		err = ctx.Err()
	}
	if err := cmp.Or(err, selectUpgradeFailures(failures)); err != nil {
		return err
	}
	holders, err := o.collectCatalogs(records, options)
	if err != nil {
		return err
	}
	recovered, err := o.signRecovery(records, holders, options)
	if err != nil {
		return err
	}
	// The directory comes first, so that a rerun descends from this header wherever it has arrived.
	if err := o.directory.SaveCache(recovered.Content); err != nil {
		return err
	}
	var installedIDs []string
	if len(records) > 0 {
		installedIDs, err = o.cluster.forceSnapshot(ctx, endpoints, recovered.Snapshot)
		if err != nil {
			return fmt.Errorf("revision %d is saved but not installed; rerun the command: %w", recovered.Catalog.Revision, err)
		}
	}
	o.printLine("signed generation %d", recovered.Snapshot.Head().Generation)
	if ids := listStoreIDs(recovered.Catalog, func(store *chain.Store) bool { return store.IsMissing }); ids != "" {
		o.printLine("no answer is complete until these stores' gateways hand back their entries: %s", ids)
	}
	for code, shard := range recovered.Catalog.Placement.Shards {
		if shard.IsMerge {
			o.printLine("shard %d merges its copies on %v and %v; start all of them", code, shard.Replicas, shard.Next)
		}
	}
	return o.saveProposal(recovered, installedIDs)
}

// readAddresses returns aggregators with the addresses in the chain file at path, unless that is empty.
func readAddresses(path string, aggregators []chain.Aggregator) ([]chain.Aggregator, error) {
	if path == "" {
		return aggregators, nil
	}
	file, err := chainfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	edited := chain.Catalog{Aggregators: slices.Clone(aggregators)}
	for _, entry := range file.Aggregators {
		if aggregator := edited.GetAggregator(entry.ID); aggregator != nil {
			aggregator.SyncAddress, aggregator.HTTPAddress = entry.SyncAddress, entry.HTTPAddress
		}
	}
	return edited.Aggregators, nil
}

// collectCatalogs returns the holders' verified catalogs, the cluster's first. That of a fork has only a Snapshot.
func (o *Operator) collectCatalogs(records []*record, options RecoverOptions) ([]catalogfile.Content, error) {
	var holders, files []catalogfile.Content
	var unverified []*signed.Update
	for _, r := range records {
		holders, unverified = append(holders, r.Content), append(unverified, r.state.Unmerged...)
	}
	holders = append(holders, o.directory.Content)
	if options.Backup != nil {
		files = append(files, options.Backup.Content)
	}
	for _, path := range options.CatalogPaths {
		content, err := backup.ReadCatalog(path)
		if err != nil {
			return nil, err
		}
		if content.Snapshot == nil {
			return nil, fmt.Errorf("%s is not signed", path)
		}
		files = append(files, content)
	}
	for _, content := range files {
		if chainID := o.directory.Catalog.ChainID; content.Catalog.ChainID != chainID {
			return nil, fmt.Errorf("a catalog belongs to chain %s, not to chain %s", content.Catalog.ChainID, chainID)
		} else if content.Snapshot == nil {
			holders = append(holders, content)
		} else {
			unverified = append(unverified, content.Snapshot.BuildUpdate(nil))
		}
	}
	for _, update := range unverified {
		snapshot, err := signed.NewSnapshot(update, o.directory.GetRootKey())
		if err != nil {
			return nil, err
		}
		holders = append(holders, catalogfile.Content{Snapshot: snapshot})
	}
	return holders, nil
}

// mergeCatalogs also returns the revision of the result. It signs the newest unsigned catalog if no signed one has
// the central sections, as before a chain's first header.
func (o *Operator) mergeCatalogs(
	holders []catalogfile.Content, mayLackRevisions bool,
) (merge *signed.Merge, revision uint64, err error) {
	var snapshots []*signed.Snapshot
	var unsigned *chain.Catalog
	for _, holder := range holders {
		if holder.Catalog != nil {
			revision = max(revision, holder.Catalog.Revision)
		}
		if holder.Snapshot != nil {
			snapshots = append(snapshots, holder.Snapshot)
		} else if unsigned == nil || holder.Catalog.Revision > unsigned.Revision {
			unsigned = holder.Catalog
		}
	}
	if unsigned != nil && !slices.ContainsFunc(snapshots, func(s *signed.Snapshot) bool { return !s.IsForStore() }) {
		unsigned = unsigned.Clone()
		unsigned.Revision++
		first, err := signed.Sign(nil, unsigned, o.directory.GetSigner())
		if err != nil {
			return nil, 0, err
		}
		snapshots = append(snapshots, first)
	}
	merge, err = signed.MergeSnapshots(snapshots[0], snapshots[1:]...)
	return merge, selectRevision(revision, mayLackRevisions || snapshots[0].BeganUnsigned()), err
}

func (o *Operator) signRecovery(
	records []*record, holders []catalogfile.Content, options RecoverOptions,
) (*proposal, error) {
	// The aggregators raise the revision by themselves, so only a quorum that has lost nothing knows the last one.
	mayLackRevisions := options.Backup != nil || len(records) == 0 || !records[0].state.IsCommitted
	merge, revision, err := o.mergeCatalogs(holders, mayLackRevisions)
	if err != nil {
		return nil, err
	}
	next := merge.Catalog
	next.Revision = revision
	if err := o.recoverPlacement(merge, records, options.Backup); err != nil {
		return nil, err
	}
	next.Aggregators, err = readAddresses(options.ChainFilePath, next.Aggregators)
	if err != nil {
		return nil, err
	}
	if options.Backup != nil {
		next.MinEpoch, err = options.Backup.ComputeMinEpoch(next, time.Now())
		if err != nil {
			return nil, err
		}
	}
	recovered := &proposal{}
	recovered.bundles, err = o.directory.PrepareBundles(next, bundle.ListAggregators(next))
	if err != nil {
		return nil, err
	}
	o.addCertificates(next)
	recovered.Snapshot, err = merge.Recover(o.directory.GetSigner())
	if err != nil {
		return nil, err
	}
	for _, conflict := range merge.Conflicts {
		o.printLine("%s; replace each gateway that has those codes", conflict)
	}
	if len(merge.ContestedSettings) > 0 {
		o.printLine("two branches have changed %s; apply the chain file now", strings.Join(merge.ContestedSettings, ", "))
	}
	if merge.IsCentralMissing {
		o.printLine("the last changes of analyst tokens and store groups are lost: apply the chain file, and add the tokens")
	}
	recovered.Catalog, err = recovered.Snapshot.BuildCatalog()
	return recovered, err
}

// recoverPlacement adds to merge what no header has: the aggregators' own moves, and the replicas on which each quorum
// that has responded may have acked states.
func (o *Operator) recoverPlacement(merge *signed.Merge, records []*record, restored *backup.Backup) error {
	if len(records) == 0 {
		copyLaterPlacement(merge, o.directory.Content)
		if restored != nil {
			copyLaterPlacement(merge, restored.Content)
		}
	} else if !records[0].state.IsCommitted {
		copyLaterPlacement(merge, records[0].Content)
	}
	next, isMerged := merge.Catalog, map[signed.Hash]bool{} // The first record of each head is its newest.
	for _, r := range records {
		if !r.state.IsCommitted || isMerged[r.Snapshot.HeadHash()] {
			continue
		}
		previous := r.Catalog.Placement
		if r.Snapshot != nil {
			previous = r.Snapshot.GetPlacement()
		}
		// After the first record, next.Placement is no mere copy: a quorum runs on it.
		if len(isMerged) == 0 && merge.HasSupersededPlacement(r.Snapshot, r.Catalog.Placement) {
			previous = next.Placement
		}
		next.Placement, isMerged[r.Snapshot.HeadHash()] = next.MergePlacement(r.Catalog.Placement, previous), true
		merge.PlacementSource = signed.Hash{}
	}
	for _, r := range records {
		if next.Placement.HasMerge() && r.source.CatalogFormat < chain.CatalogFormat {
			return fmt.Errorf("aggregator %s cannot merge two placements: %w", r.source.Node, errNotUpgraded)
		}
	}
	return nil
}

func copyLaterPlacement(merge *signed.Merge, holder catalogfile.Content) {
	target, source := merge.Catalog, holder.Catalog
	if source.Placement.Number > target.Placement.Number && !target.Placement.HasMerge() &&
		slices.Equal(source.Aggregators, target.Aggregators) && len(source.Placement.Shards) == len(target.Placement.Shards) {
		target.Placement, merge.PlacementSource = source.Placement, holder.Snapshot.HeadHash()
	}
}

// listStoreIDs returns the first ids of the stores that match, for a message.
func listStoreIDs(catalog *chain.Catalog, matches func(*chain.Store) bool) string {
	var ids []string
	for index := range catalog.Stores {
		if store := &catalog.Stores[index]; matches(store) {
			ids = append(ids, store.ID)
		}
	}
	return strings.Join(truncateList(ids), ", ")
}
