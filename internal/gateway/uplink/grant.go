package uplink

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// EpochStore is a crdt.Source whose disk remembers the last epoch in which it wrote, or 0. That reveals a gateway on a
// copy of the disk that saved sales and released none, which changes neither the version nor the digest.
type EpochStore interface {
	GetEpoch() (uint64, error)
	SaveEpoch(epoch, writer uint64) error
	// IsFromOtherDisk reports whether the writer of central shows that the source's history lacks that version.
	IsFromOtherDisk(central *wire.Summary) (bool, error)
	// GetRebuildCount rises when the source discards its versions after damage. It must then claim an epoch again.
	GetRebuildCount() int
	// AddRestartGap lists the days that the store may have changed on another disk, of which this one would be a backup.
	// The call follows a central loss, and precedes SaveEpoch.
	AddRestartGap() error
}

// CentralLossStore is a crdt.Source whose disk remembers, until its next restore, that the aggregators have lost all
// its versions. A gateway that has kept a higher epoch can then overwrite the later ones, even after a restart.
type CentralLossStore interface {
	SaveCentralLoss() error
	HasSeenCentralLoss() bool
}

func (p *Protocol) detectCentralLoss(newest *wire.Summary) error {
	if newest.GetVersion() != 0 || p.source.GetAckedVersion() == 0 {
		return nil
	}
	p.distrustsAcks = true
	if store, remembersLoss := p.source.(CentralLossStore); remembersLoss {
		return store.SaveCentralLoss()
	}
	return nil
}

// needsRestore reports whether newest, the central tier's newest version, is not from the source's disk.
func (p *Protocol) needsRestore(newest *wire.Summary) (bool, error) {
	epoch, err := p.getSavedEpoch() // It fails for an unreadable disk, for which HasVersion is false.
	if err != nil {
		return false, err
	}
	version, own := newest.GetVersion(), p.source.GetSummary()
	if !p.source.HasVersion(version, newest.GetDigest()) || version > own.GetVersion() {
		return true, nil
	}
	if isFork, err := p.isRestoredFork(newest); isFork || err != nil || p.isOtherHistory(newest) {
		return true, err
	}
	return epoch != 0 && newest.GetEpoch() > epoch, nil
}

// isRestoredFork reports whether newest is from a backup, and continues the source's history from an earlier version.
// A history that began later must not replace the source's earlier days.
func (p *Protocol) isRestoredFork(newest *wire.Summary) (bool, error) {
	store, hasEpoch := p.source.(EpochStore)
	if !hasEpoch || !p.followsRestore || newest.GetRecordingSince() != p.source.GetSummary().GetRecordingSince() {
		return false, nil
	}
	return store.IsFromOtherDisk(newest)
}

// isOtherHistory reports whether newest has days from before the source's history, or days that it has skipped. A
// history that began or forked against empty replicas reuses versions and epochs, so those cannot show it.
func (p *Protocol) isOtherHistory(newest *wire.Summary) bool {
	since, ownSince := newest.GetRecordingSince(), p.source.GetSummary().GetRecordingSince()
	return p.isForked || since != 0 && (ownSince == 0 || ownSince > since)
}

// isSupersededBy reports whether backup, a restored state with a higher epoch, is from this process's successor. It is
// not if this process still held the store afterward: replicas without that state then granted it a low epoch.
// Within one hour, or if the backup's writer had a fast clock, the order is unknown, so the histories decide.
func (p *Protocol) isSupersededBy(backup *wire.Summary) bool {
	isFromFastClock := p.centralTime != 0 && backup.GetReleasedThrough() > max(p.centralTime, p.heldThrough) ||
		backup.GetIsClockAhead() && backup.ReleasedThrough > p.heldThrough || endsWithWrongClock(backup)
	if p.heldThrough == backup.GetReleasedThrough() || isFromFastClock {
		return !p.isOtherHistory(backup)
	}
	return p.heldThrough < backup.GetReleasedThrough()
}

func (p *Protocol) isAheadOfCentralTime(summary *wire.Summary) bool {
	return p.centralTime != 0 && summary.ReleasedThrough > p.centralTime+int64(maxOffsetDifference.Seconds())
}

// endsWithWrongClock reports whether the writer of summary had found its own clock ahead at its last release.
func endsWithWrongClock(summary *wire.Summary) bool {
	// A business date is within one day of the date in UTC.
	firstDay := int32(summary.GetReleasedThrough()/cell.SecondsPerDay) - 1
	return slices.ContainsFunc(summary.GetGaps(), func(gap *wire.Gap) bool {
		return gap.Reason == wire.Gap_WRONG_CLOCK && gap.Last >= firstDay
	})
}

// handleDivergence has the next push replace the days that differ from manifest, unless that would delete a day which
// only a backup has kept.
func (p *Protocol) handleDivergence(manifest *wire.Manifest) {
	ownDays := p.source.GetManifest().GetDays()
	isUnknown := func(day int32) bool { return !slices.Contains(ownDays, day) }
	if p.followsRestore && slices.ContainsFunc(manifest.GetDays(), isUnknown) {
		p.isForked, p.epoch = true, 0
	} else {
		p.manifest = manifest
	}
}

