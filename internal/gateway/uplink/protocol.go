package uplink

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/gateway/pairing"
	"github.com/storesum/storesum/internal/transport"
	"github.com/storesum/storesum/internal/wire"
)

// ErrFenced reports that a later gateway process has taken over the store. Only a restart ends it.
var ErrFenced = errors.New("another gateway has claimed this store; stop one of the two, and restart the other")

// maxSupersededCount is how many refusals in a row it takes to conclude that the claimant of a later epoch is dead.
const maxSupersededCount = 6

// OpenHourSource is a crdt.Source that saves transactions before a version reflects them.
type OpenHourSource interface {
	// ListOpenHourDays returns dates that bound the transactions that are dated from summary.ReleasedThrough on, or
	// have arrived since the last release. It returns nil if there are none.
	ListOpenHourDays(summary *wire.Summary) []int32
	// IsEmptyCurrentDay reports whether summary withholds day only to hide that it has no transaction yet.
	IsEmptyCurrentDay(summary *wire.Summary, day int32) bool
}

// Protocol is the gateway's side of the sync protocol, without network or clock. Its owner calls Reset for each new
// connection, sends what PollRequest returns, and drops the connection on an error or a timeout.
// It is not safe for concurrent use.
type Protocol struct {
	store    chain.StoreCode
	source   crdt.Source
	claimant uint64
	// MaxPushBytes is the size above which a push is first sent without its blocks, and then in parts.
	MaxPushBytes int
	// Pair is nil for a gateway without a standby.
	Pair Pair

	epoch           uint64 // The epoch that this process writes in, or 0 while it must claim one.
	previousEpoch   uint64 // The last epoch that this process wrote in.
	historyID       uint64 // The Summary.history_id of epoch.
	sent            crdt.Head
	fromVersion     uint64
	adopted         *wire.Manifest // Of the central state that this process has restored, until the next ack.
	supersededCount int
	rebuildCount    int
	isFenced        bool
	isSentPartial   bool // The last push lacked some days, so its ack covers no version of the source.
	// reportedDays is the last report of a fenced gateway.
	reportedDays *wire.DayRange
	// ackedGaps are those of the last grant or acked push.
	ackedGaps []*wire.Gap
	// sentThrough is the ReleasedThrough of the last push, and heldThrough that of the last grant or acked push.
	sentThrough, heldThrough int64
	// centralTime is the clock of the last hello response, in Unix seconds, or 0.
	centralTime int64
	// distrustsAcks is set if the aggregators have lost a state of this disk, or another gateway has overwritten it.
	distrustsAcks bool
	// needsCentralManifest is set from a fencing that may follow a central loss until the central days are known.
	needsCentralManifest bool
	restored             restoredDays
	// followsRestore is set from a grant over a state from a backup until the next ack. isForked is set once that state
	// has shown a day that the source lacks, until the source has adopted it.
	followsRestore, isForked bool
	// grant is kept until its epoch is saved, so that a failing disk or link uses up one epoch and not one per attempt.
	grant       *wire.Grant
	isRestoring bool // The source must adopt the central state before it can use grant.

	announcer
	base baseState

	// The remaining fields describe the current connection.
	requestID   uint64
	isWaiting   bool
	isConfirmed bool           // A push has been acked.
	manifest    *wire.Manifest // The replica's, after it reported divergence.
}

// NewProtocol returns the protocol state of one gateway process. claimant is random and not 0.
func NewProtocol(store chain.StoreCode, source crdt.Source, claimant uint64) *Protocol {
	return &Protocol{store: store, source: source, claimant: claimant, MaxPushBytes: transport.MaxGatewayMessageBytes / 2}
}

// Reset starts a new connection. Its first push is sent even if it is empty, to detect replicas that lost their disks.
func (p *Protocol) Reset() {
	p.isWaiting, p.isConfirmed, p.manifest = false, false, nil
}

// Resume starts a new connection on which the owner repeats the outstanding request.
func (p *Protocol) Resume() {
	p.isConfirmed = false
	p.base.recordRepeat()
}

// AssumePushDelivered abandons the outstanding push, and starts the next one from its version. That saves sending a
// large push again when only its ack was lost. A replica that lacks it answers with a rewind.
func (p *Protocol) AssumePushDelivered() {
	p.isWaiting, p.isConfirmed = false, false
	if !p.isSentAnnouncement {
		p.fromVersion = p.sent.Version
	}
}

// IsWaiting reports whether a request is outstanding.
func (p *Protocol) IsWaiting() bool { return p.isWaiting }

// IsFenced reports whether a later gateway has taken over the store. A fenced gateway pushes nothing. For each new
// version it reports the dates of its unacked sales, which the aggregators list as a gap.
func (p *Protocol) IsFenced() bool { return p.isFenced }

// IsConfirmed reports whether a majority has acked a push, or saved a fenced gateway's report, on this connection.
func (p *Protocol) IsConfirmed() bool { return p.isConfirmed }

