package alert

import (
	"bytes"
	"sync/atomic"
	"time"

	"github.com/storesum/storesum/internal/aggregator/userdata"
)

const (
	leaseRenewalInterval = 2 * time.Second
	// leaseTimeout covers a renewal that fails after a peer's timeout, and the next one.
	leaseTimeout = 7 * time.Second
	// firstRenewal gives every later number as many digits, so that they ascend as text.
	firstRenewal = 1e12
)

// leaseRecord is encoded in the order of its fields, under the version of its term. So of two claims of one term, the
// greater Holder wins over every renewal of the other.
type leaseRecord struct {
	Holder string `json:"holder"`
	// Renewal counts from firstRenewal.
	Renewal uint64 `json:"renewal"`
}

// lease selects the aggregator that does a job. It only avoids repeats: two holders at once write notifications with
// equal ids, and lose none.
type lease struct {
	key, nodeID string
	store       *recordStore
	// validUntil is nil unless this node has renewed a term that it already had.
	validUntil atomic.Pointer[time.Time]

	// The fields below belong to the caller of updateLease.
	seenValue           []byte
	seenTime, writeTime time.Time
}

func (l *lease) readRecord() (term uint64, record leaseRecord) {
	term, _ = decodeRecord(l.store.table.GetEntry(l.key), &record)
	return term, record
}

func (l *lease) writeRecord(term uint64, record leaseRecord) error {
	return l.store.putEntries(userdata.Entries{l.key: encodeRecord(term, record, time.Time{})})
}

func (l *lease) isHeld() bool {
	_, record := l.readRecord()
	validUntil := l.validUntil.Load()
	return record.Holder == l.nodeID && validUntil != nil && time.Now().Before(*validUntil)
}

// updateLease renews this node's lease, or claims one that has not changed for leaseTimeout. A claim counts from its
// first renewal, by when a concurrent one has arrived. It writes only if canWork passes.
func (l *lease) updateLease(canWork func() bool) {
	now := time.Now()
	if value := l.store.table.GetEntry(l.key).GetValue(); !bytes.Equal(value, l.seenValue) {
		l.seenValue, l.seenTime = value, now
	}
	term, record := l.readRecord()
	switch {
	case record.Holder == l.nodeID:
		record.Renewal++
		if now.Sub(l.writeTime) >= leaseRenewalInterval && canWork() && l.writeRecord(term, record) == nil {
			l.writeTime = now
			l.validUntil.Store(new(now.Add(leaseTimeout)))
		}
	case now.Sub(l.seenTime) >= leaseTimeout && canWork():
		l.validUntil.Store(nil)
		// A node that was cut off has missed the renewals.
		if l.store.table.ConfirmCurrent() == nil && bytes.Equal(l.store.table.GetEntry(l.key).GetValue(), l.seenValue) {
			_ = l.transferLease(l.nodeID) // The next call reads the outcome.
		}
	default:
		l.validUntil.Store(nil)
	}
}

// transferLease makes successorID the holder. If that node does not renew it, it expires.
func (l *lease) transferLease(successorID string) error {
	term, _ := l.readRecord()
	return l.writeRecord(term+1, leaseRecord{successorID, firstRenewal})
}
