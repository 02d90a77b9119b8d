package outbox

// The deletion of delivered entries, a segment at a time. It needs no free disk space.

import (
	"errors"
	"fmt"
	"time"

	"github.com/storesum/storesum/internal/txlog"
	"github.com/storesum/storesum/internal/vfs"
)

const (
	// A segment ends at 1/segmentCount of Config.MaxBytes, or after segmentDuration.
	segmentCount    = 32
	segmentDuration = 24 * time.Hour
	// otherFileBytes bounds the header and the high-water mark.
	otherFileBytes = 128
	// The annotations and the growth of the state that share a commit with entries get 1/slackRatio of the padding.
	slackRatio = 8
)

// SetRetention replaces Config.Retention.
func (o *Outbox) SetRetention(retention time.Duration) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.config.Retention = retention
}

// GetMaxBytes returns Config.MaxBytes, or its default.
func (o *Outbox) GetMaxBytes() int64 { return o.config.MaxBytes }

// DeleteExpired deletes the delivered entries that are older than Config.Retention.
func (o *Outbox) DeleteExpired() error {
	return o.finishCommit(o.deleteSegments(0))
}

// hasSpace reports whether byteCount more bytes of entries, with the state record and the padding of a new segment,
// keep the directory within Config.MaxBytes. It needs the mutex.
func (o *Outbox) hasSpace(byteCount int64) bool {
	return o.getNeededEnd(byteCount)-o.state.Start+o.paddingBytes+otherFileBytes <= o.config.MaxBytes
}

// makeSpace returns ErrFull unless byteCount more bytes of entries fit. It needs the mutex, and can release it.
func (o *Outbox) makeSpace(byteCount int64) error {
	// A new segment's state record, or another caller, can take the space that a deletion has freed.
	for o.failure == nil && (o.isDiskFull || !o.hasSpace(byteCount) || o.getNeededEnd(byteCount) > o.allocatedEnd) {
		start, needsDeletion, gainSpace := o.state.Start, o.isDiskFull || !o.hasSpace(byteCount), o.allocateSpace
		if needsDeletion {
			gainSpace = o.deleteSegments
		}
		o.mutex.Unlock()
		err := gainSpace(byteCount)
		o.mutex.Lock()
		if err != nil {
			return err
		} else if needsDeletion && o.state.Start == start && !o.hasSpace(byteCount) {
			return fmt.Errorf("%w: %d more bytes exceed its limit of %d", ErrFull, byteCount, o.config.MaxBytes)
		}
	}
	return o.failure
}

// getNeededEnd estimates the log's end after the commit of byteCount more bytes of entries. It needs the mutex.
func (o *Outbox) getNeededEnd(byteCount int64) txlog.Position {
	return o.state.Start + o.usedBytes + byteCount + o.wholeStateBytes + o.paddingBytes/slackRatio
}

// allocateSpace takes the disk space for byteCount more bytes of entries. A full disk must refuse them before they are
// staged, since a receiver can have them from then on.
func (o *Outbox) allocateSpace(byteCount int64) error {
	o.logMutex.Lock()
	defer o.logMutex.Unlock()
	for {
		err := o.prepareSegment()
		if err == nil {
			err = o.extendSegment(byteCount)
		}
		if !errors.Is(err, ErrFull) || o.firstSequence == o.committedSequence || !o.freeDiskSpace(0) {
			return err
		}
	}
}

// extendSegment needs logMutex.
func (o *Outbox) extendSegment(byteCount int64) error {
	o.mutex.Lock()
	end, err := o.getNeededEnd(byteCount), o.failure
	o.mutex.Unlock()
	if err == nil {
		err = o.log.Allocate(end)
	}
	o.mutex.Lock()
	o.refreshAllocatedEnd()
	o.mutex.Unlock()
	if vfs.IsFull(err) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return o.setFailure(err)
}

// prepareSegment starts a segment if the last one can take no more entries. The staged ones go to the space that they
// have in the last one. It needs logMutex.
func (o *Outbox) prepareSegment() error {
	for {
		o.mutex.Lock()
		isFull, hasEntries := o.isSegmentFull(), o.state.NextSequence > o.committedSequence
		o.mutex.Unlock()
		if !isFull && !o.log.NeedsSegment() && o.log.GetSegmentBytes() > 0 {
			return nil
		}
		if err := o.commitStaged(isFull && !hasEntries); err != nil {
			return err
		}
	}
}

// refreshAllocatedEnd needs both mutexes.
func (o *Outbox) refreshAllocatedEnd() {
	o.allocatedEnd = o.log.GetAllocatedEnd()
	if o.isRolling || o.isSegmentFull() {
		o.allocatedEnd = 0
	}
}

