package cut

import (
	"slices"
	"time"

	"github.com/storesum/storesum/internal/chain"
)

const (
	// retryDelay follows a failed publication, so that other replicas take over.
	retryDelay = 500 * time.Millisecond
	// withdrawalDelay follows a blocked offer, and bounds the rate of cuts whatever blocks them.
	withdrawalDelay = 20 * time.Millisecond
)

// shardReplica connects the parts that a node runs for a shard of which it is a replica. None of them depends on the
// node's reader, so a slow reader delays no ack.
type shardReplica struct {
	node      *Node
	view      *shardView
	selfIndex int

	state ShardState
	// expectsIncarnation means that the next state.Incarnation is that of a placement, which has set the floor.
	expectsIncarnation bool
	// committed caches Replica.ListStoreStates. It is nil after a change.
	committed []StoreState
	confirmed *Cut
	// These mean that neither committed nor confirmed has changed since takeover.trackStates, and publishEarlyStates.
	areStatesTracked, areEarlyStatesPublished bool
	isPublishing                              bool

	floor     floor
	sealer    *sealer
	takeover  takeover
	candidacy candidacy
	publisher *publisher // Nil without an offer.
	owner     owner
	acks      ackQueue
	request   ID
	retryAt   time.Duration
	// offers is indexed like shardView.statuses.
	offers []seenOffer
}

type seenOffer struct {
	id     ID
	seenAt time.Duration
}

// setPlacement follows shardView.setPlacement.
func (r *shardReplica) setPlacement(selfIndex int, keepsFloor bool) {
	r.selfIndex, r.offers, r.expectsIncarnation = selfIndex, make([]seenOffer, len(r.view.replicaIDs)), true
	if !keepsFloor {
		r.floor.reset(r.node.GetRandom())
	}
}

func (r *shardReplica) getCommitted() []StoreState {
	if r.committed == nil {
		r.committed = r.node.Replica.ListStoreStates(r.view.code)
	}
	return r.committed
}

// readState starts a new sealer with each incarnation of the replica, since damage lowers its committed states. Damage
// also spoils its published cuts, so it starts a marker, which brings a new cut.
func (r *shardReplica) readState() {
	state := r.node.Replica.GetShardState(r.view.code)
	if state != r.state {
		r.committed, r.view.hasChanged = nil, true
		r.areStatesTracked, r.areEarlyStatesPublished = false, false
	}
	if state.Incarnation != r.state.Incarnation {
		if !r.expectsIncarnation {
			r.floor.reset(r.node.GetRandom())
		}
		r.sealer, r.publisher, r.takeover = newSealer(r.view.code, r.node.GetRandom()), nil, takeover{}
	}
	r.state, r.expectsIncarnation = state, false
}

// recordOwnStatus lets the rules treat this replica like the others.
func (r *shardReplica) recordOwnStatus() {
	status := ShardStatus{
		Floor: r.floor.stamp, Sealer: r.sealer.stamp.ID.Incarnation, Request: r.request, IsCounted: r.state.IsCounted,
		HasBase: r.owner.isPublished(r.confirmed.ID),
	}
	status.IsCandidate = r.view.getPosition(r.selfIndex) == 0 && status.Sealer != r.confirmed.ID.Incarnation &&
		status.HasBase && status.IsCounted && !r.state.HasUnreadyStores && r.node.GetTime() >= r.candidacy.allowedAt &&
		!r.node.Replica.IsSlow()
	if r.confirmed != noCut {
		status.Confirmed = r.confirmed
	}
	if r.publisher != nil {
		status.Offer = r.publisher.cut
	}
	if r.state.IsCounted && r.state.HasUnreadyStores {
		for _, state := range r.getCommitted() {
			if state.IsUnavailable {
				status.Unready = append(status.Unready, state.Store)
			}
		}
	}
	r.view.recordStatus(r.selfIndex, status)
}

// advance takes every step that the replica's state and the statuses allow.
func (r *shardReplica) advance(now time.Duration) {
	r.followReplicas(now)
	r.advanceOffer(now)
	r.recordOwnStatus()
	r.adoptConfirmedCuts(now)
	r.recordOwnStatus()
	r.node.calls = append(r.node.calls, r.acks.takeFinished(r.confirmed, now)...)
	r.advanceSealer(now)
	r.publishNextCut()
	r.owner.expireCuts(now, r.node.Host.ReleaseCut)
	r.recordOwnStatus()
}

// hasTimer reports whether time alone can enable a step of an offer, a takeover or an ack.
func (r *shardReplica) hasTimer() bool {
	return r.publisher != nil || r.takeover.omitted.isRunning || r.takeover.uncovered.isRunning || len(r.acks.waits) > 0
}

