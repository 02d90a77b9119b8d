package outbox

// The deletion of delivered entries, a segment at a time. It needs no free disk space.

import (
	"errors"
	"fmt"
	"time"
)

const (
	// A segment ends at 1/segmentCount of Config.MaxBytes, or after segmentDuration.
	segmentCount    = 32
	segmentDuration = 24 * time.Hour
	// otherFileBytes bounds the header and the high-water mark.
	otherFileBytes = 128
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
	if err := o.deleteSegments(0); !errors.Is(err, ErrFull) {
		return err
	}
	return nil
}

// hasSpace reports whether byteCount more bytes of entries, with the state record and the padding of a new segment,
// keep the directory within Config.MaxBytes. It needs the mutex.
func (o *Outbox) hasSpace(byteCount int64) bool {
	return o.usedBytes+byteCount+o.wholeStateBytes+o.paddingBytes+otherFileBytes <= o.config.MaxBytes
}

// makeSpace returns ErrFull unless byteCount more bytes of entries fit. It needs the mutex, and can release it.
func (o *Outbox) makeSpace(byteCount int64) error {
	// A new segment's state record, or another caller, can take the space that a deletion has freed.
	for o.failure == nil && (o.isDiskFull || !o.hasSpace(byteCount)) {
		start := o.state.Start
		o.mutex.Unlock()
		err := o.deleteSegments(byteCount)
		o.mutex.Lock()
		if err != nil {
			return err
		} else if o.state.Start == start && !o.hasSpace(byteCount) {
			return fmt.Errorf("%w: %d more bytes exceed its limit of %d", ErrFull, byteCount, o.config.MaxBytes)
		}
	}
	return o.failure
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
	if isDeleted {
		if err := overwriteHeader(o.config.Directory, o.cipher, deleted); err != nil {
			return true, o.setFailure(err)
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
