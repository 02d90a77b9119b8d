package gateway

// A replay repeats the lines of days whose raw data is deleted, so those count as duplicates. But a lane's first
// delivery to this disk is a replay too, and so is one that follows both an outage and a restart of its outbox.

import (
	"cmp"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/wire"
)

// mayLackDeletedLine reports whether line, of a replay and of a deleted day, may be new to that day.
func (e *engine) mayLackDeletedLine(member *batch, line *pos.Line, arrived *arrival) bool {
	lanes, day := &e.state.Lanes, e.getDay(line.Time.Unix())
	if e.builder.gaps[wire.Gap_MISSING_LANE].contains(day) {
		return true
	}
	origin := cmp.Or(arrived.confirmation.Origin, member.lane.header.Lane)
	confirmedAt := cmp.Or(arrived.confirmation.Time, line.Time.Unix())
	isExpected := slices.Contains(listExpectedLanes(e.store.Lanes, day), origin)
	// The day's coverage includes only what its expected lanes have confirmed by its end.
	if isExpected && e.getDay(confirmedAt) <= day || confirmedAt < lanes.Cursors[origin].GetThrough().Unix() {
		return false
	}
	// A loss has discarded the claims, and the replay that follows it repeats each line that they covered.
	lastRepeatedTime := cmp.Or(lanes.DiscardedClaims[origin], lanes.LossTime)
	isReplayOfLoss := confirmedAt <= lastRepeatedTime && e.clock.now.Add(-e.getWindow()).Unix() < lanes.LossTime
	return (!isExpected || !isReplayOfLoss) && !lanes.Losses.DeletedIDs.hasID(line.ID, line.Time.Unix())
}

// hasID reports whether d lists a transaction with id in the hour of unixTime.
func (d deletedIDs) hasID(id string, unixTime int64) bool {
	hour, expected := unixTime/cell.SecondsPerHour, encodeIDHash(id)
	hasEntry := func(entries []byte, entryBytes int) bool {
		for entry := range slices.Chunk(entries, entryBytes) {
			if slices.Equal(entry[:idHashBytes], expected) {
				return true
			}
		}
		return false
	}
	return hasEntry(d.Hashes[hour], idHashBytes) || hasEntry(d.Refunds[hour], refundBytes)
}
