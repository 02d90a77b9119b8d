package gateway

// A conflict is a transaction whose id another one has. A resubmission saves it under that id with a suffix, which its
// till does not know.

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/gateway/pos"
)

const (
	// maxComparedConflictCount bounds the conflicts that count for one id. A till with a constant id makes many.
	maxComparedConflictCount = 16
	// maxRemovedConflictIDCount bounds rejectedList.RemovedConflicts.
	maxRemovedConflictIDCount = 1 << 16
	// maxLoggedConflictCount keeps rejectedChanges.Conflicts within one log record.
	maxLoggedConflictCount = 1024
	// maxMalformedTimeCount bounds laneState.MalformedTimes. An id past it can get a false conflict.
	maxMalformedTimeCount = 1 << 14
)

// conflictRange stands for the removed conflicts past those limits, of all ids whose hashes have the same low 16 bits.
// Each of these ids may have had a conflict at any Unix time from First to Last.
type conflictRange struct {
	First      int64 `json:"first"`
	Last       int64 `json:"last"`
	RejectedAt int64 `json:"rejected_at"`
}

// removedConflicts has the Unix times of the first conflicts of one id, and that of their last rejection.
type removedConflicts struct {
	Times      []int64 `json:"times"`
	RejectedAt int64   `json:"rejected_at"`
}

func (e *RejectedEntry) isVoidableConflict() bool {
	return e.Code == CodeConflict && e.Transaction != nil && e.Transaction.Type != pos.Void
}

// conflictTime is what a void needs of one conflict. Its times are in Unix seconds.
type conflictTime struct {
	IDHash     uint64 `json:"id_hash"`
	Time       int64  `json:"time"`
	RejectedAt int64  `json:"rejected_at"`
}

// canCountTwice reports whether the entry is a conflict with amounts of its own. A void without lines has none.
func (e *RejectedEntry) canCountTwice() bool {
	return e.Code == CodeConflict && e.Transaction != nil && (!e.isVoid() || len(e.Transaction.Items) > 0)
}

// hashConflictID returns the key of a conflict in RemovedConflicts. That of a void includes originalID, so that neither
// a void of id nor the correction of originalID matches it.
func hashConflictID(id string, isVoid bool, originalID string) uint64 {
	if isVoid {
		return link.HashID(id + "\x00" + originalID)
	}
	return link.HashID(id)
}

func (e *RejectedEntry) getConflictTime() conflictTime {
	idHash := hashConflictID(e.ID, e.isVoid(), e.Transaction.OriginalID)
	return conflictTime{idHash, e.Transaction.Time.Unix(), e.RejectedAt.Unix()}
}

func (l *rejectedList) addRemovedConflict(entry *RejectedEntry) {
	if entry.canCountTwice() {
		l.addConflictTime(entry.getConflictTime())
	}
}

func (l *rejectedList) addConflictTime(conflict conflictTime) {
	idHash, unixTime, rejectedAt := conflict.IDHash, conflict.Time, conflict.RejectedAt
	removed, isListed := l.RemovedConflicts[idHash]
	switch hasEntry := isListed || len(l.RemovedConflicts) < maxRemovedConflictIDCount; {
	case slices.Contains(removed.Times, unixTime):
	case hasEntry && len(removed.Times) < maxComparedConflictCount:
		removed.Times = append(removed.Times, unixTime)
	default:
		shared := cmp.Or(l.ConflictRanges[uint16(idHash)], conflictRange{unixTime, unixTime, rejectedAt})
		l.ConflictRanges[uint16(idHash)] = conflictRange{
			min(shared.First, unixTime), max(shared.Last, unixTime), max(shared.RejectedAt, rejectedAt),
		}
		return
	}
	removed.RejectedAt = max(removed.RejectedAt, rejectedAt)
	l.RemovedConflicts[idHash] = removed
}

// forgetRemovedConflicts forgets the conflicts whose id's first owner is deleted, as is a transaction that arrived
// after them. deletedThrough is checkpointState.DeletedThrough.
func (l *rejectedList) forgetRemovedConflicts(deletedThrough int64) {
	previousCount, limit := len(l.RemovedConflicts)+len(l.ConflictRanges), deletedThrough-int64(maxFutureTime/time.Second)
	maps.DeleteFunc(l.RemovedConflicts, func(_ uint64, r removedConflicts) bool { return r.RejectedAt < limit })
	maps.DeleteFunc(l.ConflictRanges, func(_ uint16, r conflictRange) bool { return r.RejectedAt < limit })
	l.needsSnapshot = l.needsSnapshot || len(l.RemovedConflicts)+len(l.ConflictRanges) < previousCount
}

