package gateway

// A lane ends its sign-off at whichever gateway is active. So a sign-off does not hold beyond a time at which the other
// gateway may have been active, even if that one never wrote to the aggregators.

import (
	"cmp"
	"errors"
	"time"

	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/lane"
)

// ReadActiveUntil returns the end of the hour in which a data directory that is not open was last saved, or the Unix
// epoch if it never was. It returns zero if the directory is damaged.
func ReadActiveUntil(config Config) (time.Time, error) {
	s := &session{directory: config.Directory, logger: config.Logger}
	s.setCatalog(config.Catalog)
	saved, err := s.readCheckpoint()
	if errors.Is(err, encoding.ErrDamaged) {
		return time.Time{}, nil
	} else if err != nil || len(saved.progress) == 0 {
		return time.Unix(0, 0), err
	}
	decoder := encoding.NewDecoder(saved.progress[1:])
	return time.Unix(0, decoder.ReadVarint()).Truncate(time.Hour).Add(time.Hour), nil
}

// EndSignOffs follows a period in which the other gateway may have been active. It ends the sign-offs that precede
// peerActiveUntil at peerActiveSince, which is zero if it is not known.
func (g *Gateway) EndSignOffs(peerActiveSince, peerActiveUntil time.Time) error {
	isChanged := false
	err := g.readState(func(e *engine) error {
		isChanged = len(e.listSignOffsBefore(peerActiveUntil)) > 0
		return nil
	})
	if isChanged {
		_, err = g.updateState(func(e *engine) error {
			if peerActiveSince.After(minTime(peerActiveUntil, e.clock.readTime().now)) { // The peer's clock is fast.
				peerActiveSince = time.Time{}
			}
			e.endSignOffs(peerActiveSince, peerActiveUntil)
			return nil
		})
	}
	return err
}

func (e *engine) listSignOffsBefore(limit time.Time) (laneIDs []string) {
	for id, cursor := range e.state.Lanes.Cursors {
		if cursor.IsSignedOff && cursor.ClaimTime < limit.UnixMilli() {
			laneIDs = append(laneIDs, id)
		}
	}
	return laneIDs
}

// endSignOffsAtStart accounts for the time before this process. It runs again after a failed commit, and must then keep
// the sign-offs that this process has received.
func (e *engine) endSignOffsAtStart() {
	e.peerActiveUntil = minTime(e.peerActiveUntil, e.clock.readTime().getLatest())
	e.endSignOffs(time.Unix(cmp.Or(e.clock.restart.Start, e.clock.now.Unix()), 0), e.peerActiveUntil)
}

// endSignOffs follows a time from start until end in which the other gateway may have been active.
func (e *engine) endSignOffs(start, end time.Time) {
	lanes := &e.state.Lanes
	for _, id := range e.listSignOffsBefore(end) {
		before, after := lanes.Cursors[id], lanes.Cursors[id].EndSignOff(start.UnixMilli())
		if through := before.GetThrough(); through.After(after.GetThrough()) {
			lanes.CoveredDays.remove(e.getDay(after.GetThrough().Unix()), e.getDay(through.Unix()))
		}
		lanes.Cursors[id], e.needsCheckpoint = after, true
	}
}

// uncoverSignOff follows the batch that has turned the cursor before into after. A day that only a sign-off covered
// stays covered only if the lane claims it again: the lane may have been open, and have lost its outbox.
func (e *engine) uncoverSignOff(before, after lane.Cursor, now time.Time) {
	if !before.IsSignedOff {
		return
	}
	lanes, signedOffAt, end := &e.state.Lanes, time.UnixMilli(before.ClaimTime), minTime(before.GetThrough(), now)
	for day := e.getDay(signedOffAt.Unix()); day <= e.getDay(end.Unix()); day++ {
		if start, end := e.store.Calendar.GetDayBounds(day); before.Covers(start, end) && !after.Covers(start, end) &&
			lanes.CoveredDays.contains(day) {
			lanes.CoveredDays.remove(day, day)
			e.needsCheckpoint = true
		}
	}
}