// deleteSegments deletes the oldest delivered segments while they have expired or neededBytes do not fit.
func (o *Outbox) deleteSegments(neededBytes int64) error {
	o.logMutex.Lock()
	defer o.logMutex.Unlock()
	if neededBytes > o.config.MaxBytes {
		return fmt.Errorf("%w: %d bytes exceed its limit of %d", ErrFull, neededBytes, o.config.MaxBytes)
	}
	now := o.GetTime()
	o.mutex.Lock()
	shouldRoll := now.Sub(o.rolledAt) >= segmentDuration || o.isSegmentFull() && !o.hasSpace(neededBytes)
	o.mutex.Unlock()
	err := o.commitStaged(shouldRoll)
	for neededBytes > 0 && errors.Is(err, ErrFull) && o.freeDiskSpace(neededBytes) {
		err = o.commitStaged(false)
	}
	if err != nil {
		return err
	}
	_, err = o.deleteWhile(func(latest time.Time) bool { return o.isDeletable(latest, now, neededBytes) })
	return err
}

// isDeletable reports whether delivered entries up to latest have expired, or neededBytes exceed MaxBytes. A full
// disk is no reason: it may be the gateway's too, whose successor needs those entries. It needs the mutex.
func (o *Outbox) isDeletable(latest, now time.Time, neededBytes int64) bool {
	return now.Sub(latest) >= o.config.Retention || !o.hasSpace(neededBytes)
}

// isEachEntryDeletable reports whether all entries are delivered and isDeletable. It needs logMutex.
func (o *Outbox) isEachEntryDeletable(now time.Time, neededBytes int64) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	var latest int64
	for _, block := range o.index {
		latest = max(latest, block.maxTime)
	}
	return o.state.DeliveredSequence >= o.committedSequence && o.isDeletable(time.Unix(latest, 0), now, neededBytes)
}

// freeDiskSpace deletes the oldest segment with entries, if they are delivered and isDeletable, and reports whether it
// has. That can be the only segment. A crash before the next commit then leaves a new outbox. It needs logMutex.
func (o *Outbox) freeDiskSpace(neededBytes int64) bool {
	status, now := o.GetStatus(), o.GetTime()
	isOnlySegment := o.log.GetEnd()-o.log.GetSegmentBytes() == o.state.Start
	if isOnlySegment && (!o.isEachEntryDeletable(now, neededBytes) || o.log.Roll() != nil) {
		return false
	}
	isDeleted, err := o.deleteWhile(func(latest time.Time) bool {
		return o.firstSequence == status.FirstSequence && o.isDeletable(latest, now, neededBytes)
	})
	return isDeleted && err == nil && o.log.DeleteBefore(o.state.Start) == nil
}

// deleteWhile deletes the oldest segments that have no entries, or whose entries are delivered and, given their latest
// time, accepted by shouldDelete. It needs logMutex, and calls shouldDelete under the mutex.
func (o *Outbox) deleteWhile(shouldDelete func(latest time.Time) bool) (isDeleted bool, err error) {
	o.mutex.Lock()
	for _, end := range o.log.ListSegmentStarts() {
		blockCount, nextSequence, latest := 0, o.committedSequence, o.state.DeletedBefore
		for ; blockCount < len(o.index) && o.index[blockCount].start < end; blockCount++ {
			latest = getLater(latest, time.Unix(o.index[blockCount].maxTime, 0))
		}
		if blockCount < len(o.index) {
			nextSequence = o.index[blockCount].firstSequence
		}
		if blockCount > 0 && (nextSequence > o.state.DeliveredSequence || !shouldDelete(latest)) {
			break
		}
		if reading := o.clock.readTime(); reading.isChecked { // A later time is from a fast clock.
			latest = getEarlier(latest, reading.latest.Add(maxClockSkew+time.Second))
		}
		if end > o.state.Start {
			o.usedBytes -= end - o.state.Start
			o.index, o.firstSequence = o.index[blockCount:], nextSequence
			o.state.Start, o.state.DeletedBefore, o.isStateChanged, isDeleted = end, latest, true, true
		}
	}
	deleted := deletion{o.state.Start, o.state.DeletedBefore}
	o.mutex.Unlock()
	// The header is durable first, so that the next Open does not take the deletion for damage.
	if isDeleted || o.isHeaderOutdated {
		err := overwriteHeader(o.config.Directory, o.cipher, deleted)
		o.isHeaderOutdated = err != nil
		if vfs.IsFull(err) { // A copy-on-write file system needs space for an overwrite.
			return isDeleted, fmt.Errorf("%w: %w", ErrFull, err)
		} else if err != nil {
			return isDeleted, o.setFailure(err)
		}
	}
	// On Windows, a program that reads a segment prevents its removal. The next call tries again.
	_ = o.log.DeleteBefore(deleted.start)
	return isDeleted, nil
}

func (o *Outbox) getDeletedBefore() time.Time {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.state.DeletedBefore
}
