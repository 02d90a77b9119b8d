package userdata

// Two replicas that differ exchange only the buckets whose digests differ, in pages. The whole table can take longer
// than any request may wait. See journal/bugs/store-lists-never-converge.md.

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/storesum/storesum/internal/wire"
)

const (
	// A page takes no further entry after pageBytes.
	pageBytes = 64 << 10
	// pageTimeout lets the largest list cross a link of 1 Mbit/s.
	pageTimeout = 30 * time.Second
)

// buildPage returns the reply to a request that has bucketCount digests. Pages ascend by bucket and then by key, so
// each costs only the buckets that it has.
func (s *tableState) buildPage(request *wire.UserData) *wire.UserData {
	page := &wire.UserData{Digest: s.digest, HasCaughtUp: s.hasCaughtUp, Entries: Entries{}}
	var first uint64
	if request.AfterKey != "" {
		first = getBucket(request.AfterKey)
	}
	byteCount, lastKey := 0, ""
	for index := first; index < bucketCount; index++ {
		b := &s.buckets[index]
		if b.digest == request.BucketDigests[index] {
			continue
		}
		for _, key := range slices.Sorted(maps.Keys(b.entries)) {
			if index == first && key <= request.AfterKey {
				continue
			}
			if byteCount >= pageBytes {
				page.AfterKey = lastKey
				return page
			}
			page.Entries[key], byteCount, lastKey = b.entries[key], byteCount+len(key)+len(b.entries[key].Value), key
		}
	}
	return page
}

// fetch is one transfer from a peer. Its other fields are valid once done is closed.
type fetch struct {
	done        chan struct{}
	hasCaughtUp bool
	err         error
}

// fetchQueue runs the fetches from one peer one after another.
type fetchQueue struct {
	mutex sync.Mutex
	// last is the newest fetch, or nil. isWaiting means that it has not begun.
	last      *fetch
	isWaiting bool
}

// joinFetch returns a fetch from peerID that begins after the call. It continues if its callers stop waiting.
func (t *Table) joinFetch(peerID string) *fetch {
	value, _ := t.fetchQueues.LoadOrStore(peerID, &fetchQueue{})
	queue := value.(*fetchQueue)
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if !queue.isWaiting {
		previous, f := queue.last, &fetch{done: make(chan struct{})}
		queue.last, queue.isWaiting = f, true
		go func() {
			defer close(f.done)
			if previous != nil {
				<-previous.done
			}
			queue.mutex.Lock()
			queue.isWaiting = false
			queue.mutex.Unlock()
			f.hasCaughtUp, f.err = t.fetchDifference(peerID)
		}()
	}
	return queue.last
}

// fetchDifference merges every entry that the peer had at the call. After a failure it keeps the pages that have
// arrived, whose buckets the next call then skips.
func (t *Table) fetchDifference(peerID string) (hasCaughtUp bool, err error) {
	state, fetched, afterKey := t.state.Load(), Entries{}, ""
	for hasCaughtUp = true; ; {
		ctx, cancel := context.WithTimeout(t.lifetime, pageTimeout)
		var page *wire.UserData
		page, err = t.node.ExchangeUserData(ctx, peerID, &wire.UserData{
			Digest: state.digest, BucketDigests: state.listBucketDigests(), AfterKey: afterKey, IsForAlerts: t.isForAlerts,
		})
		cancel()
		maps.Copy(fetched, page.GetEntries())
		hasCaughtUp = hasCaughtUp && page.GetHasCaughtUp() // The peer can restart between two pages.
		if page.GetAfterKey() == "" {
			t.mergeEntries(fetched, false)
			return hasCaughtUp, err
		}
		afterKey = page.AfterKey
	}
}

// readFromPeer sends request, which is a probe, and returns once this replica has every entry that the peer had then.
func (t *Table) readFromPeer(peerID string, request *wire.UserData) (hasCaughtUp bool, err error) {
	ctx, cancel := context.WithTimeout(t.lifetime, peerTimeout)
	defer cancel()
	reply, err := t.node.ExchangeUserData(ctx, peerID, request)
	if err != nil {
		return false, err
	}
	if !reply.IsProbe || reply.Digest == request.Digest || reply.Digest == t.state.Load().digest {
		t.mergeEntries(reply.Entries, false)
		return reply.HasCaughtUp, nil
	}
	f := t.joinFetch(peerID)
	select {
	case <-ctx.Done():
		return false, ctx.Err()
	case <-f.done:
		return reply.HasCaughtUp && f.hasCaughtUp, f.err
	}
}
