package uplink

// An aggregator can see a push that it never saves. A successor that folded the same transactions again could differ
// from it by one basket. So the gateway of a store with lanes first has a majority save how far its cells reach, and
// only then sends them. The successor may fold everything after that time. See journal/decisions/standby-gateway.md.

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// AnnouncingSource is a source that may keep the promise of Summary.announced_through.
type AnnouncingSource interface {
	PartialSource
	// GetExposedThrough returns the latest time, in Unix seconds, of a transaction that a predecessor may have sent.
	GetExposedThrough() (unixTime int64, shouldAnnounce bool)
}

// announcer is the part of Protocol that keeps the promise.
type announcer struct {
	// announcedThrough is the value that a majority has saved in this epoch, or 0.
	announcedThrough int64
	// exposed is the summary of the last push or grant, which an aggregator has seen anyway, or nil.
	exposed *wire.Summary
	// sentAnnouncement is the value in the last push, and isSentAnnouncement is set if that push had nothing else new.
	sentAnnouncement   int64
	isSentAnnouncement bool
}

// announceDelta sets the announced time of delta. If a majority has not saved that time, it replaces delta with a
// version that has nothing else new, and reports that.
func (p *Protocol) announceDelta(delta *wire.Delta) (isReplaced bool, err error) {
	source, canAnnounce := p.source.(AnnouncingSource)
	if !canAnnounce {
		return false, nil
	}
	through, shouldAnnounce := source.GetExposedThrough()
	if !shouldAnnounce && p.Pair == nil && p.exposed.GetAnnouncedThrough() == 0 { // A promise outlasts the lanes.
		return false, nil
	}
	through = max(through, delta.Summary.RecordedThrough, p.exposed.GetAnnouncedThrough(), p.announcedThrough, 1)
	delta.Summary.AnnouncedThrough, p.sentAnnouncement = through, through
	// No successor trusts the promise in a restored state, and only this push can show that the two have forked.
	if through <= p.announcedThrough || p.followsRestore {
		for _, block := range delta.Blocks { // A replica that has the announcement lacks only the days of later versions.
			block.Version = delta.Summary.Version
		}
		return false, nil
	}
	if p.manifest == nil {
		// An aggregator refuses an outdated revision because of its cells. This version has no new one.
		revision := delta.Summary.ChainRevision
		delta.Summary, delta.Blocks = proto.CloneOf(cmp.Or(p.exposed, &wire.Summary{})), nil
		delta.Summary.LaneRevision = cmp.Or(delta.Summary.LaneRevision, delta.Summary.ChainRevision)
		delta.Summary.AnnouncedThrough, delta.Summary.ChainRevision = through, revision
		delta.Summary.BaseVersions = crdt.ListBaseVersions(p.exposed)
		delta.Summary.Version, err = source.ReserveVersion(delta.Summary.Digest)
		return true, err
	}
	// The replica lacks the exposed version, which the source cannot read again. The announcement therefore has the
	// replica's days. Those can differ from the exposed version's, so only the current summary has their postings, and
	// only the announced time bounds their transactions.
	if delta.Summary.RecordedThrough != 0 { // A successor reads 0 as the end of the last day with a cell.
		delta.Summary.RecordedThrough = through
	}
	return true, p.cutDelta(delta, len(delta.Blocks))
}
