package checker

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/pki"
	"github.com/storesum/storesum/internal/wire"
)

// capture records the sync traffic, by store id.
type capture struct {
	report    *Report
	mutex     sync.Mutex
	pushes    map[string][]push
	summaries map[string]*wire.Summary // Of the latest push.
	restored  map[string]*wire.Summary // Of the latest reply to a restore.
	acks      map[string][]observation
	// reserved has the versions of the announcements and partial versions.
	reserved  map[storeVersion]bool
	conflicts map[string][]savedConflict
	// transfers holds the known prefix of each fragmented message. It outlives connections, as transfers do.
	transfers map[transferKey][]byte
}

type storeVersion struct {
	storeID string
	version uint64
}

type transferKey struct {
	storeID string
	id      uint64
}

// savedConflict is a fenced_days request that got conflict_saved.
type savedConflict struct {
	days    *wire.DayRange
	savedAt time.Time
}

func newCapture(report *Report) *capture {
	return &capture{
		report: report, summaries: map[string]*wire.Summary{}, restored: map[string]*wire.Summary{},
		pushes: map[string][]push{}, acks: map[string][]observation{}, reserved: map[storeVersion]bool{},
		conflicts: map[string][]savedConflict{}, transfers: map[transferKey][]byte{},
	}
}

// connectionRecorder adds the messages of one connection to a capture, whose mutex guards its fields.
type connectionRecorder struct {
	*capture
	caller         pki.Identity
	aggregatorID   string
	fencedDays     *wire.DayRange // Of the outstanding request.
	mayDiverge     bool           // The last push is a patch whose base may differ at the replica.
	hasPushedCells bool
	lastFragmentID uint64
	lastPush       []byte
	manifestDigest *uint64 // For push.BaseDigest of the next push.
}

// newParsers returns the parsers that record the two directions of a connection with the ALPN protocol.
func (c *connectionRecorder) newParsers(protocol string) (requestParser, replyParser messageParser) {
	if protocol == peerProtocol {
		return &peerParser{prefaceLength: 1, handleMessage: c.recordRequest, chunks: map[uint32][]byte{}},
			&peerParser{handleMessage: c.recordReply, chunks: map[uint32][]byte{}}
	}
	if protocol == frameProtocol {
		c.report.addEvents("frame_connections", 1)
		return &frameParser{handleMessage: c.recordRequest, handleError: c.reportRequestError},
			&frameParser{handleMessage: c.recordReply, handleError: c.recordReplyError}
	}
	return &grpcParser{prefaceLength: http2PrefaceLength, handleMessage: c.recordRequest},
		&grpcParser{handleMessage: c.recordReply}
}

func (c *connectionRecorder) reportRequestError(text []byte) {
	c.addViolation(checkIdentifiers, "the store sent an error frame, which only an aggregator may: %.200q", text)
}

func (c *connectionRecorder) recordReplyError(text []byte) {
	c.report.checkIdentifiers("an error frame of "+c.aggregatorID, text)
}

func (c *connectionRecorder) recordRequest(data []byte) { c.recordMessage(data, c.decodeRequest) }

func (c *connectionRecorder) recordReply(data []byte) { c.recordMessage(data, c.decodeReply) }

// recordMessage records data and, if it is the last fragment of a message, that message too.
func (c *connectionRecorder) recordMessage(data []byte, decode func([]byte) *wire.Fragment) {
	source := "a message between " + c.caller.ID + " and " + c.aggregatorID
	c.report.checkIdentifiers(source, data)
	if c.caller.IsAggregator {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	fragment := decode(data)
	if fragment == nil {
		return
	}
	message := c.addFragment(fragment)
	if message != nil {
		c.report.checkIdentifiers(source, message)
		decode(message)
	}
}

// addFragment returns the whole message if fragment is its last one.
func (c *connectionRecorder) addFragment(fragment *wire.Fragment) []byte {
	key, offset := transferKey{c.caller.ID, fragment.GetId()}, int(fragment.GetOffset())
	known, data := c.transfers[key], fragment.GetData()
	overlap := min(len(known)-offset, len(data))
	if overlap < 0 || !bytes.Equal(known[offset:offset+overlap], data[:overlap]) {
		c.addViolation(checkProtocol, "the fragment at offset %d does not continue %d known bytes", offset, len(known))
		return nil
	}
	if offset > 0 && c.lastFragmentID != key.id {
		c.report.addEvents("resumed_transfers", 1)
	}
	c.lastFragmentID = key.id
	known = append(known, data[overlap:]...)
	c.transfers[key] = known
	if uint64(offset+len(data)) < fragment.GetSize() {
		return nil
	}
	if hash := xxh3.Hash(known); hash != key.id {
		c.addViolation(checkProtocol, "the fragments of message %x have hash %x", key.id, hash)
	}
	c.report.addEvents("fragmented_messages", 1)
	return known
}

func (c *connectionRecorder) decodeRequest(data []byte) *wire.Fragment {
	var message wire.GatewayMessage
	// An undocumented field could carry a hash of an identifier, which no search would find.
	err := proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, &message)
	if err != nil || proto.Size(&message) != len(data) {
		c.addViolation(checkIdentifiers, "bytes outside the documented fields (error: %v): %.200x", err, data)
	}
	if delta := message.GetPush(); delta != nil {
		encoded, _ := proto.Marshal(delta) // A decoded message always encodes.
		sent, restored := push{Delta: encoded, SeenAt: time.Now()}, c.restored[c.caller.ID]
		if delta.FromVersion < restored.GetVersion() && delta.GetSummary().GetEpoch() > restored.GetEpoch() {
			sent.RestoredVersion = restored.Version
		}
		c.mayDiverge = delta.FromVersion > 0 && (sent.RestoredVersion > 0 || c.isRestoreOutdated(delta)) ||
			c.dependsOnAnnouncement(delta)
		if delta.FromVersion == 0 {
			sent.BaseDigest = c.manifestDigest
		}
		c.lastPush, c.manifestDigest, c.hasPushedCells = encoded, nil, c.hasPushedCells || len(delta.Blocks) > 0
		c.pushes[c.caller.ID] = append(c.pushes[c.caller.ID], sent)
		c.summaries[c.caller.ID] = delta.GetSummary()
		c.reserved[storeVersion{c.caller.ID, delta.GetSummary().GetVersion()}] = len(delta.GetSummary().GetBaseVersions()) > 0
	}
	if days := message.GetFencedDays(); days != nil {
		c.fencedDays = days
	}
	return message.GetFragment()
}

