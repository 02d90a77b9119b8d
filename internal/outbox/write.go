package outbox

import (
	"fmt"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/encoding"
)

const (
	// A segment ends at 1/segmentCount of Config.MaxBytes, or after segmentDuration. It is the unit of deletion.
	segmentCount    = 32
	segmentDuration = 24 * time.Hour
	// entryOverheadBytes bounds what the log adds to a ciphertext and its origin.
	entryOverheadBytes = 80
	// maxTailBytes bounds the committed entries that stay in memory for receivers that are up to date.
	maxTailBytes = 256 << 10
	// maxClockSkew is how far ahead a gateway lets a transaction be dated.
	maxClockSkew = 24 * time.Hour
)

// Stage adds all of lines or none. Each is a non-blank line with no line feed, and latestTime is the latest date among
// them. They are durable after the next Commit. onStaged, unless nil, is called before any reader can see the lines,
// and must not call o.
func (o *Outbox) Stage(lines [][]byte, latestTime time.Time, onStaged func(firstSequence uint64)) error {
	now := o.clock.readTime().latest
	entryTime := roundUpToSecond(now.Add(min(max(latestTime.Sub(now), 0), maxClockSkew)))
	entries := make([]Entry, len(lines))
	for index, line := range lines {
		entries[index] = Entry{Writer: o.incarnation, Time: entryTime, Ciphertext: o.cipher.Seal(nil, nil, line, nil)}
		entries[index].Confirmation.Origin = o.config.Origin
	}
	return o.stageEntries(entries, func() {
		if onStaged != nil {
			onStaged(o.state.NextSequence)
		}
		// A claim that lacks these lines has read the clock before this.
		confirmationTime := int64(0)
		if reading := o.clock.readTime(); reading.isChecked {
			confirmationTime = max(reading.latest.Unix(), 0)
		}
		for index := range entries {
			entry := &entries[index]
			entry.Counter = o.state.NextSequence + uint64(index) + 1
			entry.Confirmation.Time, entry.Confirmation.WindowDays = confirmationTime, o.state.WindowDays
		}
		close(o.appended)
		o.appended = make(chan struct{})
	})
}

// StageCopies adds those of another outbox's entries that o has never had. The caller passes each writer's entries in
// order, and omits none that the other outbox has and o lacks.
func (o *Outbox) StageCopies(entries []Entry) error { return o.stageEntries(entries, func() {}) }

func countEntryBytes(entries ...Entry) (byteCount int64) {
	for _, entry := range entries {
		byteCount += int64(len(entry.Ciphertext)+len(entry.Confirmation.Origin)) + entryOverheadBytes
	}
	return byteCount
}

// stageEntries calls prepare, under the mutex, once there is room for entries.
func (o *Outbox) stageEntries(entries []Entry, prepare func()) error {
	byteCount := countEntryBytes(entries...)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	// A deletion's own state record, or another caller, can take the space that it has freed.
	for o.failure == nil && len(entries) > 0 && o.usedBytes+byteCount > o.config.MaxBytes {
		start := o.state.Start
		o.mutex.Unlock()
		err := o.deleteSegments(byteCount)
		o.mutex.Lock()
		if err == nil && o.state.Start == start && o.usedBytes+byteCount > o.config.MaxBytes {
			return fmt.Errorf("%w: %d more bytes exceed its limit of %d", ErrFull, byteCount, o.config.MaxBytes)
		}
	}
	if o.failure != nil {
		return o.failure
	}
	prepare()
	for _, entry := range entries {
		if entry.Counter > o.state.Vector[entry.Writer] {
			o.state.addEntry(entry)
			o.tail = append(o.tail, entry)
			o.usedBytes += countEntryBytes(entry)
		}
	}
	return nil
}

// StageAnnotation sets a named value, or removes it if value is empty. It becomes durable no earlier than the entries
// that were staged before it. Damage discards all annotations.
func (o *Outbox) StageAnnotation(name string, value []byte) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !slices.Equal(o.state.Annotations[name], value) {
		o.state.setAnnotation(name, value)
		record := encoding.AppendBytes(encoding.AppendBytes([]byte{kindAnnotation}, name), value)
		o.stagedAnnotations = append(o.stagedAnnotations, record)
	}
}

// RaiseChainRevision saves a gateway's chain revision, and returns the highest so far.
func (o *Outbox) RaiseChainRevision(revision uint64) uint64 {
	o.mutex.Lock()
	if latest := o.state.ChainRevision; revision <= latest {
		o.mutex.Unlock()
		return latest
	}
	o.state.ChainRevision, o.isStateChanged = revision, true
	o.mutex.Unlock()
	_ = o.Commit() // An error is in o.failure.
	return revision
}

