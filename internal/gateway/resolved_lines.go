package gateway

// An operator who resolves a rejected line has usually entered it again under another id. A relay can deliver it again
// under another catalog, which would save both. So the resolution is kept, and such a line is rejected again. A wrong
// verdict loses nothing: the line is in the rejected list, and its day is a gap.

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/link"
)

const verdictHashBytes, maxVerdictCount = 6, 256

// verdictKey identifies a line by its day and a keyed hash, which outlasts its raw data.
type verdictKey struct {
	Day  cell.Day `json:"day"`
	Hash uint64   `json:"hash"`
}

// verdictSet is ascending, and keeps the latest days.
type verdictSet []verdictKey

func (s verdictSet) findKey(key verdictKey) (index int, found bool) {
	return slices.BinarySearchFunc(s, key, func(a, b verdictKey) int {
		return cmp.Or(cmp.Compare(a.Day, b.Day), cmp.Compare(a.Hash, b.Hash))
	})
}

func (s verdictSet) contains(key verdictKey) bool {
	_, found := s.findKey(key)
	return found
}

// addKey reports whether s lacked key.
func (s *verdictSet) addKey(key verdictKey) bool {
	index, found := s.findKey(key)
	if !found {
		*s = slices.Insert(*s, index, key)
		*s = (*s)[max(len(*s)-maxVerdictCount, 0):]
	}
	return !found
}

func (s *session) newVerdictKey(kind, id string, unixTime int64) verdictKey {
	mac := hmac.New(sha256.New, s.verdictSecret)
	mac.Write(fmt.Append(nil, "storesum verdict ", kind, " ", unixTime, " ", id))
	return verdictKey{s.getDay(unixTime), binary.BigEndian.Uint64(mac.Sum(nil)) >> (64 - 8*verdictHashBytes)}
}

// resolvedVoidCode stands in a key for the code of a void that waited for its original.
const resolvedVoidCode = "waiting"

// getResolvedKey identifies the line with id that is dated unixTime, and is rejected with code.
func (s *session) getResolvedKey(code, id string, unixTime int64) verdictKey {
	return s.newVerdictKey("resolved "+code, id, unixTime)
}

// getResolvedDayKey is getResolvedKey for a line whose entry has no transaction, such as one of another currency.
func (s *session) getResolvedDayKey(id string, day cell.Day) verdictKey {
	start, _ := s.store.Calendar.GetDayBounds(day)
	return s.newVerdictKey("resolved day", id, start.Unix())
}

// getWithdrawalKey identifies the withdrawal of the resolutions of id on day, since a verdict is never removed.
func (s *session) getWithdrawalKey(id string, day cell.Day) verdictKey {
	start, _ := s.store.Calendar.GetDayBounds(day)
	return s.newVerdictKey("withdrawn", id, start.Unix())
}

// noteResolvedLine precedes an operator's resolution of entry. Apart from a waiting void, it notes only a rejection
// that a replay may not repeat, which has marked its day, and whose verdict matches no saved owner of the id.
func (e *engine) noteResolvedLine(entry *RejectedEntry) error {
	if entry.isWaitingVoid() && len(e.store.Lanes) > 0 {
		key := e.getResolvedKey(resolvedVoidCode, entry.ID, entry.Transaction.Time.Unix())
		e.needsCheckpoint = e.state.Lanes.Verdicts.ResolvedLines.addKey(key) || e.needsCheckpoint
	}
	if entry.ID == "" || entry.isAnyVoid() || entry.Code == CodeReported || entry.Code == CodeNoLane {
		return nil
	}
	key, isMatch := e.getResolvedDayKey(entry.ID, entry.Day), func(r *link.Record) bool { return r.Day == entry.Day }
	if entry.Transaction != nil {
		code, unixTime := CodeInvalid, entry.Transaction.Time.Unix()
		if entry.Code == CodeConflict {
			code = CodeConflict
		}
		key, isMatch = e.getResolvedKey(code, entry.ID, unixTime), func(r *link.Record) bool { return r.Time == unixTime }
	}
	if !e.listOutsideDays().contains(key.Day) {
		return nil
	}
	owners, err := e.links.ListOwners(entry.ID)
	if err == nil && !slices.ContainsFunc(owners, isMatch) && e.state.Lanes.Verdicts.ResolvedLines.addKey(key) {
		e.needsCheckpoint = true
	}
	return err
}

// checkResolvedLine rejects added if a lane may be repeating a line that was resolved. Any other delivery of such a
// line is deliberate, and withdraws the verdict.
func (e *engine) checkResolvedLine(added *link.Record, arrived *arrival) *Rejection {
	resolved := &e.state.Lanes.Verdicts.ResolvedLines
	if index, _ := resolved.findKey(verdictKey{Day: added.Day}); index == len(*resolved) ||
		(*resolved)[index].Day != added.Day {
		return nil
	}
	id, code := e.trimReuseSuffix(added), CodeInvalid
	mayBeRepeated := arrived.isFromLane && (arrived.isHistory || arrived.isCopy || !e.state.Recovery.IsProven(added.Day))
	if added.Kind == link.KindVoid && resolved.contains(e.getResolvedKey(resolvedVoidCode, id, added.Time)) {
		switch isRetry := arrived.mayReuseID && !arrived.isResubmitted; {
		case arrived.mayBeRepeated() && e.isConfirmationClaimed(arrived): // wasDelivered makes it a duplicate.
			return newRejection(code, "void %q was rejected before, and an operator has resolved it", id)
		case !mayBeRepeated && !isRetry:
			e.needsCheckpoint = resolved.addKey(e.getWithdrawalKey(id, added.Day)) || e.needsCheckpoint
		}
		return nil
	}
	if resolved.contains(e.getResolvedKey(CodeConflict, id, added.Time)) {
		code = CodeConflict
	} else if !resolved.contains(e.getResolvedKey(code, id, added.Time)) &&
		!resolved.contains(e.getResolvedDayKey(id, added.Day)) {
		return nil
	}
	withdrawal := e.getWithdrawalKey(id, added.Day)
	if mayBeRepeated && added.Kind != link.KindVoid && !resolved.contains(withdrawal) {
		return newRejection(code, "id %q of %s was rejected before, and an operator has resolved it; "+
			"resolve it again, or resubmit it if it was not entered under another id", id, added.Day)
	}
	e.needsCheckpoint = resolved.addKey(withdrawal) || e.needsCheckpoint
	return nil
}

// checkResolvedVoid rejects void, which would take effect on original, if an operator has resolved it while it waited.
// Until it has an original it only waits again, so a replay makes no gap of it.
func (e *engine) checkResolvedVoid(void, original *link.Record) error {
	resolved, id := e.state.Lanes.Verdicts.ResolvedLines, e.trimReuseSuffix(void)
	if len(resolved) == 0 || !resolved.contains(e.getResolvedKey(resolvedVoidCode, id, void.Time)) ||
		resolved.contains(e.getWithdrawalKey(id, void.Day)) {
		return nil
	}
	rejected := newRejection(CodeConflict, "void %q was rejected before its original arrived, and an operator has "+
		"resolved it; resolve it again, or resubmit it to apply it", id)
	rejected.originalDay = original.Day
	return rejected
}
