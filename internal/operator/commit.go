package operator

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogapi"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/chain/signed"
	"github.com/storesum/storesum/internal/pki"
)

// commitTimeout bounds the retries of an edit that other operators' edits precede, or whose outcome is unknown.
const commitTimeout = 30 * time.Second

// catalogEdit changes next, a clone of the cluster's catalog, which o.directory also has. It runs again if another
// operator commits first. It returns the nodes whose bundles must be written.
type catalogEdit func(current *record, next *chain.Catalog) ([]pki.Node, error)

// proposal is a signed edit. Any node would adopt it, so it stays in memory until the cluster has committed it.
type proposal struct {
	catalogfile.Content
	bundles []bundle.PreparedBundle
	// parentTag is the tag of the only record that it can replace.
	parentTag string
}

// editCatalog is commitEdit for an edit that needs only the aggregators' bundles.
func (o *Operator) editCatalog(ctx context.Context, edit func(next *chain.Catalog) error) error {
	return o.commitEdit(ctx, func(_ *record, next *chain.Catalog) ([]pki.Node, error) {
		return bundle.ListAggregators(next), edit(next)
	})
}

// commitEdit commits edit by compare-and-swap, and then writes the result to the output directory.
func (o *Operator) commitEdit(ctx context.Context, edit catalogEdit) error {
	var undecided []*proposal
	var hadQuorum bool // At the last proposal.
	for deadline := time.Now().Add(commitTimeout); ; time.Sleep(rand.N(o.pollInterval)) {
		current, err := o.syncCache(ctx, o.quorumTimeout)
		if err == nil && current.state.IsCommitted {
			for _, sent := range undecided {
				if current.Snapshot.Contains(sent.Snapshot.HeadHash()) {
					o.printLine("revision %d is committed", sent.Catalog.Revision)
					return o.directory.WritePreparedBundles(sent.bundles)
				}
			}
			undecided = slices.DeleteFunc(undecided, func(sent *proposal) bool { return sent.parentTag != current.state.Tag })
		}
		// Only a quorum decides a proposal. An unconfirmed record may have it, and edit would then conflict with itself.
		if err == nil && hadQuorum && !current.state.IsCommitted {
			if time.Now().Before(deadline) {
				continue
			}
			err = fmt.Errorf("no quorum has confirmed the catalog within %s", commitTimeout)
		}
		var proposed *proposal
		if err == nil {
			proposed, err = o.buildProposal(ctx, current, edit)
		}
		if err != nil && len(undecided) == 0 {
			return err
		} else if err != nil {
			return fmt.Errorf("the edit may still be committed; rerun the command: %w", err)
		}
		installedIDs, err := o.sendProposal(ctx, current, proposed)
		switch {
		case err == nil:
			return o.saveProposal(proposed, installedIDs)
		case hasStatus(err, http.StatusBadRequest):
			return err
		case time.Now().After(deadline):
			return fmt.Errorf("the edit may still be committed; rerun the command: %w", err)
		}
		// Even a conflict leaves the outcome open: the HTTP client resends a request whose connection has failed.
		undecided, hadQuorum = append(undecided, proposed), current.state.IsCommitted
	}
}

// buildProposal also revokes the certificates of lost and removed aggregators, and lists the unpublished ones.
func (o *Operator) buildProposal(ctx context.Context, current *record, edit catalogEdit) (*proposal, error) {
	if current.Catalog.IsCentralMissing {
		return nil, fmt.Errorf("the aggregators have lost the analyst tokens and store groups of revision %d; use the copy "+
			"of the output directory that made that revision, or run storesum cluster recover", current.Catalog.Revision)
	}
	if err := o.checkUpgraded(ctx, current); err != nil {
		return nil, err
	}
	next := current.Catalog.Clone()
	nodes, err := edit(current, next)
	if err != nil {
		return nil, err
	}
	if !current.state.IsCommitted && !o.restoresQuorum(current, next) {
		return nil, fmt.Errorf("the catalog has no quorum without %v. Start those aggregators, or "+
			"change their addresses in an edit that changes nothing else", current.state.WaitsFor)
	}
	for _, node := range o.directory.ListIssuedAggregators() {
		if aggregator := next.GetAggregator(node.ID); aggregator == nil || aggregator.Lost {
			revokeSerials(next, o.directory.ListSerials(node)...)
		}
	}
	proposed := &proposal{parentTag: current.state.Tag}
	proposed.bundles, err = o.directory.PrepareBundles(next, nodes)
	if err != nil {
		return nil, err
	}
	o.addCertificates(next)
	revision := current.Catalog.Revision
	next.Revision = selectRevision(revision, current.source.NewerGatewayRevision > revision)
	proposed.Snapshot, err = signed.Sign(current.Snapshot, next, o.directory.GetSigner())
	if err != nil {
		return nil, err
	}
	proposed.Catalog = current.Catalog
	if proposed.Snapshot != current.Snapshot {
		if err := proposed.Snapshot.CheckGrowth(current.Snapshot); err != nil {
			return nil, fmt.Errorf("the edit is too large: %w", err)
		}
		proposed.Catalog, err = proposed.Snapshot.BuildCatalog()
	}
	return proposed, err
}

