package cut

import (
	"slices"
	"time"
)

const (
	// retentionTime is how long a replica keeps a cut that is neither the confirmed one nor offered, for the queries that
	// have begun on it and the readers that fetch from it.
	retentionTime    = 2 * time.Second
	maxRetainedCount = 128
)

type publication int

const (
	publicationPending publication = iota
	publicationStarted
	publicationDone
	// publicationFailed means that the storage has skipped or passed one of the cut's versions, or is damaged.
	publicationFailed
)

type ownedCut struct {
	*Cut
	publication publication
	usedAt      time.Duration
}

// owner lists the cuts that a replica knows, in the order in which it has learned of them.
type owner struct{ cuts []*ownedCut }

func (o *owner) findCut(id ID) *ownedCut {
	if index := slices.IndexFunc(o.cuts, func(c *ownedCut) bool { return c.ID == id }); index >= 0 {
		return o.cuts[index]
	}
	return nil
}

func (o *owner) isPublished(id ID) bool {
	c := o.findCut(id)
	return c != nil && c.publication == publicationDone
}

func (o *owner) hasPublication(expected publication) bool {
	return slices.ContainsFunc(o.cuts, func(c *ownedCut) bool { return c.publication == expected })
}

// retainCut adds c, or restarts its retentionTime.
func (o *owner) retainCut(c *Cut, now time.Duration) {
	if known := o.findCut(c.ID); known != nil {
		known.usedAt = now
	} else {
		o.cuts = append(o.cuts, &ownedCut{Cut: c, usedAt: now})
	}
}

// findPublishable returns the first pending cut whose heads the replica has committed, or nil.
func (o *owner) findPublishable(committed []StoreState) *ownedCut {
	for _, c := range o.cuts {
		if c.publication == publicationPending && !c.isAheadOf(committed) {
			return c
		}
	}
	return nil
}

func (c *Cut) isAheadOf(committed []StoreState) bool {
	for index := range c.Stores {
		state := &c.Stores[index]
		if hasStateAt(committed, index, state) {
			continue
		}
		if local, _ := findStore(committed, state.Store, index); local.State.isBefore(state.State) {
			return true
		}
	}
	return false
}

// listEarlyStates returns the committed states that can be published before any cut, without passing confirmed.
func listEarlyStates(committed []StoreState, confirmed *Cut) (states []StoreState) {
	for index, state := range committed {
		limit := confirmed.GetStoreAt(state.Store, index)
		if state.State != (StateID{}) && (limit.IsUnavailable || !limit.State.isBefore(state.State)) {
			states = append(states, state)
		}
	}
	return states
}

// expireCuts removes the cuts that are past a limit, and calls release for the published ones.
func (o *owner) expireCuts(now time.Duration, release func(*Cut)) {
	excessCount := len(o.cuts) - maxRetainedCount
	o.cuts = slices.DeleteFunc(o.cuts, func(c *ownedCut) bool {
		isExpired := now >= c.usedAt+retentionTime || excessCount > 0 && c.usedAt < now
		if !isExpired || c.publication == publicationStarted {
			return false
		}
		if c.publication == publicationDone {
			release(c.Cut)
		}
		excessCount--
		return true
	})
}
