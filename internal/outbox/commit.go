package outbox

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/storesum/storesum/internal/txlog"
	"github.com/storesum/storesum/internal/vfs"
)

// maxTailBytes bounds the committed entries that stay in memory for receivers that are up to date.
const maxTailBytes = 256 << 10

// Commit makes everything durable that was staged before the call. What a full disk refuses stays staged, and the
// error is ErrFull. That includes entries only on a copy-on-write file system, since their space is allocated.
func (o *Outbox) Commit() error {
	o.logMutex.Lock()
	defer o.logMutex.Unlock()
	return o.commitStaged(false)
}

// CommitIfPossible is Commit for changes that can wait for free space, since the next entry's commit includes them.
// So a full disk never stops the delivery.
func (o *Outbox) CommitIfPossible() error {
	if err := o.Commit(); !errors.Is(err, ErrFull) {
		return err
	}
	return nil
}

// CommitBefore makes the entries before sequence durable. Concurrent callers share an fsync, and none waits for a
// later one.
func (o *Outbox) CommitBefore(sequence uint64) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for o.committedSequence < sequence {
		switch {
		case o.failure != nil:
			return o.failure
		case o.isCommitting:
			o.commitEnded.Wait()
		default:
			o.isCommitting = true
			o.mutex.Unlock()
			err := o.Commit()
			o.mutex.Lock()
			o.isCommitting = false
			o.commitEnded.Broadcast()
			if err != nil && o.committedSequence < sequence {
				return err
			}
		}
	}
	return nil
}

func (o *Outbox) setFailure(err error) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.failure == nil {
		o.failure = err
	}
	return err
}

// commitStaged needs logMutex. On a full disk, it deletes entries only for the sake of new ones.
func (o *Outbox) commitStaged(shouldRoll bool) error {
	// A roll frees the space that staged entries have. So those are saved first, and later ones wait for the new segment.
	if shouldRoll {
		defer o.setRolling(false)
		if hasEntries := o.setRolling(true); hasEntries {
			if err := o.commitStaged(false); err != nil {
				return err
			}
		}
	}
	for {
		entryCount, err := o.writeStaged(shouldRoll)
		switch {
		case o.GetStatus().Failure != nil, !vfs.IsFull(err):
			return o.setFailure(err)
		case entryCount == 0 || !o.freeDiskSpace(0):
			// A receiver may have the staged entries, so they keep their sequence numbers for the next commit.
			return fmt.Errorf("%w: %w", ErrFull, err)
		}
	}
}

// setRolling needs logMutex. It reports whether entries are staged.
func (o *Outbox) setRolling(isRolling bool) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.isRolling = isRolling
	o.refreshAllocatedEnd()
	return o.state.NextSequence > o.committedSequence
}

// writeStaged needs logMutex. A state record follows the entries of its commit, since it includes them. It returns the
// number of entries that have stayed staged.
func (o *Outbox) writeStaged(shouldRoll bool) (entryCount int, err error) {
	o.mutex.Lock()
	entries := o.tail[len(o.tail)-int(o.state.NextSequence-o.committedSequence):]
	endsRefusals := o.refusals != refusalRun{} && (len(entries) > 0 || o.savedIncarnation != o.incarnation)
	o.isStateChanged = o.isStateChanged || endsRefusals
	isEmpty := len(entries)+len(o.stagedAnnotations) == 0 && !o.isStateChanged && !o.needsWholeState
	shouldRoll = shouldRoll || o.log.NeedsSegment() || !isEmpty && len(entries) == 0 && o.isSegmentFull()
	startsSegment := shouldRoll || o.log.GetSegmentBytes() == 0
	records, essential, err := o.takeRecords(startsSegment, len(entries) > 0)
	o.mutex.Unlock()
	if err == nil && shouldRoll {
		o.rolledAt, err = o.GetTime(), o.log.Roll()
	}
	// A failed write would discard the space that the staged entries have, and they cannot be refused any more.
	var spaceError error
	if err == nil && !startsSegment && len(records) > 0 {
		spaceError = o.log.Allocate(o.log.GetEnd() + countEntryBytes(entries...) + countRecordBytes(records))
	}
	if vfs.IsFull(spaceError) && len(entries) > 0 {
		records = essential
	} else {
		err = cmp.Or(err, spaceError)
	}
	start := o.log.GetEnd()
	if err == nil {
		err = o.commitRecords(entries, records)
	}
	if err == nil && endsRefusals {
		o.endRefusals()
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.refreshAllocatedEnd()
	failure := cmp.Or(err, spaceError)
	o.needsWholeState, o.isDiskFull = failure != nil, vfs.IsFull(failure)
	if err != nil {
		return len(entries), err
	}
	o.committedSequence += uint64(len(entries))
	o.savedIncarnation = o.incarnation
	o.usedBytes += o.log.GetEnd() - start - countEntryBytes(entries...)
	o.tailBytes += countEntryBytes(entries...)
	for o.tailBytes > maxTailBytes {
		o.tailBytes -= countEntryBytes(o.tail[0])
		o.tail[0], o.tail = Entry{}, o.tail[1:]
	}
	return 0, spaceError
}

// takeRecords returns the records of the staged changes. If hasEntries, essential has those changes without the
// annotations, for which the entries have allocated no space. It needs the mutex.
func (o *Outbox) takeRecords(startsSegment, hasEntries bool) (records, essential [][]byte, err error) {
	isWhole := startsSegment || o.needsWholeState
	var record []byte
	if o.isStateChanged && !isWhole || isWhole && hasEntries {
		record, err = o.state.encodeRecord(kindUpdate)
		essential = [][]byte{record}
	}
	records = append(o.stagedAnnotations, essential...)
	if isWhole && err == nil {
		record, err = o.state.encodeRecord(kindState)
		records, o.wholeStateBytes = [][]byte{record}, int64(len(record))
	}
	o.stagedAnnotations, o.isStateChanged, o.needsWholeState = nil, false, false
	return records, essential, cmp.Or(o.failure, err)
}

// countRecordBytes bounds the space that records take in the log.
func countRecordBytes(records [][]byte) (byteCount int64) {
	for _, record := range records {
		byteCount += int64(len(record) + (len(record)/txlog.MaxRecordBytes+1)*entryOverheadBytes)
	}
	return byteCount
}

// isSegmentFull needs both mutexes.
func (o *Outbox) isSegmentFull() bool {
	return o.log.GetSegmentBytes() >= o.config.MaxBytes/segmentCount+o.wholeStateBytes
}

// commitRecords needs logMutex.
func (o *Outbox) commitRecords(entries []Entry, records [][]byte) error {
	segmentStart, positions := o.log.GetEnd()-o.log.GetSegmentBytes(), make([]txlog.Position, len(entries))
	for offset, entry := range entries {
		positions[offset] = appendRecord(o.log, encodeEntry(entry))
	}
	for _, record := range records {
		appendRecord(o.log, record)
	}
	if err := o.log.Commit(); err != nil {
		return err
	}
	for offset, entry := range entries {
		o.index.addEntry(segmentStart, positions[offset], o.committedSequence+uint64(offset), entry)
	}
	return nil
}
