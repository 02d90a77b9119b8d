package outbox

// What an outbox saves of its gateways' replies.

import (
	"errors"
	"fmt"
	"time"

	"github.com/storesum/storesum/internal/lane"
)

// ErrOtherStore reports a gateway or a peer that belongs to another store than the outbox.
var ErrOtherStore = errors.New("an outbox delivers only to its first store")

// Store identifies a store. The zero value is unknown.
type Store struct {
	ChainID string `json:"chain_id"`
	StoreID string `json:"store_id"`
}

// GetStore returns the store to which the outbox belongs.
func (o *Outbox) GetStore() Store {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.state.Store
}

// BindStore stages store as the outbox's own, unless either is unknown or it has another.
func (o *Outbox) BindStore(store Store) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	switch own := o.state.Store; {
	case store == Store{}, store == own:
	case own == Store{}:
		o.state.Store, o.isStateChanged = store, true
	default:
		return fmt.Errorf("%w: it has the transactions of store %s in chain %s, not of store %s in chain %s; "+
			"deliver them there, and use an empty directory here",
			ErrOtherStore, own.StoreID, own.ChainID, store.StoreID, store.ChainID)
	}
	return nil
}

// observeReply saves what reply shows of the store, unless it is another's. Its request was sent at sentAt.
func (o *Outbox) observeReply(reply lane.Reply, sentAt time.Time) error {
	if err := o.BindStore(Store{reply.ChainID, reply.StoreID}); err != nil {
		return err
	}
	isClockSet := o.clock.observeReply(reply, sentAt)
	o.getCheckedCoverage()
	o.mutex.Lock()
	if s := &o.state; reply.ChainRevision >= s.ChainRevision {
		coverage := s.Coverage.observeRetry(reply.TillsRetry, o.GetLatestTime())
		if isClockSet {
			coverage.Downtimes = ClampSpans(coverage.Downtimes, o.GetLatestTime())
		}
		o.isStateChanged = o.isStateChanged || reply.ChainRevision > s.ChainRevision ||
			reply.CorrectionWindowDays != s.WindowDays || coverage.LacksRetry != s.Coverage.LacksRetry
		s.ChainRevision, s.WindowDays, s.Coverage = reply.ChainRevision, reply.CorrectionWindowDays, coverage
	}
	o.resolveConfirmations()
	isChanged := o.isStateChanged
	o.mutex.Unlock()
	if !isChanged {
		return nil
	}
	return o.CommitIfPossible()
}