// selectRevision returns the revision that follows previous. A gateway of the previous release compares only numbers,
// and its report of a lost one has no signature. If one may be ahead, the result is the Unix time in milliseconds.
func selectRevision(previous uint64, mayGatewayBeAhead bool) uint64 {
	if mayGatewayBeAhead {
		return max(previous+1, uint64(max(time.Now().UnixMilli(), 0)))
	}
	return previous + 1
}

// checkUpgraded refuses to sign a chain's first header beside an aggregator that could not read it.
func (o *Operator) checkUpgraded(ctx context.Context, current *record) error {
	if current.Snapshot != nil {
		return nil
	}
	_, failures, err := o.cluster.fetchRecords(ctx, current.Catalog.Aggregators, false)
	return errors.Join(err, selectUpgradeFailures(failures))
}

func selectUpgradeFailures(failures []error) error {
	return errors.Join(slices.DeleteFunc(failures, func(err error) bool { return !errors.Is(err, errNotUpgraded) })...)
}

// restoresQuorum reports whether next changes only aggregators, and a silent one among them. That edit cannot wait for
// a quorum. If a silent node has a later revision, the result is a fork, which loses no edit.
func (o *Operator) restoresQuorum(current *record, next *chain.Catalog) bool {
	isOtherKind := func(kind string) bool {
		return !slices.Contains([]string{placementChanged, addressChanged, zoneRulesChanged, formatChanged}, kind)
	}
	isChanged := func(id string) bool {
		before, after := current.Catalog.GetAggregator(id), next.GetAggregator(id)
		return before != nil && after != nil &&
			(after.Lost || after.SyncAddress != before.SyncAddress || after.HTTPAddress != before.HTTPAddress)
	}
	return !current.lacksObjectsOf(o.directory.Content) && slices.ContainsFunc(current.state.WaitsFor, isChanged) &&
		!slices.ContainsFunc(listChanges(current.Catalog, next).kinds, isOtherKind)
}

// sendProposal returns the aggregators that have installed proposed, or nil if it changes nothing.
func (o *Operator) sendProposal(ctx context.Context, current *record, proposed *proposal) ([]string, error) {
	if proposed.Snapshot == current.Snapshot {
		return nil, nil
	}
	if !current.state.IsCommitted {
		return o.cluster.forceSnapshot(ctx, current.Catalog.Aggregators, proposed.Snapshot)
	}
	var result catalogapi.CommitResult
	err := o.cluster.callWithHeader(ctx, current.source.aggregator, http.MethodPut, catalogapi.RecordPath,
		http.Header{"If-Match": {current.state.Tag}}, proposed.Snapshot.BuildUpdate(current.Snapshot), &result)
	return result.InstalledIDs, err
}

// forceSnapshot installs snapshot without a quorum on each of aggregators that responds, and has an ancestor of it.
func (c *cluster) forceSnapshot(
	ctx context.Context, aggregators []chain.Aggregator, snapshot *signed.Snapshot,
) (installedIDs []string, err error) {
	encoded := snapshot.BuildUpdate(nil).Encode()
	installedIDs, _, err = callAll(ctx, aggregators, func(aggregator chain.Aggregator) error {
		return c.callNode(ctx, aggregator, http.MethodPost, catalogapi.RecoverPath, encoded, nil)
	})
	return installedIDs, err
}

func (o *Operator) saveProposal(committed *proposal, installedIDs []string) error {
	if o.directory.Snapshot == nil && committed.Snapshot != nil {
		o.printLine("the catalog is now signed, which 0.4.0 cannot read: upgrade each machine that runs storesum backup")
	}
	if err := o.directory.SaveCache(committed.Content); err != nil {
		return fmt.Errorf("revision %d is committed, but not saved; rerun the command: %w", committed.Catalog.Revision, err)
	}
	if len(installedIDs) == 0 {
		o.printLine("revision %d is the newest", committed.Catalog.Revision)
	} else {
		o.printLine("revision %d is installed on %v", committed.Catalog.Revision, installedIDs)
	}
	for _, aggregator := range committed.Catalog.Aggregators {
		if len(installedIDs) > 0 && !aggregator.Lost && !slices.Contains(installedIDs, aggregator.ID) {
			o.printLine("  will receive it from a peer when it is up: %s", aggregator.ID)
		}
	}
	return o.directory.WritePreparedBundles(committed.bundles)
}
