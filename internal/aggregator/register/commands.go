package register

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/storesum/storesum/internal/aggregator/control"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogapi"
	"github.com/storesum/storesum/internal/chain/signed"
	"github.com/storesum/storesum/internal/refusal"
)

// confirmationTimeout is how long a read waits for a quorum before it returns the node's own copy.
const confirmationTimeout = 2 * time.Second

func (r *Register) newQuorumError() error {
	return refusal.New(refusal.Unavailable, "%v; silent: %v", control.ErrNoQuorum, r.GetStatus().SilentIDs)
}

// compareAndSwap returns a refusal, with the code Conflict if the register no longer holds expected.
func (r *Register) compareAndSwap(ctx context.Context, expected, next *Value) (*catalogapi.CommitResult, error) {
	// A sole member has no peer to recover from, and its disk may be from before the chain had others.
	for start := time.Now(); len(expected.memberIDs) == 1 && !r.config.IsStartConfirmed(); {
		time.Sleep(control.TickInterval)
		if time.Since(start) > confirmationTimeout {
			return nil, r.newQuorumError()
		}
	}
	installedIDs, err := runTask(ctx, r, func(finish func([]string, error)) {
		r.core.CompareAndSwap(expected.version, next, finish)
	})
	switch {
	case errors.Is(err, control.ErrConflict):
		return nil, refusal.New(refusal.Conflict, "%v since revision %d", err, expected.Catalog.Revision)
	case err != nil:
		return nil, refusal.New(refusal.Unavailable, "%v", err)
	}
	return next.buildResult(installedIDs...), nil
}

func (v *Value) buildResult(installedIDs ...string) *catalogapi.CommitResult {
	return &catalogapi.CommitResult{Tag: v.getTag(), Revision: v.Catalog.Revision, InstalledIDs: installedIDs}
}

// Read returns the newest value, without the objects that a holder of the header since has.
func (r *Register) Read(ctx context.Context, since signed.Hash) (state *catalogapi.State, err error) {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	var value *Value
	for value == nil || refusal.GetCode(err) == refusal.Conflict {
		value = r.GetStatus().Value
		_, err = r.compareAndSwap(ctx, value, value)
	}
	status := r.GetStatus()
	state = &catalogapi.State{
		Tag: value.getTag(), Revision: value.Catalog.Revision, Placement: value.Catalog.Placement, IsCommitted: err == nil,
		Origin: strconv.FormatInt(status.origin, 16),
	}
	if !state.IsCommitted {
		state.WaitsFor = status.SilentIDs
	}
	if value.Snapshot == nil {
		state.Unsigned, err = chain.EncodeCatalog(value.Catalog)
		return state, err
	}
	state.IsWhole = !value.Snapshot.IsComplete() || !value.Snapshot.Contains(since)
	if state.IsWhole {
		since = signed.Hash{}
	}
	state.Update, state.Unmerged = value.Snapshot.BuildUpdateSince(since), listUpdates(status.Forks)
	return state, nil
}

// Commit applies update to the value with tag, if the register still holds that.
func (r *Register) Commit(ctx context.Context, tag string, update *signed.Update) (*catalogapi.CommitResult, error) {
	current := r.GetStatus().Value
	if tag != current.getTag() {
		return nil, refusal.New(refusal.Conflict, "If-Match is %.80q, and aggregator %s has the tag %q",
			tag, r.config.Bundle.ID, current.getTag())
	}
	next, err := r.buildSuccessor(current, update)
	if err != nil {
		return nil, refusal.New(refusal.Invalid, "%v", err)
	}
	return r.compareAndSwap(ctx, current, next)
}

func (r *Register) buildSuccessor(current *Value, update *signed.Update) (*Value, error) {
	snapshot, err := current.Snapshot.Apply(update, r.config.Bundle.GetRootKey())
	switch {
	case err != nil:
		return nil, err
	case current.Snapshot.Includes(snapshot):
		return current, nil
	case snapshot.HeadHash() == current.Snapshot.HeadHash():
		return r.continueExclusions(current.buildAdoption(snapshot, 0))
	}
	next, err := newSignedValue(snapshot, nil)
	if err == nil {
		err = cmp.Or(current.checkEdit(next), checkRetirementsKept(current.Catalog, next.Catalog), snapshot.CheckSize())
	}
	return r.continueExclusions(next, err)
}

