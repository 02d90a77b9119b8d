package register

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/chain/signed"
)

const (
	offerTimeout = 5 * time.Second
	// adoptionInterval separates a node's commits, each of which is a revision, so that many offers share one.
	adoptionInterval = 200 * time.Millisecond
)

// offer is a snapshot from another holder. It stays until the register includes it, even if nobody waits any longer.
type offer struct {
	snapshot *signed.Snapshot
	digest   signed.Hash
	// err is valid once finished is closed.
	finished chan struct{}
	err      error
}

type adoption struct {
	// offers are distinct and root-signed, so there are about as many as holders at most.
	offers       []*offer
	isCommitting bool
	nextAttempt  time.Time
}

// Offer hands over a verified snapshot, and returns once the installed catalog has all of it. The error is
// signed.ErrFork if the snapshot has been recorded as a fork instead.
func (r *Register) Offer(ctx context.Context, snapshot *signed.Snapshot) error {
	if status := r.GetStatus(); status.Snapshot.Includes(snapshot) {
		return nil
	} else if status.hasRecordedFork(snapshot) {
		return signed.ErrFork
	}
	ctx, cancel := context.WithTimeout(ctx, offerTimeout)
	defer cancel()
	o, err := runTask(ctx, r, func(finish func(*offer, error)) { finish(r.addOffer(snapshot), nil) })
	if err == nil {
		select {
		case <-o.finished:
			return o.err
		case <-ctx.Done():
		}
	}
	return r.newQuorumError()
}

func (r *Register) addOffer(snapshot *signed.Snapshot) *offer {
	digest := snapshot.Digest()
	if index := slices.IndexFunc(r.adoption.offers, func(o *offer) bool { return o.digest == digest }); index >= 0 {
		return r.adoption.offers[index]
	}
	o := &offer{snapshot: snapshot, digest: digest, finished: make(chan struct{})}
	r.adoption.offers = append(r.adoption.offers, o)
	return o
}

// advanceOffers commits the join of the offers with the installed snapshot.
func (r *Register) advanceOffers() {
	a, current := &r.adoption, r.content.Value
	if len(a.offers) == 0 || a.isCommitting || time.Now().Before(a.nextAttempt) {
		return
	}
	union, batch := r.collectOffers()
	if len(batch) == 0 || current.Snapshot.Includes(union) {
		r.finishOffers(batch, nil)
		return
	}
	joined, err := signed.Join(current.Snapshot, union)
	var next *Value
	if err == nil {
		next, err = r.continueExclusions(current.buildAdoption(joined, 0))
	}
	a.nextAttempt = time.Now().Add(adoptionInterval + rand.N(adoptionInterval))
	switch {
	case err != nil:
		r.finishOffers(batch, r.logError("cannot adopt a signed catalog", err))
	case slices.Contains(current.memberIDs, r.config.Bundle.ID):
		a.isCommitting = true
		r.core.CompareAndSwap(current.version, next, func(_ []string, err error) {
			a.isCommitting = false
			if err == nil {
				r.config.Logger.Warn("adopted signed catalog objects that the aggregators had lost",
					"header_revision", next.version.HeaderRevision, "missing_store_count", joined.CountMissingStores())
				r.finishOffers(batch, nil)
			}
		})
	default:
		for _, id := range current.memberIDs {
			r.sendOffer(id, union)
		}
	}
}

// collectOffers records the offers that are forks, and returns the union of the others. One that conflicts with an
// earlier offer waits, and is a fork once that one is adopted.
func (r *Register) collectOffers() (union *signed.Snapshot, batch []*offer) {
	for _, o := range slices.Clone(r.adoption.offers) {
		if isFork(r.content.Snapshot, o.snapshot) {
			r.finishOffers([]*offer{o}, errors.Join(signed.ErrFork, r.recordFork(o.snapshot)))
		} else if joined, err := signed.Join(union, o.snapshot); err == nil {
			union, batch = joined, append(batch, o)
		}
	}
	return union, batch
}

func (r *Register) finishOffers(offers []*offer, err error) {
	for _, o := range offers {
		o.snapshot, o.err = nil, err
		defer close(o.finished) // After the status no longer has IsAdopting.
	}
	r.adoption.offers = slices.DeleteFunc(r.adoption.offers, func(o *offer) bool { return o.snapshot == nil })
	r.publishStatus()
}
