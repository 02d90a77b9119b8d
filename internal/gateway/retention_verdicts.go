package gateway

// A refund that arrives after the deletion of its original is unlinked, or has no effect. A replay has both, so the
// absence is a shared verdict. It holds only for an original that was old enough to be deleted, so one that another
// lane delivers later needs no withdrawal.

import (
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/wire"
)

const verdictHashMask = 1<<(8*verdictHashBytes) - 1

func (s *session) hashRefund(id, originalID string, unixTime int64) uint64 {
	return s.newVerdictKey("deleted", id+" "+originalID, unixTime).Hash
}

// getDeletedOriginalKey has the day of checkpointState.DeletedThrough, and adds its seconds since the start of that day
// to the hash. So the key expires with the replay of the original, and only a gateway can read the time.
func (e *engine) getDeletedOriginalKey(refund *pos.Line) verdictKey {
	day := e.getDay(e.state.DeletedThrough)
	start, _ := e.store.Calendar.GetDayBounds(day)
	seconds := uint64(e.state.DeletedThrough - start.Unix())
	return verdictKey{day, (e.hashRefund(refund.ID, refund.OriginalID, refund.Time.Unix()) + seconds) & verdictHashMask}
}

// noteDeletedOriginal follows the first verdict on refund, a lane's line, which is nil if that records it. An unclaimed
// disk may lack an original that the active gateway has, and a deleted day with a gap may never have had it.
func (e *engine) noteDeletedOriginal(refund *pos.Line, verdict *Rejection, arrived *arrival) error {
	hasNoEffect := verdict != nil && verdict.lacksOriginal && len(refund.Items) == 0
	if !e.hasClaimed || len(e.state.Deleted) == 0 || verdict != nil && !hasNoEffect ||
		refund.Type == pos.Return && e.getEarliestSaleTime(refund.Time.Unix()) > e.state.DeletedThrough {
		return nil
	}
	deletedDays := daySet{{First: e.getReplayStart(), Last: max(e.getDay(e.state.DeletedThrough), e.getReplayStart())}}
	if len(e.builder.gaps[wire.Gap_MISSING_LANE].intersect(deletedDays)) > 0 {
		return nil
	}
	original, err := e.links.FindOriginal(arrived.originalID)
	if original == nil && err == nil && e.state.Lanes.Verdicts.DeletedOriginals.addKeys(e.getDeletedOriginalKey(refund)) {
		e.needsCheckpoint = true
	}
	return err
}

// wasOriginalDeleted reports whether the gateway that first had refund had deleted original by then.
func (e *engine) wasOriginalDeleted(refund, original *link.Record) bool {
	keys := e.state.Lanes.Verdicts.DeletedOriginals.selectSince(original.Day)
	if len(keys) == 0 {
		return false
	}
	hash := e.hashRefund(e.trimReuseSuffix(refund), e.trimReuseSuffix(original), refund.Time)
	return slices.ContainsFunc(keys, func(key verdictKey) bool {
		seconds := int64((key.Hash - hash) & verdictHashMask)
		if seconds >= 2*cell.SecondsPerDay { // The key is that of another refund.
			return false
		}
		start, _ := e.store.Calendar.GetDayBounds(key.Day)
		return original.Time <= start.Unix()+seconds
	})
}