// Commit makes everything durable that was staged before the call.
func (o *Outbox) Commit() error {
	o.logMutex.Lock()
	defer o.logMutex.Unlock()
	return o.setFailure(o.commitStaged(false))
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
			_ = o.Commit() // An error is in o.failure.
			o.mutex.Lock()
			o.isCommitting = false
			o.commitEnded.Broadcast()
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

// commitStaged needs logMutex. A state record follows the entries of its commit, since it includes them.
func (o *Outbox) commitStaged(shouldRoll bool) (err error) {
	o.mutex.Lock()
	entries := o.tail[len(o.tail)-int(o.state.NextSequence-o.committedSequence):]
	records, doubts := o.stagedAnnotations, o.state.Doubts
	shouldRoll = shouldRoll || len(entries) > 0 && o.log.GetSegmentBytes() >= o.config.MaxBytes/segmentCount
	if o.failure != nil {
		err = o.failure
	} else if o.isStateChanged || shouldRoll {
		records = make([][]byte, 1)
		records[0], err = o.state.encodeRecord()
	}
	o.stagedAnnotations, o.isStateChanged = nil, false
	o.mutex.Unlock()
	if err == nil && (shouldRoll || o.log.GetEnd() == 0) {
		o.rolledAt, err = o.GetTime(), o.log.Roll()
	}
	if err != nil {
		return err
	}
	start, segmentStarts := o.log.GetEnd(), o.log.ListSegmentStarts()
	for offset, entry := range entries {
		position := appendRecord(o.log, encodeEntry(entry))
		o.index.addEntry(segmentStarts[len(segmentStarts)-1], position, o.committedSequence+uint64(offset), entry)
	}
	for _, record := range records {
		appendRecord(o.log, record)
	}
	if err := o.log.Commit(); err != nil {
		return err
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.committedSequence, o.committedDoubts = o.committedSequence+uint64(len(entries)), doubts
	o.usedBytes += o.log.GetEnd() - start - countEntryBytes(entries...)
	o.tailBytes += countEntryBytes(entries...)
	for o.tailBytes > maxTailBytes {
		o.tailBytes -= countEntryBytes(o.tail[0])
		o.tail[0], o.tail = Entry{}, o.tail[1:]
	}
	return nil
}

// SetRetention replaces Config.Retention.
func (o *Outbox) SetRetention(retention time.Duration) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.config.Retention = retention
}

// DeleteExpired deletes the delivered entries that are older than Config.Retention, a segment at a time.
func (o *Outbox) DeleteExpired() error { return o.deleteSegments(0) }

// deleteSegments deletes the oldest delivered segments while they have expired or neededBytes do not fit.
func (o *Outbox) deleteSegments(neededBytes int64) error {
	o.logMutex.Lock()
	defer o.logMutex.Unlock()
	if neededBytes > o.config.MaxBytes {
		return nil
	}
	now := o.GetTime()
	if err := o.setFailure(o.commitStaged(now.Sub(o.rolledAt) >= segmentDuration)); err != nil {
		return err
	}
	o.mutex.Lock()
	for _, end := range o.log.ListSegmentStarts() {
		blockCount, nextSequence, latest := 0, o.committedSequence, o.state.DeletedBefore
		for ; blockCount < len(o.index) && o.index[blockCount].start < end; blockCount++ {
			latest = getLater(latest, time.Unix(o.index[blockCount].maxTime, 0))
		}
		if blockCount < len(o.index) {
			nextSequence = o.index[blockCount].firstSequence
		}
		isRetained := now.Sub(latest) < o.config.Retention && o.usedBytes+neededBytes <= o.config.MaxBytes
		if blockCount > 0 && (isRetained || nextSequence > o.state.DeliveredSequence) {
			break
		}
		if end > o.state.Start {
			o.usedBytes -= end - o.state.Start
			o.index, o.firstSequence = o.index[blockCount:], nextSequence
			o.state.Start, o.state.DeletedBefore, o.isStateChanged = end, latest, true
		}
	}
	start := o.state.Start
	o.mutex.Unlock()
	// The state is durable first, so that the next Open does not take the deletion for damage.
	if err := o.setFailure(o.commitStaged(false)); err != nil {
		return err
	}
	return o.setFailure(o.log.DeleteBefore(start))
}
