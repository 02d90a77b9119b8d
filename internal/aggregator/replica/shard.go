package replica

import (
	"slices"

	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/aggregator/replica/exclusion"
	"github.com/storesum/storesum/internal/aggregator/replica/quorum"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
)

// shard is a set of stores with the same replicas, of which this node is one.
type shard struct {
	code    chain.ShardCode
	stores  []*store
	members []*member
	self    *member
	quorum.Table
	// lost holds the members that the operator has declared gone for good.
	lost quorum.Set
	// isSuspended means that R3 allows no read or write.
	isSuspended bool
	// isPlacementConfirmed means that R5 has held under this catalog.
	isPlacementConfirmed bool
	// forkedStores holds the unready stores that R4 keeps from recovering.
	forkedStores map[chain.StoreCode]bool
	// states is indexed like stores, and has no conflicts. changeCount is cut.ShardState.ChangeCount.
	states      []cut.StoreState
	changeCount uint64
	exclusionProgress
}

// member is one replica of a shard.
type member struct {
	index        int
	id           string
	peer         *peer // Nil for this node.
	unreadyCount int
	// readyTime is the Node.logicalTime at which the member last became ready for a store.
	readyTime uint64
	// requirements lists heads that the member has announced and this node has not yet committed, oldest first.
	requirements []requirement
}

// requirement is an announced head that barriers must wait for, with the Node.logicalTime at which this node learned of
// it. With these, a barrier costs a step for each state in flight, and not one for each store.
type requirement struct {
	store       *store
	head        crdt.Head
	logicalTime uint64
}

func (r requirement) isMet() bool { return !crdt.GetHead(r.store.committed).Less(r.head) }

func (n *Node) loadShards() {
	n.shards, n.heldShards = make([]*shard, len(n.catalog.Placement.Shards)), nil
	for code, placed := range n.catalog.Placement.Shards {
		if slices.Contains(placed.ListMembers(), n.ID) {
			n.shards[code] = n.newShard(chain.ShardCode(code), placed)
			n.heldShards = append(n.heldShards, n.shards[code])
		}
	}
}

func (n *Node) newShard(code chain.ShardCode, placed chain.Shard) *shard {
	sh := &shard{code: code, forkedStores: map[chain.StoreCode]bool{}}
	for index, id := range placed.ListMembers() {
		m := &member{index: index, id: id, peer: n.getPeer(id)}
		sh.members = append(sh.members, m)
		if id == n.ID {
			sh.self = m
		} else {
			m.peer.sharesShard = true
		}
	}
	sh.Current, sh.Next = sh.selectIDs(placed.Replicas), sh.selectIDs(placed.GetFinalReplicas())
	n.selectRecoveryRule(sh)
	sh.lost = sh.selectMembers(func(m *member) bool { return n.catalog.GetAggregator(m.id).Lost })
	sh.Tracker = exclusion.Tracker{SelfIndex: sh.self.index, Exclusions: make([]exclusion.State, len(sh.members))}
	sh.isSuspended = sh.hasSoleReplica() && n.isOutdated()
	return sh
}

func (sh *shard) addStore(s *store) {
	s.shard, s.entries = sh, make([]*entry, len(sh.members))
	for index := range s.entries {
		s.entries[index] = &entry{}
	}
	s.entries[sh.self.index] = &s.local
	s.index, sh.stores, sh.states = len(sh.stores), append(sh.stores, s), append(sh.states, cut.StoreState{})
	sh.changeCount++
	sh.updateState(s)
}

func (sh *shard) selectMembers(predicate func(*member) bool) (set quorum.Set) {
	for _, m := range sh.members {
		if predicate(m) {
			set |= 1 << m.index
		}
	}
	return set
}

func (sh *shard) selectSelfAndPeers(predicate func(*peer) bool) quorum.Set {
	return sh.selectMembers(func(m *member) bool { return m.peer == nil || predicate(m.peer) })
}

func (sh *shard) selectIDs(ids []string) quorum.Set {
	return sh.selectMembers(func(m *member) bool { return slices.Contains(ids, m.id) })
}

func (sh *shard) listIDs(set quorum.Set) (ids []string) {
	for _, m := range sh.members {
		if set.Has(m.index) {
			ids = append(ids, m.id)
		}
	}
	return ids
}

func (sh *shard) selectReported() quorum.Set {
	return sh.selectSelfAndPeers(func(p *peer) bool { return p.hasReport })
}

func (sh *shard) getMember(p *peer) *member {
	if index := slices.IndexFunc(sh.members, func(m *member) bool { return m.peer == p }); index >= 0 {
		return sh.members[index]
	}
	return nil
}

// selectResponsive returns this node and the peers that have answered recently under its catalog.
func (n *Node) selectResponsive(sh *shard) quorum.Set {
	now := n.GetTime()
	return sh.selectSelfAndPeers(func(p *peer) bool { return p.hasReport && now < p.responsiveUntil })
}

// rebuildRequirements rebuilds this node's barrier state from its entries.
func (n *Node) rebuildRequirements(sh *shard) {
	m := sh.self
	m.unreadyCount, m.requirements = len(sh.stores), nil
	for _, s := range sh.stores {
		current := *s.entries[m.index]
		*s.entries[m.index] = entry{}
		n.setEntry(s, m, current)
	}
}

// setEntry records what m has fsynced for s. member.unreadyCount and member.requirements summarize the entries, and
// barriers read those instead. So an entry changes only here, or where both are reset with it.
func (n *Node) setEntry(s *store, m *member, next entry) {
	n.logicalTime++
	previous := s.entries[m.index]
	next.readyTime = previous.readyTime
	switch {
	case next.isReady && !previous.isReady:
		m.unreadyCount--
		m.readyTime, next.readyTime = n.logicalTime, n.logicalTime
	case !next.isReady && previous.isReady:
		m.unreadyCount++
	}
	if next.announced != previous.announced && crdt.GetHead(s.committed).Less(next.announced) {
		m.addRequirement(requirement{s, next.announced, n.logicalTime})
	}
	*previous = next
}

// addRequirement drops the requirements that are met before the list grows, which bounds it without any query.
func (m *member) addRequirement(r requirement) {
	if len(m.requirements) == cap(m.requirements) {
		m.requirements = slices.DeleteFunc(m.requirements, requirement.isMet)
		m.requirements = slices.Grow(m.requirements, len(m.requirements))
	}
	m.requirements = append(m.requirements, r)
}

// isCoveredAt reports whether m is ready for every store, and all that it had announced at logicalTime is committed
// here. What it announced on becoming ready counts too, because that stands for its earlier incarnations.
func (m *member) isCoveredAt(logicalTime uint64) bool {
	for len(m.requirements) > 0 && m.requirements[0].isMet() {
		m.requirements = m.requirements[1:]
	}
	isVisible := len(m.requirements) == 0 || m.requirements[0].logicalTime > max(logicalTime, m.readyTime)
	return m.unreadyCount == 0 && isVisible
}