// continueExclusions returns next with the exclusions in force, unless err is set. Otherwise a member that crashed
// before they were committed again would wait for a silent one. A signed value needs a further revision for them.
func (r *Register) continueExclusions(next *Value, err error) (*Value, error) {
	excludedIDs := r.GetStatus().ExcludedIDs
	if err != nil || len(excludedIDs) == 0 {
		return next, err
	}
	revision := max(next.version.Revision, next.version.HeaderRevision+1)
	part := &unsignedPart{revision, next.Catalog.Placement, excludedIDs, next.imposition, next.sourceNumbers}
	return newSignedValue(next.Snapshot, part)
}

// checkEdit checks a value that directly follows v.
func (v *Value) checkEdit(next *Value) error {
	return cmp.Or(v.Catalog.CheckSuccessor(next.Catalog), v.Catalog.Placement.CheckMergesKept(next.Catalog.Placement))
}

// CommitPlacement changes the placement of the signed value expected, if the register holds that. It needs no key.
// Exclusions continue, so a member that restarts during a repair never waits for the node that is being replaced.
func (r *Register) CommitPlacement(ctx context.Context, expected *Value, placement chain.Placement) error {
	part := &unsignedPart{expected.Catalog.Revision + 1, placement, r.GetStatus().ExcludedIDs, "", nil}
	next, err := newSignedValue(expected.Snapshot, part)
	if err == nil {
		err = expected.checkEdit(next)
	}
	if err == nil {
		_, err = r.compareAndSwap(ctx, expected, next)
	}
	return err
}

func (r *Register) verifyWholeUpdate(update *signed.Update) (*signed.Snapshot, error) {
	snapshot, err := signed.NewSnapshot(update, r.config.Bundle.GetRootKey())
	if err != nil {
		return nil, refusal.New(refusal.Invalid, "%v", err)
	}
	return snapshot, nil
}

// OfferUpdate verifies a whole update, and passes it to Offer.
func (r *Register) OfferUpdate(ctx context.Context, update *signed.Update) (*catalogapi.CommitResult, error) {
	snapshot, err := r.verifyWholeUpdate(update)
	if err == nil {
		err = r.Offer(ctx, snapshot)
	}
	return r.GetStatus().buildResult(r.config.Bundle.ID), err
}

// Recover installs a whole update on the authority of its signature, without a quorum. If a quorum commits another
// edit meanwhile, the result is a fork, so neither is overwritten.
func (r *Register) Recover(ctx context.Context, update *signed.Update) (*catalogapi.CommitResult, error) {
	snapshot, err := r.verifyWholeUpdate(update)
	if err != nil {
		return nil, err
	}
	return r.installValue(ctx, func(current *Value) (*Value, error) {
		if current.Snapshot != nil && !snapshot.Contains(current.Snapshot.HeadHash()) {
			return nil, errors.New("the catalog lacks the aggregator's newest header")
		}
		return current.buildDescendant(snapshot)
	})
}

// mustContinueExclusions reports whether the forced value next needs the exclusions in force. Without them, excluded
// members could commit edits without half of the in-sync ones, from which a member on an old disk would then recover.
// Only the operator's assertion that in-sync members are lost rules that out, and only if each majority of the members
// of next has one of each such half that remains.
func (r *Register) mustContinueExclusions(next *Value) bool {
	excludedIDs, inSyncCount, remainingCount := r.GetStatus().ExcludedIDs, 0, 0
	for _, id := range r.content.memberIDs {
		if !slices.Contains(excludedIDs, id) {
			inSyncCount++
			if slices.Contains(next.nodeIDs, id) {
				remainingCount++
			}
		}
	}
	maxMissedCount := min(remainingCount, (len(next.memberIDs)-1)/2)
	return next.Snapshot != nil && next.version.Compare(r.content.version) > 0 &&
		(remainingCount == inSyncCount || 2*maxMissedCount >= inSyncCount)
}

// installValue installs the result of build if it is later than the installed value.
func (r *Register) installValue(
	ctx context.Context, build func(current *Value) (*Value, error),
) (*catalogapi.CommitResult, error) {
	return runTask(ctx, r, func(finish func(*catalogapi.CommitResult, error)) {
		next, err := build(r.content.Value)
		if err == nil {
			next, err = r.content.keepLaterPlacement(next)
		}
		if err == nil {
			err = r.content.CheckSuccessor(next)
		}
		if err == nil && r.mustContinueExclusions(next) {
			next, err = r.continueExclusions(next, nil)
		}
		if err != nil {
			finish(nil, refusal.New(refusal.Conflict, "%v", err))
			return
		}
		err = r.core.InstallValue(next)
		finish(r.content.buildResult(r.config.Bundle.ID), err)
	})
}