// PollRequest returns the next request, or nil if there is none or one is outstanding.
func (p *Protocol) PollRequest() (*wire.GatewayMessage, error) {
	if p.isWaiting {
		return nil, nil
	}
	task := p.followPair()
	if task == pairing.Wait || task == pairing.Exclude && p.isFenced { // The peer has won, and lacks nothing confirmed.
		return nil, nil
	}
	p.detectRebuild()
	if p.grant != nil && !p.isRestoring {
		if err := p.applyGrant(); err != nil || p.grant != nil && !p.isRestoring {
			return nil, err
		}
		return p.PollRequest() // The task may have changed.
	}
	request := &wire.GatewayMessage{RequestId: p.requestID + 1}
	version := p.source.GetSummary().GetVersion()
	switch {
	case p.isRestoring:
		request.Body = &wire.GatewayMessage_Restore{Restore: p.restored.extendManifest(p.source.GetManifest())}
	case p.needsCentralManifest:
		request.Body = &wire.GatewayMessage_Restore{Restore: p.source.GetManifest()}
	case p.epoch == 0 && !p.isFenced:
		// Replicas that lost their disks must not grant a used epoch: a restored backup would outrank its states.
		savedEpoch, err := p.getSavedEpoch()
		if err != nil {
			return nil, err
		}
		usedEpoch := max(version/crdt.VersionsPerEpoch, savedEpoch, p.previousEpoch)
		claim := &wire.Claim{Claimant: p.claimant, MinEpoch: usedEpoch + 1}
		request.Body = &wire.GatewayMessage_Claim{Claim: claim}
	case p.isConfirmed && version == p.fromVersion && !p.hasUnreportedDay():
		return nil, nil
	case p.isFenced:
		days, err := p.getUnackedDays()
		if days == nil || !p.confirmWrites() {
			return nil, err
		}
		p.sent.Version, p.reportedDays = version, days
		request.Body = &wire.GatewayMessage_FencedDays{FencedDays: days}
	default:
		delta, err := p.source.ReadDelta(p.fromVersion, p.manifest)
		if err != nil {
			return nil, fmt.Errorf("read delta from version %d: %w", p.fromVersion, err)
		}
		if err := p.prepareDelta(delta); errors.Is(err, errReplicaMayLag) {
			p.epoch, p.manifest = 0, nil
		} else if err != nil {
			return nil, err
		}
		if p.detectRebuild() || p.epoch == 0 {
			return p.PollRequest()
		}
		if task != pairing.Exclude && !p.confirmWrites() {
			return nil, nil
		}
		delta.Store, delta.Summary.Epoch, delta.Summary.Writer = p.store, p.epoch, p.claimant
		delta.Summary.HistoryId, delta.Summary.IsClockAhead = p.historyID, p.isAheadOfCentralTime(delta.Summary)
		p.sent, p.sentThrough, p.manifest = crdt.GetHead(delta.Summary), delta.Summary.ReleasedThrough, nil
		p.exposed = delta.Summary
		p.base.recordPush(delta.Summary)
		request.Body = &wire.GatewayMessage_Push{Push: delta}
	}
	p.requestID, p.isWaiting = request.RequestId, true
	return request, nil
}

// prepareDelta reduces delta to what may be sent now.
func (p *Protocol) prepareDelta(delta *wire.Delta) (err error) {
	p.isSentPartial = false
	p.isSentAnnouncement, err = p.announceDelta(delta)
	switch {
	case p.isSentAnnouncement:
	case p.manifest != nil:
		p.isSentPartial, err = p.limitDelta(delta)
	case proto.Size(delta) > p.MaxPushBytes:
		// A restore gives every adopted day a new version. The replica has those days, and otherwise answers with its
		// manifest, which selects only the ones that differ.
		delta.Blocks = nil
	}
	return err
}

// HandleMessage processes a message from the replica.
func (p *Protocol) HandleMessage(message *wire.AggregatorMessage) error {
	if !p.isWaiting || message.RequestId != p.requestID || message.GetPending() {
		return nil
	}
	p.isWaiting = false
	switch body := message.Body.(type) {
	case *wire.AggregatorMessage_Grant:
		p.grant = body.Grant
		return p.applyGrant()
	case *wire.AggregatorMessage_State:
		if !p.needsCentralManifest {
			return p.adoptState(body.State)
		}
		p.saveCentralManifest(body.State)
	case *wire.AggregatorMessage_Ack:
		if p.Pair != nil {
			if err := p.Pair.HandleAck(p.sent.Epoch); err != nil {
				return err
			}
		}
		p.announcedThrough = p.sentAnnouncement
		if p.isSentAnnouncement {
			p.supersededCount = 0
			return nil
		}
		p.fromVersion, p.isConfirmed, p.supersededCount = p.sent.Version, true, 0
		p.adopted, p.followsRestore, p.heldThrough = nil, false, p.sentThrough
		p.ackedGaps = p.exposed.GetGaps()
		if !p.detectRebuild() && !p.isSentPartial {
			p.source.SetAckedVersion(p.sent.Version)
		}
	case *wire.AggregatorMessage_ConflictSaved:
		p.fromVersion, p.isConfirmed = p.sent.Version, true
	case *wire.AggregatorMessage_Rewind:
		p.base.recordRejection()
		p.fromVersion = body.Rewind
	case *wire.AggregatorMessage_Diverged:
		p.base.recordRejection()
		p.handleDivergence(body.Diverged)
	case *wire.AggregatorMessage_Refusal:
		return p.handleRefusal(body.Refusal)
	}
	return nil
}

