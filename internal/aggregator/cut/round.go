package cut

import (
	"slices"
	"time"

	"github.com/storesum/storesum/internal/aggregator/replica/quorum"
	"github.com/storesum/storesum/internal/chain"
)

const (
	// readTimeout is when a read gives up on the shards whose floors its cuts do not cover.
	readTimeout = time.Second
	// noQuorumTimeout, plus a round trip, replaces readTimeout for a shard of which too few replicas have replied.
	noQuorumTimeout = 200 * time.Millisecond
)

// Verdict is what a read may answer for one shard.
type Verdict struct {
	// Cut is that of the reader's data, and has no Stores. It is nil if the whole shard is unavailable.
	Cut *Cut
	// unready lists the stores without a ready quorum, ascending.
	unready []chain.StoreCode
}

// ListUnready returns the stores that are unavailable whatever the cut has, ascending.
func (v Verdict) ListUnready() []chain.StoreCode { return v.unready }

// round is the reads that share one probe.
//
// Invariant A1: a read is answered from a confirmed cut that covers the floors of a quorum, each as of a time after the
// read began. By V1 and L1, the cut is then as new as that of each earlier answer and ack.
//
// Invariant A2: that quorum is of the shard's own replicas, and is ready for the store. So a store that can take no
// write is unavailable, however new its cut is.
type round struct {
	// minProbeID is the first probe sent after the reads began.
	minProbeID uint64
	// firstReplies has each node's earliest reply, whose floor is the lowest. lastReplies serves if no cut ever covers
	// that one, as after a restart.
	firstReplies, lastReplies map[string]*Status
	reads                     []read
	// awaitedShard is checked first, since many rounds wait for one shard while that lacks a quorum.
	awaitedShard chain.ShardCode
}

type read struct {
	shards    []chain.ShardCode
	startedAt time.Duration
	done      func([]Verdict)
}

func newRound(minProbeID uint64) *round {
	return &round{minProbeID: minProbeID, firstReplies: map[string]*Status{}, lastReplies: map[string]*Status{}}
}

func (r *round) recordReply(nodeID string, probeID uint64, status *Status) {
	if probeID >= r.minProbeID {
		r.lastReplies[nodeID] = status
		if r.firstReplies[nodeID] == nil {
			r.firstReplies[nodeID] = status
		}
	}
}

// judgment is the state of one shard in a round.
type judgment struct {
	Verdict
	// expectsQuorum means that a later cut or catalog can make every store available.
	expectsQuorum bool
	// isKnown is false for a shard without stores, which has no cut.
	isKnown bool
}

// isFinal is false for a cut from an incomplete barrier, as during a start, since the sealer is repeating that.
func (j judgment) isFinal() bool { return j.Cut != nil && j.Cut.IsComplete && len(j.unready) == 0 }

func (r *round) judgeShard(view *shardView, applied *Cut, isSamePlacement func(*Status) bool) judgment {
	var counted, covered, mismatched quorum.Set
	var unreadyHolders map[chain.StoreCode]quorum.Set
	for index, id := range view.replicaIDs {
		last := r.lastReplies[id]
		if last == nil {
			continue
		}
		if !isSamePlacement(last) {
			mismatched |= 1 << index
			continue
		}
		status := last.Shards[view.code]
		if !status.IsCounted {
			continue
		}
		counted |= 1 << index
		if applied.Covers(status.Floor.ID) || r.isFirstReplyCovered(id, view.code, applied, isSamePlacement) {
			covered |= 1 << index
		}
		for _, code := range status.Unready {
			if unreadyHolders == nil {
				unreadyHolders = map[chain.StoreCode]quorum.Set{}
			}
			unreadyHolders[code] |= 1 << index
		}
	}
	j := judgment{isKnown: true}
	for code, holders := range unreadyHolders {
		if !view.isQuorum(counted &^ holders) {
			j.unready = append(j.unready, code)
		}
	}
	slices.Sort(j.unready)
	j.expectsQuorum = view.isQuorum(counted|mismatched) && len(j.unready) == 0
	if view.isQuorum(covered) {
		j.Cut = applied
	}
	return j
}

func (r *round) isFirstReplyCovered(
	nodeID string, code chain.ShardCode, applied *Cut, isSamePlacement func(*Status) bool,
) bool {
	first := r.firstReplies[nodeID]
	return isSamePlacement(first) && first.Shards[code].IsCounted && applied.Covers(first.Shards[code].Floor.ID)
}

// StartRead calls done, from a later Flush, with a Verdict for each of shards, which it must not change. The reader's
// data is that of their cuts during the call. The next Flush sends a probe, so a busy caller starts its reads in
// batches. It confirms its catalog separately.
func (n *Node) StartRead(shards []chain.ShardCode, done func([]Verdict)) {
	if minProbeID := n.lastProbe.Sequence + 1; len(n.rounds) == 0 || n.rounds[len(n.rounds)-1].minProbeID < minProbeID {
		n.rounds = append(n.rounds, newRound(minProbeID))
	}
	r := n.rounds[len(n.rounds)-1]
	r.reads = append(r.reads, read{shards, n.GetTime(), done})
}

// finishReads queues the calls of the reads of r that can end, and reports whether none is left.
func (n *Node) finishReads(r *round, now time.Duration) bool {
	n.judgments = append(n.judgments[:0], make([]judgment, len(n.shards))...)
	getJudgment := func(code chain.ShardCode) *judgment {
		j, sh := &n.judgments[code], n.shards[code]
		if !j.isKnown && sh.hasStores {
			*j = r.judgeShard(&sh.shardView, sh.frames.applied, n.isSamePlacement)
		}
		return j
	}
	quorumTimeout := noQuorumTimeout + n.GetRoundTrip()
	var lastShards []chain.ShardCode
	var lastVerdicts []Verdict
	r.reads = slices.DeleteFunc(r.reads, func(pending read) bool {
		age := now - pending.startedAt
		isAwaited := func(code chain.ShardCode) bool {
			j := getJudgment(code)
			return j.isKnown && !j.isFinal() && age < readTimeout && (j.expectsQuorum || age < quorumTimeout)
		}
		if slices.Contains(pending.shards, r.awaitedShard) && isAwaited(r.awaitedShard) {
			return false
		}
		if index := slices.IndexFunc(pending.shards, isAwaited); index >= 0 {
			r.awaitedShard = pending.shards[index]
			return false
		}
		if !slices.Equal(pending.shards, lastShards) { // Most reads are of every shard.
			lastShards, lastVerdicts = pending.shards, make([]Verdict, len(pending.shards))
			for index, code := range pending.shards {
				lastVerdicts[index] = getJudgment(code).Verdict
			}
		}
		verdicts := lastVerdicts
		n.calls = append(n.calls, func() { pending.done(verdicts) })
		return true
	})
	return len(r.reads) == 0
}
