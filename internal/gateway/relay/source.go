package relay

// These methods implement watch.Sink.

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/lane"
	"github.com/storesum/storesum/internal/refusal"
)

type sourceStatus struct {
	through time.Time
	// problem can quote a file, so it is not served.
	problem error
}

// GetTime returns the store's time.
func (r *Relay) GetTime() time.Time { return r.outbox.GetTime() }

// IsClockChecked reports whether a gateway has confirmed the time of GetTime.
func (r *Relay) IsClockChecked() bool {
	isChecked, _ := r.outbox.GetClockState()
	return isChecked
}

// GetStopTime returns the last uptime that an earlier process has saved, or the zero time.
func (r *Relay) GetStopTime() time.Time { return r.stopTime }

// SaveLines returns once lines and the staged annotations are on this disk. No till waits for it, so it does not wait
// for the peer.
func (r *Relay) SaveLines(lines [][]byte) error {
	if err := r.outbox.Stage(lines, time.Time{}, nil); err != nil {
		return err
	}
	return r.outbox.Commit()
}

// SetSourceStatus limits the lane's claims to through, retracts those of pending, and shows in the status whether
// there is a problem.
func (r *Relay) SetSourceStatus(through time.Time, pending []lane.Span, problem error) {
	r.sender.SetPending(pending)
	r.sender.SetClaimLimit(through)
	previous := r.source.Swap(&sourceStatus{through, problem})
	if previous != nil && through.Sub(previous.through) >= time.Minute {
		r.sender.Wake()
	}
}

// SetReadThrough limits the time in GetRemoteStatus.
func (r *Relay) SetReadThrough(through time.Time) {
	if previous := r.sender.SetReadLimit(through); !through.Truncate(time.Minute).Equal(previous.Truncate(time.Minute)) {
		r.sender.Wake()
	}
}

// GetAnnotations returns the outbox's annotations.
func (r *Relay) GetAnnotations() map[string][]byte { return r.outbox.GetAnnotations() }

// StageAnnotation sets an annotation of the outbox.
func (r *Relay) StageAnnotation(name string, value []byte) { r.outbox.StageAnnotation(name, value) }

// SetSourceFlush makes each close of a day wait for flushDay. It precedes Run.
func (r *Relay) SetSourceFlush(flushDay func(context.Context, cell.Day) error) { r.flushDay = flushDay }

// ListAwaitedTotals returns lane.Reply.AwaitedTotals of the last batch.
func (r *Relay) ListAwaitedTotals() []cell.DayRange { return r.sender.ListAwaitedTotals() }

// SetUnverifiedDays sets that field of GetStatus.
func (r *Relay) SetUnverifiedDays(days []client.UnverifiedDay) { r.unverifiedDays.Store(&days) }

// CloseDays is CloseDay for the totals of a watched directory, with one delivery for all days.
func (r *Relay) CloseDays(
	ctx context.Context, totals map[cell.Day]map[string]int64,
	onResult func(day cell.Day, differingFields []string, err error),
) {
	days := slices.Sorted(maps.Keys(totals))
	deliveryError := r.deliverThrough(ctx, days[len(days)-1])
	for _, day := range days {
		var reply struct {
			DifferingFields []string `json:"differing_fields"`
		}
		err := deliveryError
		if err == nil {
			err = r.postClose(ctx, "/v1/days/"+day.String()+"/close", totals[day], &reply)
		}
		onResult(day, reply.DifferingFields, err)
	}
	r.sender.Wake() // The next reply has the days that are still awaited.
}

// ReportDay adds an entry of day to the active gateway's rejected list. Each has its own id, since control totals can
// have ended the gap of an earlier one.
func (r *Relay) ReportDay(ctx context.Context, day cell.Day, message string) (err error) {
	request := map[string][]client.RejectedReceipt{"rejected": {{
		ID: fmt.Sprintf("totals-%s-%d", day, time.Now().UnixMilli()), Date: day.String(), Message: message,
	}}}
	for _, gateway := range r.config.AdminGateways {
		callCtx, cancel := context.WithTimeout(ctx, closeTimeout)
		err = gateway.Call(callCtx, http.MethodPost, "/v1/rejected", request, &struct{}{})
		cancel()
		if err == nil {
			break
		}
	}
	return err
}

// flushSources waits for the watched files of both relays.
func (r *Relay) flushSources(ctx context.Context, day cell.Day) error {
	var group errgroup.Group
	if r.flushDay != nil {
		group.Go(func() error { return r.flushDay(ctx, day) })
	}
	if r.replicator != nil {
		group.Go(func() error { return r.replicator.flushPeerSource(ctx, day) })
	}
	return group.Wait()
}

// flushPeerSource does not wait for an unreachable peer, whose lane is missing until it has delivered its receipts.
func (r *replicator) flushPeerSource(ctx context.Context, day cell.Day) error {
	r.mutex.Lock()
	isNeeded := r.hasPeerFileSource && r.lastError == nil
	r.mutex.Unlock()
	if !isNeeded {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, pushTimeout+closeTimeout)
	defer cancel()
	request := push{Lane: r.config.Lane, Proof: r.config.computePeerProof(), Store: r.outbox.GetStore(), ClosingDay: day}
	body, err := request.encodeBody()
	if err == nil {
		err = r.config.Peer.Call(ctx, http.MethodPost, PeerPath, body, &pushReply{})
	}
	if err != nil {
		return fmt.Errorf("deliver the peer's watched receipts: %w", err)
	}
	return nil
}

// deliverDay returns once a gateway has the receipts of day that the watched files have.
func (r *Relay) deliverDay(day cell.Day) (err error) {
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	if r.flushDay != nil {
		err = r.flushDay(ctx, day)
	}
	if err == nil {
		err = r.sender.Flush(ctx)
	}
	if err != nil {
		return refusal.New(refusal.Unavailable, "%v", err)
	}
	return nil
}
