// Package link ties returns and voids to their originals. It does no I/O: a Store gives it the saved records.
//
// The effect of a void depends on its original, on that sale's returns, and on their voids, which may arrive in any
// order. The invariant is that, at each commit, the effects in the log are those that the content of its transactions
// calls for. A void is saved without its effect. UpdateLinks then appends a derived record that undoes each outdated
// effect, and one with each new effect. So the caller only ever adds records to its totals.
package link

import (
	"time"

	"github.com/storesum/storesum/internal/calendar"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/txlog"
)

const (
	// MaxVoidLead is how long before its original a void can be dated, since the clocks of two tills differ.
	MaxVoidLead = 10 * time.Minute
	// MaxRefundLead is the same for a return. It is longer, since a wrong link only moves a refund to another day.
	MaxRefundLead = 24 * time.Hour
)

// Index maps keys to log positions. Find may also return positions of other keys.
type Index interface {
	Insert(key uint64, position txlog.Position)
	Find(key uint64) ([]txlog.Position, error)
}

// Store is one store's log and settings.
type Store interface {
	ReadRecord(position txlog.Position) (*Record, error)
	// AppendRecord sets r.Sequence, applies r, and passes its encoding to Linker.IndexTransaction. It changes a
	// KindCancellation to KindVoid if the sale has been released.
	AppendRecord(r *Record) error
	// IsOrphaned is Record.IsOrphaned for this log, or true if an operator has removed r.
	IsOrphaned(r *Record) bool
	// IsSaleDeleted reports whether r is linked to a sale whose raw data is deleted.
	IsSaleDeleted(r *Record) bool
	// MayBeAdopted reports whether cells from before a recovery may hold the effect of r.
	MayBeAdopted(r *Record) bool
	// MayBeReplayed reports whether r may be adopted, and an outbox supplies it to every disk.
	MayBeReplayed(r *Record) bool
	// IsExpired reports whether the hourly cells of day are gone, so that no new refund can revise them.
	IsExpired(day cell.Day) bool
	// ListWaitingVoidTimes returns the times, in Unix seconds, of the unsaved voids that wait for originalID.
	ListWaitingVoidTimes(originalID string) []int64
	GetCalendar() calendar.Calendar
	// GetEarliestSaleTime returns the start of the correction window of a refund at refundTime. Both are in Unix seconds.
	GetEarliestSaleTime(refundTime int64) int64
}

// Linker has no state of its own, so it needs no checkpoint. It is not safe for concurrent use.
type Linker struct {
	store Store
	ids   Index
}

// New returns a Linker. The caller passes each saved transaction to IndexTransaction, in the order of the log.
func New(store Store, ids Index) *Linker { return &Linker{store, ids} }
