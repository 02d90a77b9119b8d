package aggregator

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/storesum/storesum/internal/aggregator/replica"
	"github.com/storesum/storesum/internal/chain"
)

// sessionSet holds the open gateway sessions. The zero value is empty.
type sessionSet struct {
	sessions                 sync.Map
	openedCount, closedCount atomic.Uint64
	// restores holds, by store, the session with a restored state that it has not sent yet.
	restores sync.Map
	// highestRevision is the highest chain revision of any hello without a header.
	highestRevision atomic.Uint64
}

func (s *sessionSet) recordRevision(revision uint64) {
	for highest := s.highestRevision.Load(); highest < revision; highest = s.highestRevision.Load() {
		s.highestRevision.CompareAndSwap(highest, revision)
	}
}

func (s *sessionSet) addSession(session *gatewaySession) {
	s.openedCount.Add(1)
	s.sessions.Store(session, nil)
}

func (s *sessionSet) removeSession(session *gatewaySession) {
	s.sessions.Delete(session)
	s.finishRestore(session)
	s.closedCount.Add(1)
}

func (s *sessionSet) countOpen() int {
	closedCount := s.closedCount.Load()
	return int(s.openedCount.Load() - closedCount)
}

// stopRestored ends the sessions of the stores that only after has. An idle gateway would otherwise leave its store
// unavailable until its next release, since only a push tells it of the restore's promise.
func (s *sessionSet) stopRestored(before, after replica.RestoredStores) {
	isAdded := func(code chain.StoreCode) bool { return before[code] == 0 && after[code] > 0 }
	if !slices.ContainsFunc(slices.Collect(maps.Keys(after)), isAdded) {
		return
	}
	for key := range s.sessions.Range {
		if session := key.(*gatewaySession); isAdded(session.store) {
			session.stop(status.Error(codes.Aborted, "the store has been restored from a backup or a minority"))
		}
	}
}

// startRestore ends the session that holds an earlier state of the store, which may be its whole history.
func (s *sessionSet) startRestore(session *gatewaySession) {
	previous, exists := s.restores.Swap(session.store, session)
	if exists {
		previous.(*gatewaySession).stop(status.Error(codes.Aborted, "the store has started another restore"))
	}
}

func (s *sessionSet) finishRestore(session *gatewaySession) {
	s.restores.CompareAndDelete(session.store, session)
}
