package gateway

// An id is free once its raw data is deleted, but a replay brings three correction windows at once. So a lane's
// transaction whose id has only owners over a window away is another transaction, and is saved with its date as a
// suffix. A return or void means the latest owner before it.

import (
	"slices"
	"time"

	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/gateway/pos"
)

func (s *session) formatReuseSuffix(unixTime int64) string { return "@" + s.getDay(unixTime).String() }

func (s *session) hasReuseSuffix(r *link.Record) bool {
	return r.SuffixBytes > 0 && r.ID[len(r.ID)-r.SuffixBytes:] == s.formatReuseSuffix(r.Time)
}

// trimReuseSuffix returns the id by which the rejected list knows r.
func (s *session) trimReuseSuffix(r *link.Record) string {
	if s.hasReuseSuffix(r) {
		return r.ID[:len(r.ID)-r.SuffixBytes]
	}
	return r.ID
}

// mayBeSameTransaction reports whether r and a transaction at instant with its id can be an error and its correction.
func (e *engine) mayBeSameTransaction(r *link.Record, instant time.Time) bool {
	return instant.Sub(time.Unix(r.Time, 0)).Abs() <= e.getWindow()+maxFutureTime
}

// findReuseSuffix returns the suffix for transaction, whose id is taken, or "" if it is a conflict. It also is one if
// a void that means it has been saved first, as a refund of its own lines.
func (e *engine) findReuseSuffix(transaction *pos.Transaction) (string, error) {
	owners, err := e.links.ListOwners(transaction.ID)
	isNear := func(r *link.Record) bool { return e.mayBeSameTransaction(r, transaction.Time) }
	if err != nil || slices.ContainsFunc(owners, isNear) {
		return "", err
	}
	voids, err := e.links.FindVoidRecords(transaction.ID)
	first := transaction.Time.Add(-maxFutureTime).Unix()
	if err != nil || slices.ContainsFunc(voids, func(r *link.Record) bool { return first <= r.Time && isNear(r) }) {
		return "", err
	}
	return e.formatReuseSuffix(transaction.Time.Unix()), nil
}

// findMeantOriginal returns the saved id of the original of refund, at instant. That differs from its original_id only
// if the id has been reused. A void that is dated before its original would then pass for that of an earlier owner.
func (e *engine) findMeantOriginal(refund *pos.Transaction, instant time.Time) (string, error) {
	if refund.OriginalID == "" || refund.Type == pos.Sale {
		return refund.OriginalID, nil
	}
	renamed, err := e.links.ListRenamed(refund.OriginalID)
	if err != nil || !slices.ContainsFunc(renamed, e.hasReuseSuffix) {
		return refund.OriginalID, err
	}
	originals, err := e.links.ListOriginals(refund.OriginalID)
	meant := link.SelectOriginal(originals, instant.Add(maxFutureTime).Unix())
	if err != nil || meant == nil {
		return refund.OriginalID, err
	}
	meantID := refund.OriginalID
	if e.hasReuseSuffix(meant) {
		meantID = meant.ID
	}
	if refund.Type == pos.Void && instant.Unix() < meant.Time && link.SelectOriginal(originals, instant.Unix()) != nil {
		rejected := newRejection(CodeConflict, "original_id %q of the void has been reused, and the void is dated shortly "+
			"before its latest owner; correct its time, and send it again", refund.OriginalID)
		rejected.originalDay = meant.Day
		return meantID, rejected
	}
	return meantID, nil
}

// checkDistantOriginal makes void wait if its original is so old that the void may mean a later owner of that id, which
// another lane has yet to deliver. Only an operator's resubmission applies it to the old one.
func (e *engine) checkDistantOriginal(void *link.Record, arrived *arrival) error {
	if void.Kind != link.KindVoid || arrived.isResubmitted || !e.hasLanes(void.Day) {
		return nil
	}
	original, err := e.links.FindOriginal(void.OriginalID)
	if original == nil || original.Time > void.Time || e.mayBeSameTransaction(original, time.Unix(void.Time, 0)) {
		return err
	}
	rejected := newRejection(CodeInvalid, "original_id %q of the void is a transaction of %s, before the correction "+
		"window; the void takes effect when a later one with that id arrives, or when it is resubmitted",
		e.trimReuseSuffix(original), original.Day)
	rejected.originalDay = original.Day
	return rejected
}

// linkOvertakingReturns follows the saving of added. If that reuses an id, its returns may have arrived first.
func (e *engine) linkOvertakingReturns(added *link.Record) error {
	if added.Kind != link.KindSale || len(e.store.Lanes) == 0 {
		return nil
	}
	if !e.hasReuseSuffix(added) { // The id is free once its first owner is deleted, although a later one remains.
		renamed, err := e.links.ListRenamed(added.ID)
		if err != nil || !slices.ContainsFunc(renamed, e.hasReuseSuffix) {
			return err
		}
	}
	return e.links.MoveReturns(added)
}
