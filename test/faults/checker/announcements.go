package checker

// An announcement repeats the cells of an earlier version, and is numbered after a release whose cells it lacks. So it
// diverges at a lagging replica, and a patch that starts from it can diverge too. See docs/internals/formats/sync.md.

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/wire"
)

// mayBeAnnouncement reports whether delta is of a store with lanes and has no cell.
func mayBeAnnouncement(delta *wire.Delta) bool {
	return delta.GetSummary().GetAnnouncedThrough() != 0 && len(delta.Blocks) == 0
}

// isAnnouncement is mayBeAnnouncement for the delta that made s.
func (s *storeState) isAnnouncement() bool {
	return s.summary.GetAnnouncedThrough() != 0 && len(s.sentDays) == 0
}

// mayRepeatLostPush reports whether delta announces a later time than earlier, with a summary that earlier allowed the
// gateway to push. If that push ended with its connection, before the proxy, no recorded push has its digest.
func mayRepeatLostPush(delta, earlier *wire.Delta) bool {
	allowedThrough := earlier.GetSummary().GetAnnouncedThrough()
	return mayBeAnnouncement(delta) && mayBeAnnouncement(earlier) &&
		delta.Summary.RecordedThrough <= allowedThrough && allowedThrough < delta.Summary.AnnouncedThrough
}

// dependsOnAnnouncement reports whether delta only repeats the digest of an earlier push, or starts from such a push.
func (c *connectionRecorder) dependsOnAnnouncement(delta *wire.Delta) bool {
	if delta.GetSummary().GetAnnouncedThrough() == 0 {
		return false
	}
	for _, sent := range slices.Backward(c.pushes[c.caller.ID]) {
		var earlier wire.Delta
		if proto.Unmarshal(sent.Delta, &earlier) != nil {
			continue
		}
		if mayBeAnnouncement(delta) && earlier.GetSummary().GetDigest() == delta.Summary.Digest {
			return true
		}
		if !c.hasPushedCells && mayRepeatLostPush(delta, &earlier) {
			return true
		}
		if !mayBeAnnouncement(delta) && earlier.GetSummary().GetVersion() == delta.FromVersion {
			return mayBeAnnouncement(&earlier)
		}
	}
	return false
}

// recordDivergence marks each copy of the last push of a patch, if its store has lanes.
func (c *connectionRecorder) recordDivergence(manifest *wire.Manifest) {
	var delta wire.Delta
	if proto.Unmarshal(c.lastPush, &delta) != nil || delta.GetSummary().GetAnnouncedThrough() == 0 {
		return
	}
	c.manifestDigest = new(uint64)
	for _, digest := range manifest.Digests {
		*c.manifestDigest += digest
	}
	for index := range c.pushes[c.caller.ID] {
		if sent := &c.pushes[c.caller.ID][index]; len(delta.Blocks) > 0 && bytes.Equal(sent.Delta, c.lastPush) {
			sent.IsDiverged = true
		}
	}
}