// followReplicas takes the floors and the cuts of the other replicas. So a cut is confirmed even if its sealer dies
// after it has reached one of them.
func (r *shardReplica) followReplicas(now time.Duration) {
	for index, status := range r.view.statuses {
		if index == r.selfIndex || status.Floor == nil {
			continue
		}
		r.floor.raise(status.Floor)
		if id := getID(status.Offer); id != r.offers[index].id {
			r.offers[index] = seenOffer{id, now}
		}
		for _, c := range [...]*Cut{status.Confirmed, status.Offer} {
			if c != nil && !r.confirmed.Covers(c.ID) {
				r.owner.retainCut(c, now)
			}
		}
	}
}

func (r *shardReplica) adoptConfirmedCuts(now time.Duration) {
	if r.confirmed != noCut {
		r.owner.retainCut(r.confirmed, now)
	}
	for _, c := range r.owner.cuts {
		if r.view.isSuccessor(c.Cut, r.confirmed) && r.view.isConfirmed(c.ID) {
			own := r.view.statuses[r.selfIndex]
			if c.ID.Incarnation != own.Sealer {
				r.candidacy.recordRivalCut(r.confirmed.ID.Incarnation == own.Sealer, own.IsCandidate, now)
			}
			r.confirmed, r.takeover.uncovered, c.usedAt = c.Cut, timer{}, now
			r.areStatesTracked, r.areEarlyStatesPublished = false, false
		}
	}
	if p := r.publisher; p != nil && (p.cut == r.confirmed || !p.cut.Covers(r.confirmed.ID)) {
		r.publisher = nil
	}
}

// publishNextCut has at most one publication in progress, since the storage only moves forward.
func (r *shardReplica) publishNextCut() {
	if r.isPublishing {
		return
	}
	var c *ownedCut
	if r.owner.hasPublication(publicationPending) {
		c = r.owner.findPublishable(r.getCommitted())
	}
	if c == nil {
		r.publishEarlyStates()
		return
	}
	c.publication, r.isPublishing = publicationStarted, true
	r.node.Host.PublishCut(c.Cut, func(isExact bool) {
		c.publication, r.isPublishing, r.view.hasChanged = publicationFailed, false, true
		if isExact && r.node.shards[r.view.code].replica != r {
			r.node.Host.ReleaseCut(c.Cut)
		} else if isExact {
			c.publication = publicationDone
		}
	})
}

// publishEarlyStates lets a replica that copies a shard, or has stores outside the cuts, move their states to segments.
// The storage bounds the states that are not published.
func (r *shardReplica) publishEarlyStates() {
	if r.areEarlyStatesPublished || r.confirmed.IsComplete && r.owner.isPublished(r.confirmed.ID) {
		return
	}
	r.areEarlyStatesPublished = true
	if states := listEarlyStates(r.getCommitted(), r.confirmed); len(states) > 0 {
		r.isPublishing = true
		r.node.Host.PublishStates(r.view.code, states, func() { r.isPublishing, r.view.hasChanged = false, true })
	}
}

// hasFreshOffer reports whether another replica is likely to have the next cut confirmed soon.
func (r *shardReplica) hasFreshOffer(index int, now time.Duration) bool {
	offer := r.view.statuses[index].Offer
	return index != r.selfIndex && offer != nil && offer.ID != r.confirmed.ID && offer.Covers(r.confirmed.ID) &&
		now < r.offers[index].seenAt+r.node.getOfferTimeout() && r.node.isResponsive(r.view.replicaIDs[index])
}

// findIncumbent returns the index of a responsive candidate, or else of the confirmed cut's sealer, or -1.
func (r *shardReplica) findIncumbent() int {
	index := slices.IndexFunc(r.view.statuses, func(s ShardStatus) bool { return s.IsCandidate })
	if index >= 0 && r.node.isResponsive(r.view.replicaIDs[index]) {
		return index
	}
	return slices.IndexFunc(r.view.statuses, func(s ShardStatus) bool {
		return s.Floor != nil && s.Sealer == r.confirmed.ID.Incarnation
	})
}

// getRank orders the replicas for a takeover.
func (r *shardReplica) getRank(index, incumbentIndex int) int {
	status, penalty := r.view.statuses[index], 0
	switch {
	case index == incumbentIndex:
		return -1
	case !status.IsCounted || len(status.Unready) > 0:
		penalty = 2
	case !status.HasBase:
		penalty = 1
	}
	return penalty*len(r.view.statuses) + r.view.getPosition(index)
}

func (r *shardReplica) describeRivals(now time.Duration) (description rivals) {
	hasBase, incumbentIndex := r.view.statuses[r.selfIndex].HasBase, r.findIncumbent()
	for index, id := range r.view.replicaIDs {
		status := r.view.statuses[index]
		if index == r.selfIndex || !r.node.isResponsive(id) {
			continue
		}
		description.lacksBase = description.lacksBase || !hasBase && (status.HasBase || status.Floor == nil)
		if status.Floor == nil {
			continue
		}
		rank, isOffering := r.getRank(index, incumbentIndex), r.hasFreshOffer(index, now)
		if rank < r.getRank(r.selfIndex, incumbentIndex) {
			description.precedingCount++
		}
		if rank < 0 {
			description.hasIncumbent, description.isIncumbentOffering = true, isOffering
		} else if isOffering {
			description.isOtherOffering = true
		}
	}
	return description
}