// markFenced records that a gateway has written in writtenEpoch, which is 0 if it is not known. It returns ErrFenced.
func (p *Protocol) markFenced(writtenEpoch uint64) error {
	p.isFenced, p.grant = true, nil
	// An ack proves nothing if the other gateway has not continued from it. That is so after a central restore, and
	// after a central loss that has given the other one this epoch, or has let it keep a higher one.
	if store, remembersLoss := p.source.(CentralLossStore); remembersLoss && store.HasSeenCentralLoss() {
		p.distrustsAcks = true
	}
	p.distrustsAcks = p.distrustsAcks || crdt.IsRestored(p.previousEpoch, writtenEpoch) || writtenEpoch == p.previousEpoch
	p.needsCentralManifest = p.distrustsAcks || writtenEpoch != 0 // The winner may have another history.
	return ErrFenced
}

// saveCentralManifest keeps the central digests of the source's days. central has the days that differ.
func (p *Protocol) saveCentralManifest(central *wire.Delta) {
	if !p.distrustsAcks && !p.isOtherHistory(central.Summary) {
		p.needsCentralManifest = false
		return
	}
	own := p.source.GetManifest()
	days := slices.DeleteFunc(slices.Clone(central.Blocks), func(block *wire.Block) bool {
		return !slices.Contains(own.Days, block.Day)
	})
	p.adopted, p.needsCentralManifest = restoredDays(days).extendManifest(own), false
}

// getUnackedDays returns the range of the dates that have unacked cells, sales or rejections, or nil if none has.
func (p *Protocol) getUnackedDays() (*wire.DayRange, error) {
	// Adopted cells have the version of the restore, which is unacked, so only their digests tell them from new ones.
	fromVersion, manifest := p.source.GetAckedVersion(), p.adopted
	if p.isConfirmed && p.reportedDays != nil { // Repeating a saved report would undo the clearing of its days.
		fromVersion, manifest = p.fromVersion, nil
	}
	delta, err := p.source.ReadDelta(fromVersion, manifest)
	if err != nil {
		return nil, fmt.Errorf("read the unacked cells: %w", err)
	}
	posted := delta.Summary.PostedLate
	days := slices.Concat(posted.GetAwaitingDays(), p.listOpenHourDays(delta.Summary))
	days = append(days, p.listUnackedRejections(delta.Summary)...)
	for _, block := range delta.Blocks {
		days = append(days, block.Day)
	}
	for _, withheld := range delta.Summary.Withholding {
		last := withheld.Last
		if source, hasOpenHour := p.source.(OpenHourSource); hasOpenHour && source.IsEmptyCurrentDay(delta.Summary, last) {
			last--
		}
		if withheld.First <= last {
			days = append(days, withheld.First, last)
		}
	}
	for _, gap := range delta.Summary.Gaps {
		if p.adopted != nil && gap.Reason == wire.Gap_GATEWAY_REPLACED { // A replayed sale may change no cell.
			days = append(days, gap.First, gap.Last)
		}
	}
	if len(days) == 0 {
		return nil, nil
	}
	first := slices.Min(days)
	for isDayEndCrossed(posted, first-1) { // The cells of first may hold a late sale of an earlier date.
		first--
	}
	return &wire.DayRange{First: first, Last: slices.Max(days)}, nil
}

func (p *Protocol) listOpenHourDays(summary *wire.Summary) []int32 {
	if source, hasOpenHour := p.source.(OpenHourSource); hasOpenHour {
		return source.ListOpenHourDays(summary)
	}
	return nil
}

// hasUnreportedDay reports whether a fenced gateway must not wait for its next version, before which it may stop.
func (p *Protocol) hasUnreportedDay() bool {
	isUnreported := func(day int32) bool { return day < p.reportedDays.GetFirst() || day > p.reportedDays.GetLast() }
	return p.isFenced && slices.ContainsFunc(p.listOpenHourDays(p.source.GetSummary()), isUnreported)
}

func isDayEndCrossed(posted *wire.PostedLate, day int32) bool {
	bitmap, index := posted.GetCrossedDayEnds(), int(day-posted.GetFirstDay())
	return index >= 0 && index/8 < len(bitmap) && bitmap[index/8]>>(index%8)&1 != 0
}

func (p *Protocol) handleRefusal(refusal *wire.Refusal) error {
	switch refusal.Reason {
	case wire.Refusal_FENCED:
		return p.markFenced(refusal.WrittenEpoch)
	case wire.Refusal_SUPERSEDED:
		p.supersededCount++
		if p.supersededCount >= maxSupersededCount {
			p.epoch = 0
		}
	}
	return fmt.Errorf("request refused (%s): %s", refusal.Reason, refusal.Message)
}
