package gateway

import (
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/pos"
)

// RejectedEntry is one transaction in the rejected list.
type RejectedEntry struct {
	Sequence int64    `json:"sequence"`
	ID       string   `json:"id"`
	Code     string   `json:"code"`
	Message  string   `json:"message"`
	Day      cell.Day `json:"day"` // The business date that is listed as a gap.
	// OtherDay, if not 0, is the day of arrival, or the date by another clock than the gateway's. It is a gap too.
	OtherDay cell.Day `json:"other_day,omitzero"`
	// PossibleDays are the other days that a line without a valid time may be of. They are gaps too.
	PossibleDays []cell.Day `json:"possible_days,omitempty"`
	RejectedAt   time.Time  `json:"rejected_at"`
	// ConfirmedAt is when a relay confirmed a malformed or misdated line, which another gateway may have rejected before.
	ConfirmedAt time.Time `json:"confirmed_at,omitzero"`
	// HidesNoAmount marks an entry whose days are no gaps.
	HidesNoAmount bool `json:"hides_no_amount,omitempty"`
	// AwaitsLanes marks a void with an amount that is no gap only because a lane may still deliver its original.
	AwaitsLanes bool `json:"awaits_lanes,omitempty"`
	// MayReuseID marks a void that a lane has delivered in time, so that a retry can save it under a reused id.
	MayReuseID bool `json:"may_reuse_id,omitempty"`
	// IsMalformedVoid marks a malformed line whose type is "void", and which has an ID or a recorded original.
	IsMalformedVoid bool `json:"is_malformed_void,omitempty"`
	// HasDerivedID marks a transaction whose id an import has derived, and IsWatched one whose id a watcher has.
	HasDerivedID bool `json:"derived_id,omitempty"`
	IsWatched    bool `json:"is_watched,omitempty"`
	// VoidedID is the original of a malformed void without an ID. Any saved void of it resolves the entry.
	VoidedID string `json:"voided_id,omitempty"`
	// OriginalID names a transaction whose day the entry would change. OriginalDay is that day, once a release has found
	// it, and is a gap too.
	OriginalID  string   `json:"original_id,omitempty"`
	OriginalDay cell.Day `json:"original_day,omitzero"`
	// ReceiptID is the original_id of a void. RevisedDays are the other days that the entry would change through its
	// original's links, as of the last release. They are gaps too.
	ReceiptID   string     `json:"receipt_id,omitempty"`
	RevisedDays []cell.Day `json:"revised_days,omitempty"`
	// ClearedRefundDays would be changed by the entry, one of whose own days is cleared, or by the refund of a
	// deleted original. They are gaps until the entry is saved.
	ClearedRefundDays daySet `json:"cleared_refund_days,omitempty"`
	// OriginalBefore, unless zero, marks the original of a late refund, which may be deleted. It is dated no later.
	OriginalBefore time.Time `json:"original_before,omitzero"`
	// Transaction is nil for a malformed line, whose shopper id cannot be located and hashed.
	Transaction *pos.Transaction `json:"transaction,omitempty"`
}

// getSize returns about the size of the entry's JSON.
func (e *RejectedEntry) getSize() int {
	const entryBytes, transactionBytes, itemBytes, dayBytes = 160, 128, 64, 13
	size := entryBytes + len(e.ID) + len(e.VoidedID) + len(e.OriginalID) + len(e.Message) + dayBytes*len(e.PossibleDays)
	if e.Transaction != nil {
		size += transactionBytes + len(e.ID) + len(e.Transaction.OriginalID)
		for _, item := range e.Transaction.Items {
			size += itemBytes + len(item.Category)
		}
	}
	return size
}

func (e *RejectedEntry) isRepeatOf(other *RejectedEntry) bool {
	if e.Code != other.Code || e.Day != other.Day || other.HidesNoAmount && !e.HidesNoAmount {
		return false
	}
	if e.Transaction == nil || other.Transaction == nil {
		addsGap := e.IsMalformedVoid && (!other.IsMalformedVoid || e.OtherDay != other.OtherDay) ||
			!slices.Equal(e.PossibleDays, other.PossibleDays) && len(e.PossibleDays) > 0 ||
			len(e.ClearedRefundDays.subtract(other.ClearedRefundDays)) > 0
		return e.Transaction == other.Transaction && !addsGap && (e.OriginalID == "" || e.OriginalID == other.OriginalID)
	}
	return e.Transaction.HashContent() == other.Transaction.HashContent()
}

// isWaitingVoid reports whether the entry is a void that the arrival of its original submits again.
func (e *RejectedEntry) isWaitingVoid() bool { return e.isVoid() && e.Code == CodeInvalid }

func (e *RejectedEntry) isVoid() bool { return e.Transaction != nil && e.Transaction.Type == pos.Void }

// isAnyVoid is isVoid, or true for a void that has no Transaction.
func (e *RejectedEntry) isAnyVoid() bool { return e.isVoid() || e.IsMalformedVoid }

func (e *RejectedEntry) addDaysTo(days *daySet) {
	if e.HidesNoAmount {
		return
	}
	for _, day := range e.RevisedDays {
		days.add(day, day)
	}
	for _, day := range e.PossibleDays {
		days.add(day, day)
	}
	days.add(e.Day, e.Day)
	for _, day := range [...]cell.Day{e.OtherDay, e.OriginalDay} {
		if day != 0 {
			days.add(day, day)
		}
	}
}

// resolveVoidedID marks the entries that a saved void of originalID resolves.
func (l *rejectedList) resolveVoidedID(originalID string) {
	for _, sequence := range l.sequencesByVoidedID[originalID] {
		l.resolveEntry(sequence)
	}
	delete(l.sequencesByVoidedID, originalID)
}
