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
func (s *session) mayBeSameTransaction(r *link.Record, instant time.Time) bool {
	return instant.Sub(time.Unix(r.Time, 0)).Abs() <= s.getWindow()+maxFutureTime
}

// findReuseSuffix returns the suffix for transaction, whose id is taken, or "" if it is a conflict. It also is one if
// a refund that means it has arrived first, since that is linked to another owner or to none.
func (e *engine) findReuseSuffix(transaction *pos.Transaction) (string, error) {
	owners, err := e.links.ListOwners(transaction.ID)
	isNear := func(r *link.Record) bool { return e.mayBeSameTransaction(r, transaction.Time) }
	if err != nil || slices.ContainsFunc(owners, isNear) {
		return "", err
	}
	refundTimes, err := e.links.ListRefundTimes(transaction.ID)
	first, last := transaction.Time.Add(-maxFutureTime).Unix(), transaction.Time.Add(e.getWindow()).Unix()
	if err != nil || slices.ContainsFunc(refundTimes, func(t int64) bool { return first <= t && t <= last }) {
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
