package userdata

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/refusal"
	"github.com/storesum/storesum/internal/wire"
)

const (
	peerTimeout = 2 * time.Second
	// maxStaleness is how long a replica that passes ConfirmRecent can lack a write. A refresh starts after refreshAge, so
	// that steady requests never wait for one.
	maxStaleness    = 3 * time.Second
	refreshAge      = time.Second
	catchUpInterval = 250 * time.Millisecond
	idleInterval    = 10 * time.Second
)

// Put returns nil once a majority has saved entry, or one that replaces it. After an error it may still take effect.
func (t *Table) Put(key string, entry *wire.UserEntry) error { return t.PutAll(Entries{key: entry}) }

// PutAll is Put for several entries in one write. They must reach a peer within peerTimeout.
func (t *Table) PutAll(entries Entries) error {
	saveErr := t.saveEntries(entries)
	if err := t.exchangeEntries(entries, saveErr == nil); err != nil {
		return cmp.Or(saveErr, err)
	}
	return nil
}

// ConfirmCurrent returns nil once GetEntries has every Put that succeeded before the call.
func (t *Table) ConfirmCurrent() error { return t.exchangeEntries(nil, true) }

// ConfirmRecent is ConfirmCurrent for the writes that are older than maxStaleness.
func (t *Table) ConfirmRecent() error {
	age := time.Since(*t.confirmTime.Load())
	if age < refreshAge {
		return nil
	}
	result := t.startRefresh()
	if age < maxStaleness {
		return nil
	}
	return (<-result).Err
}

func (t *Table) startRefresh() <-chan singleflight.Result {
	return t.refresh.DoChan("", func() (any, error) { return nil, t.ConfirmCurrent() })
}

// Run repairs this replica until ctx ends.
func (t *Table) Run(ctx context.Context) {
	for {
		t.retrySave()
		t.startRefresh() // The next round retries after a failure.
		interval := idleInterval
		if !t.state.Load().hasCaughtUp {
			interval = catchUpInterval
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
		}
	}
}

// listVoters returns the aggregators that hold shards.
func listVoters(catalog *chain.Catalog) map[string]bool {
	voters := map[string]bool{}
	for _, shard := range catalog.Placement.Shards {
		for _, id := range shard.Replicas {
			if !catalog.GetAggregator(id).Lost {
				voters[id] = true
			}
		}
	}
	return voters
}

// vote is the result of one exchange with a peer.
type vote struct{ isCounted, hasCaughtUp bool }

// hasReadEveryWrite reports whether a replica that has just started has read a copy of each confirmed write. Its
// readCount voters, of which caughtUpCount have caught up, include itself. Any minority of the voters that have not
// caught up can have lost writes, so those and the unread ones must be no majority.
func hasReadEveryWrite(voterCount, readCount, caughtUpCount int) bool {
	lostCount := min(readCount-caughtUpCount, (voterCount-1)/2)
	return 2*(voterCount-readCount+lostCount) <= voterCount
}

// exchangeEntries sends entries to every peer and merges their replies. It returns after those of a majority of the
// voters. A replica that has just started may have lost writes that it had confirmed, so it counts only for other such
// replicas, as in a new chain, until it has read every write and a majority without itself. isSaved says that this
// replica has entries on its disk.
func (t *Table) exchangeEntries(entries Entries, isSaved bool) error {
	start, catalog, state, ownID := time.Now(), t.node.GetCatalog(), t.state.Load(), t.node.GetID()
	voters := listVoters(catalog)
	request := &wire.UserData{Digest: state.digest, Entries: entries, IsProbe: true, IsForAlerts: t.isForAlerts}
	votes, pendingCount := make(chan vote, len(catalog.Aggregators)), 0
	for _, peer := range catalog.Aggregators {
		if peer.ID == ownID || peer.Lost {
			continue
		}
		pendingCount++
		go func() {
			hasCaughtUp, err := t.readFromPeer(peer.ID, request)
			votes <- vote{err == nil && voters[peer.ID] && (hasCaughtUp || !state.hasCaughtUp), hasCaughtUp}
		}()
	}
	missingCount, readCount, caughtUpCount := len(voters)/2+1, 0, 0
	if voters[ownID] {
		readCount++
		if isSaved && (state.hasCaughtUp || missingCount == len(voters)) {
			missingCount--
		}
	}
	for missingCount > 0 || !state.hasCaughtUp && !hasReadEveryWrite(len(voters), readCount, caughtUpCount) {
		if pendingCount == 0 {
			return refusal.New(refusal.Unavailable,
				"aggregator %s reaches no majority for %s; ask another one", ownID, t.describeContent())
		}
		pendingCount--
		if v := <-votes; v.isCounted {
			missingCount, readCount = missingCount-1, readCount+1
			if v.hasCaughtUp {
				caughtUpCount++
			}
		}
	}
	t.confirmTime.Store(&start)
	t.mergeEntries(nil, true)
	return nil
}