// listConflictTimes returns the Unix times of the conflicts of id, listed or removed. Of a conflictRange it returns the
// latest time up to voidTime.
func (l *rejectedList) listConflictTimes(id string, voidTime int64) []int64 {
	times, sequences := slices.Clone(l.RemovedConflicts[link.HashID(id)].Times), l.sequencesByID[id]
	if shared, found := l.ConflictRanges[uint16(link.HashID(id))]; found && shared.First <= voidTime {
		times = append(times, min(shared.Last, voidTime))
	}
	for _, sequence := range sequences[max(len(sequences)-maxComparedConflictCount, 0):] {
		if entry := l.getEntry(sequence); entry.isVoidableConflict() {
			times = append(times, entry.Transaction.Time.Unix())
		}
	}
	return times
}

// checkSharedOriginalID rejects void if it probably means a conflict, saved or not. A resubmission with a suffix saves
// it under the id of that conflict, once that is saved.
func (e *engine) checkSharedOriginalID(void *link.Record) error {
	originals, err := e.links.ListOriginals(void.OriginalID)
	if err != nil {
		return err
	}
	latest := link.SelectOriginal(originals, void.Time)
	for _, unixTime := range e.rejected.listConflictTimes(void.OriginalID, void.Time) {
		if unixTime <= void.Time && (latest == nil || unixTime > latest.Time) {
			latest = &link.Record{Time: unixTime}
		}
	}
	switch {
	case latest == nil || latest.ID == void.OriginalID:
		return nil
	case void.SuffixBytes > 0 && latest.SuffixBytes > 0:
		void.OriginalID = latest.ID
		return nil
	}
	rejected := newRejection(CodeConflict, "original_id %q of the void belongs to several transactions; "+
		"resubmit both with id_suffix to void the latest one before it, or send a return instead", void.OriginalID)
	rejected.originalDay = e.getDay(latest.Time)
	return rejected
}

// addVoidOfConflict marks rejected, the conflict of transaction, if a void that has arrived first was applied to
// another transaction with its id, and probably means this one. It returns rejected, or the error of the lookup.
func (e *engine) addVoidOfConflict(rejected *Rejection, transaction *pos.Transaction) error {
	if transaction.Type == pos.Void {
		return e.addOriginalDay(rejected, transaction)
	}
	conflictTime := transaction.Time.Unix()
	originals, err := e.links.ListOriginals(transaction.ID)
	previous := link.SelectOriginal(originals, conflictTime)
	voidTimeLimit := int64(link.NoVoid)
	if previous == nil && len(originals) > 0 {
		previous, voidTimeLimit = originals[0], originals[0].Time
	}
	if err != nil || previous == nil || conflictTime == previous.Time {
		return cmp.Or(err, error(rejected))
	}
	void, err := e.links.FindVoid(previous)
	if conflictTime <= void.Time && void.Time < voidTimeLimit {
		rejected.voidedID, rejected.originalDay = previous.ID, e.getDay(void.Time)
	}
	return cmp.Or(err, error(rejected))
}

// rejectMalformed returns the rejection of line, or the error of a lookup. If its id is taken, it may be a conflict
// too, which a later void can mean. Without a time, it may follow the id's owner at once. The owner may also be
// its correction, if a lane delivers it again.
func (e *engine) rejectMalformed(line *pos.Line, originalID string, arrived *arrival) error {
	rejected := newRejection(CodeInvalid, "%v", line.Err)
	if line.ID == "" || line.Type == pos.Void {
		return e.addOriginalDay(rejected, &pos.Transaction{Type: line.Type, OriginalID: originalID})
	}
	owner, err := e.links.FindOriginal(line.ID)
	lanes, idHash := &e.state.Lanes, link.HashID(line.ID)
	switch {
	case owner == nil:
		if err == nil && lanes.addMalformedTime(idHash, arrived.confirmation.Time) {
			e.needsCheckpoint = true
		}
	case arrived.hasConfirmation() && arrived.confirmation.Time <= lanes.MalformedTimes[idHash]:
	case line.Time.IsZero():
		rejected.conflictTime = owner.Time + 1
	case line.Time.Unix() != owner.Time:
		rejected.conflictTime = line.Time.Unix()
	}
	return cmp.Or(err, error(rejected))
}

// addMalformedTime reports whether it has changed MalformedTimes. confirmationTime is 0 if it is not known.
func (s *laneState) addMalformedTime(idHash uint64, confirmationTime int64) bool {
	if confirmationTime <= s.MalformedTimes[idHash] || len(s.MalformedTimes) >= maxMalformedTimeCount {
		return false
	}
	if s.MalformedTimes == nil {
		s.MalformedTimes = map[uint64]int64{}
	}
	s.MalformedTimes[idHash] = confirmationTime
	return true
}

// addMalformedConflict saves conflict unless it is listed, so that a repeated line writes nothing.
func (l *rejectedList) addMalformedConflict(conflict conflictTime) {
	if !slices.Contains(l.RemovedConflicts[conflict.IDHash].Times, conflict.Time) {
		l.addConflictTime(conflict)
		l.changes.Conflicts, l.needsSnapshot = append(l.changes.Conflicts, conflict), true
	}
}