func (r *shardReplica) advanceSealer(now time.Duration) {
	if !r.view.hasStores {
		return
	}
	if !r.areStatesTracked {
		r.takeover.trackStates(r.confirmed, r.getCommitted, now)
		r.areStatesTracked = true
	}
	awaitedIDs := r.view.listAwaitedIDs()
	r.takeover.uncovered.update(!r.confirmed.coversAll(awaitedIDs), now)
	if r.publisher != nil || !r.state.IsCounted || now < r.retryAt ||
		!r.takeover.isDue(r.describeRivals(now), r.node.GetRoundTrip(), now) {
		return
	}
	if r.sealer.needsBarrier(awaitedIDs) {
		r.startBarrier(awaitedIDs)
	}
	if !r.sealer.canSeal(r.view.listRequiredIDs()) {
		return
	}
	states := r.sealer.listSealedStates(r.getCommitted())
	isNewlyCovered := func(id ID) bool { return r.sealer.stamp.Covers(id) && !r.confirmed.Covers(id) }
	if slices.ContainsFunc(awaitedIDs, isNewlyCovered) || !r.confirmed.includesStates(states) {
		r.publisher = &publisher{cut: r.sealer.sealCut(states)}
		r.owner.retainCut(r.publisher.cut, now)
		r.takeover.recordCut(r.node.cutInterval, now)
	}
}

// startBarrier also covers the other offers, so that the next cut can follow each of them in a floor, and what the
// confirmed cut covers, for the rounds that have an older floor.
func (r *shardReplica) startBarrier(awaitedIDs []ID) {
	knownIDs := slices.Clone(awaitedIDs)
	for _, offer := range r.offers {
		knownIDs = append(knownIDs, offer.id)
	}
	knownIDs = append(knownIDs, r.confirmed.Covered...)
	n, s, shards := r.node, r.sealer, []chain.ShardCode{r.view.code}
	s.isInBarrier = true
	n.Replica.StartBarrier(n.catalog.Placement.Number, shards, func(unavailable []chain.StoreCode, err error) {
		s.isInBarrier, r.view.hasChanged = false, true
		if err == nil { // An error comes with a new placement, and so with a new sealer.
			s.recordBarrier(knownIDs, n.Replica.ListStoreStates(r.view.code), unavailable)
		}
	})
}

// isOfferBlocked reports whether only a cut after another barrier can be confirmed, or a rival goes first.
func (r *shardReplica) isOfferBlocked(now time.Duration) bool {
	p := r.publisher
	for index, status := range r.view.statuses {
		if r.hasFreshOffer(index, now) && p.yieldsTo(status.Offer, r.confirmed.ID) {
			return true
		}
	}
	refusers := r.view.selectReplicas(func(i int) bool { return r.view.statuses[i].Floor != nil }) &^
		r.view.selectCovered(&p.cut.Stamp)
	return !p.cut.Covers(r.floor.stamp.ID) || !r.view.isQuorum(^refusers) ||
		refusers != 0 && p.raised.hasLasted(takeoverTimeout+r.node.GetRoundTrip(), now)
}

func (r *shardReplica) advanceOffer(now time.Duration) {
	p := r.publisher
	if p == nil {
		return
	}
	r.owner.retainCut(p.cut, now)
	switch publication := r.owner.findCut(p.cut.ID).publication; {
	case publication == publicationFailed:
		r.publisher, r.retryAt = nil, now+retryDelay
	case r.isOfferBlocked(now):
		r.publisher, r.retryAt = nil, now+withdrawalDelay
	case publication != publicationDone || p.raised.isRunning:
	case !p.hasSentFrame || p.base != r.confirmed.ID:
		p.recordFrame(r.confirmed.ID)
		r.node.Host.SendFrame(r.node.readerIDs, r.getPublishedID(r.confirmed.ID), p.cut)
	case p.isStaged(r.node.listResponsiveReaders(), now):
		r.floor.raise(&p.cut.Stamp)
		p.raised.update(true, now)
	}
}

// getPublishedID returns id if a frame can start there, and otherwise the base of a full frame.
func (r *shardReplica) getPublishedID(id ID) ID {
	if r.owner.isPublished(id) {
		return id
	}
	return ID{}
}

func (r *shardReplica) serveFetch(readerID string, fetch Fetch) {
	base := r.getPublishedID(fetch.Base)
	if r.owner.isPublished(fetch.Target) && (base == fetch.Base || fetch.AllowsFull) {
		r.node.Host.SendFrame([]string{readerID}, base, r.owner.findCut(fetch.Target).Cut)
	}
}

// stop follows a move of the shard to other nodes.
func (r *shardReplica) stop(now time.Duration) {
	r.owner.expireCuts(now+retentionTime, r.node.Host.ReleaseCut)
	r.node.calls = append(r.node.calls, r.acks.takeFinished(r.confirmed, now+ackTimeout)...)
}