// isRestoreOutdated reports whether delta starts a new epoch at the restored version, although an earlier epoch has
// pushed a later version, which the replica may hold.
func (c *connectionRecorder) isRestoreOutdated(delta *wire.Delta) bool {
	restored, epoch := c.restored[c.caller.ID], delta.GetSummary().GetEpoch()
	return delta.FromVersion == restored.GetVersion() && epoch > restored.GetEpoch() &&
		slices.ContainsFunc(c.pushes[c.caller.ID], func(sent push) bool {
			var earlier wire.Delta
			return proto.Unmarshal(sent.Delta, &earlier) == nil &&
				earlier.GetSummary().GetEpoch() < epoch && earlier.GetSummary().GetVersion() > delta.FromVersion
		})
}

func (c *connectionRecorder) decodeReply(data []byte) *wire.Fragment {
	var message wire.AggregatorMessage
	if err := proto.Unmarshal(data, &message); err != nil {
		c.addViolation(checkProtocol, "undecodable reply: %v", err)
	}
	// A gateway on another disk restores before it pushes, so every delta is valid, and joins from the restored version.
	if message.GetDiverged() != nil && !c.mayDiverge || message.GetRefusal().GetReason() == wire.Refusal_INVALID {
		c.addViolation(checkProtocol, "reply %.300s", message.String())
	}
	if message.GetDiverged() != nil {
		c.report.addEvents("manifest_repairs", 1)
		c.recordDivergence(message.GetDiverged())
	}
	if state := message.GetState(); state != nil {
		c.restored[c.caller.ID] = state.Summary
	}
	if version := message.GetAck(); version > 0 {
		c.acks[c.caller.ID] = append(c.acks[c.caller.ID], observation{c.aggregatorID, version, time.Now()})
	}
	if message.GetConflictSaved() {
		c.conflicts[c.caller.ID] = append(c.conflicts[c.caller.ID], savedConflict{c.fencedDays, time.Now()})
	}
	return message.GetFragment()
}

func (c *connectionRecorder) addViolation(check, format string, arguments ...any) {
	c.report.addViolation(check, "between store %s and %s at %s: %s",
		c.caller.ID, c.aggregatorID, formatTimestamp(time.Now()), fmt.Sprintf(format, arguments...))
}

func (c *capture) getLatestSummary(storeID string) *wire.Summary {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.summaries[storeID]
}

// listAcks dates the ack of an announcement or a partial version to finalTime at the earliest. It promises only that
// the version is durable, so the answers from then on must have it.
func (c *capture) listAcks(storeID string, finalTime time.Time) []observation {
	acks := slices.Clone(c.acks[storeID])
	for index, ack := range acks {
		if c.reserved[storeVersion{storeID, ack.Version}] && ack.Time.Before(finalTime) {
			acks[index].Time = finalTime
		}
	}
	return acks
}

func (c *capture) getAckedVersion(storeID string) (version uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, ack := range c.acks[storeID] {
		version = max(version, ack.Version)
	}
	return version
}

// getHighestVersion returns the version of the latest push, or a higher acked one.
func (c *capture) getHighestVersion(storeID string) uint64 {
	return max(c.getLatestSummary(storeID).GetVersion(), c.getAckedVersion(storeID))
}

// requireConflict returns an error unless the conflicts that were saved after start include all of days.
func (c *capture) requireConflict(storeID string, start time.Time, days []int) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var saved []*wire.DayRange
	for _, conflict := range c.conflicts[storeID] {
		if conflict.savedAt.After(start) {
			saved = append(saved, conflict.days)
		}
	}
	for _, day := range days {
		if !containsDay(saved, day) {
			return fmt.Errorf("the fenced gateway has sales of day %d, but the saved conflicts are %v", day, saved)
		}
	}
	return nil
}

// checkIdentifiers searches data, which came from source, for shopper ids and transaction ids.
func (r *Report) checkIdentifiers(source string, data []byte) {
	if index := bytes.Index(data, []byte(identifierMarker)); index >= 0 {
		r.addViolation(checkIdentifiers, "%s contains %q", source, data[max(0, index-60):min(len(data), index+20)])
	}
}