func (p *Protocol) getSavedEpoch() (uint64, error) {
	store, hasEpoch := p.source.(EpochStore)
	if !hasEpoch {
		return 0, nil
	}
	return store.GetEpoch()
}

// detectRebuild reports whether the source has discarded its versions since the last call, and gives up the epoch if
// so. The next grant then restores the source.
func (p *Protocol) detectRebuild() bool {
	store, hasEpoch := p.source.(EpochStore)
	if !hasEpoch {
		return false
	}
	previousCount := p.rebuildCount
	p.rebuildCount = store.GetRebuildCount()
	if p.rebuildCount != previousCount {
		p.epoch = 0
	}
	return p.rebuildCount != previousCount
}

// applyGrant starts the epoch of p.grant, or the restore that must precede it. PollRequest repeats it after a failure.
func (p *Protocol) applyGrant() error {
	grant, newest := p.grant, p.grant.GetNewest()
	p.followsRestore = crdt.IsRestored(newest.GetEpoch(), grant.Epoch)
	needsRestore, err := p.needsRestore(newest)
	if err == nil {
		if isAccepted, err := p.askPair(needsRestore); !isAccepted {
			return err
		}
	}
	switch {
	case p.previousEpoch != 0 && newest.GetEpoch() > p.previousEpoch && (!p.followsRestore || p.isSupersededBy(newest)):
		return p.markFenced(newest.GetEpoch())
	case err != nil:
		return err
	case needsRestore:
		p.isRestoring = true
		return nil
	}
	if err := cmp.Or(p.detectCentralLoss(newest), p.listUnverifiedRestart(newest)); err != nil {
		return fmt.Errorf("start epoch %d: %w", grant.Epoch, err)
	}
	if !grant.Unanimous && grant.Epoch > 1 {
		// A replica that did not promise may hold versions that this disk has lost. Do not reuse their numbers.
		if err := p.source.Rebase(grant.Epoch*crdt.VersionsPerEpoch, nil); err != nil {
			return fmt.Errorf("start epoch %d: %w", grant.Epoch, err)
		}
	}
	fromVersion := newest.GetVersion()
	if newest.GetAnnouncedThrough() != 0 { // An announcement is numbered after the release whose cells it lacks.
		fromVersion = min(fromVersion, p.source.GetAckedVersion())
	}
	return p.startEpoch(grant.Epoch, newest, fromVersion)
}

// listUnverifiedRestart makes a gap if newest cannot show that this process has started on the store's latest disk,
// because the replicas have lost the versions after it.
func (p *Protocol) listUnverifiedRestart(newest *wire.Summary) error {
	store, hasEpoch := p.source.(EpochStore)
	if !hasEpoch || p.previousEpoch != 0 || !p.hasLostVersions(newest) {
		return nil
	}
	return store.AddRestartGap()
}

func (p *Protocol) adoptState(central *wire.Delta) error {
	grant, head := p.grant, crdt.GetHead(central.Summary)
	if grant == nil || central.Summary == nil || head.Less(crdt.GetHead(grant.Newest)) || head.Epoch >= grant.Epoch {
		p.grant, p.isRestoring = nil, false
		return fmt.Errorf("restore: state %+v does not belong to the granted epoch %d", head, grant.GetEpoch())
	}
	if p.followsRestore { // Later announcements are lost.
		central.Summary = proto.CloneOf(central.Summary)
		central.Summary.AnnouncedThrough = 0
	}
	p.restored = p.restored.mergeBlocks(central.Blocks)
	merged := &wire.Delta{Store: central.Store, Summary: central.Summary, Blocks: p.restored}
	adopted := p.restored.extendManifest(p.source.GetManifest()) // Rebase may release cells of its own.
	err := p.source.Rebase(grant.Epoch*crdt.VersionsPerEpoch, merged)
	if errors.Is(err, crdt.ErrDiverged) {
		return nil // A release changed the manifest; PollRequest asks for the days that now differ.
	}
	if err == nil || errors.Is(err, crdt.ErrInvalid) {
		p.restored = nil
	}
	if err != nil {
		return fmt.Errorf("restore version %d: %w", head.Version, err)
	}
	p.isRestoring, p.isForked, p.followsRestore, p.adopted = false, false, false, adopted
	return p.startEpoch(grant.Epoch, central.Summary, head.Version)
}

func (p *Protocol) startEpoch(epoch uint64, central *wire.Summary, fromVersion uint64) error {
	if store, hasEpoch := p.source.(EpochStore); hasEpoch {
		if err := store.SaveEpoch(epoch, p.claimant); err != nil {
			return fmt.Errorf("start epoch %d: %w", epoch, err)
		}
	}
	p.grant, p.heldThrough = nil, p.source.GetSummary().GetReleasedThrough()
	p.epoch, p.previousEpoch, p.fromVersion, p.supersededCount = epoch, epoch, fromVersion, 0
	p.historyID = cmp.Or(central.GetHistoryId(), central.GetWriter(), p.claimant)
	p.announcer, p.base, p.ackedGaps = announcer{exposed: central}, baseState{summary: central}, central.GetGaps()
	return nil
}
