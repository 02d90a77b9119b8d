package alert

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/access"
	"github.com/storesum/storesum/internal/aggregator/alert/notify"
	"github.com/storesum/storesum/internal/aggregator/audit"
	"github.com/storesum/storesum/internal/aggregator/userdata"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/refusal"
)

const (
	// The delay before the next attempt doubles from firstRetryDelay to maxRetryDelay.
	firstRetryDelay = time.Second
	maxRetryDelay   = 15 * time.Minute
	// A delivery has failed if an attempt fails after deliveryTimeout, and after minAttemptCount others. So the chain's
	// own downtime ends none.
	deliveryTimeout = 3 * 24 * time.Hour
	minAttemptCount = 20
	// batchDuration bounds the time in which attempts start under one confirmation, and what a crash repeats.
	batchDuration = time.Second
	// minTenure is how long a node that cannot reach a destination keeps the lease, before the next one tries.
	minTenure = 10 * time.Second
)

// attempt is one due delivery of a notification, which sendBatch updates.
type attempt struct {
	notification *savedNotification
	index        int
	delivery     model.Delivery
}

// dispatcher sends to each server from a goroutine of its own, so that a slow one delays no other.
type dispatcher struct {
	*Service
	group *sync.WaitGroup
	// busyServers has the id of each webhook with a running batch, and "" for the mail server.
	busyServers sync.Map
	busyCount   atomic.Int32
	// hasUnreachableServer may be due to this node's network.
	hasUnreachableServer atomic.Bool
	tenureStart          time.Time
	// recordLock orders the updates of a notification's deliveries.
	recordLock channelLock
}

func newDispatcher(s *Service, group *sync.WaitGroup) *dispatcher {
	return &dispatcher{Service: s, group: group, recordLock: make(channelLock, 1)}
}

func getNextAttemptTime(delivery model.Delivery) time.Time {
	const maxDoublings = 20
	return delivery.AttemptTime.Add(min(maxRetryDelay, firstRetryDelay<<min(delivery.AttemptCount, maxDoublings)/2))
}

// listDueAttempts returns them by server, with the longest overdue first.
func (d *dispatcher) listDueAttempts() map[string][]attempt {
	attempts, now := map[string][]attempt{}, time.Now()
	for _, notification := range d.store.getSnapshot().pending {
		for index, delivery := range notification.Deliveries {
			// Another node's clock may have been far ahead.
			isDue := !getNextAttemptTime(delivery).After(now) || delivery.AttemptTime.After(now.Add(maxRetryDelay))
			if delivery.State == model.DeliveryPending && isDue {
				attempts[delivery.Webhook] = append(attempts[delivery.Webhook], attempt{notification, index, delivery})
			}
		}
	}
	for _, list := range attempts {
		slices.SortStableFunc(list, func(a, b attempt) int {
			return getNextAttemptTime(a.delivery).Compare(getNextAttemptTime(b.delivery))
		})
	}
	return attempts
}

// startDueDeliveries starts a batch for each idle server, if this node has the lease.
func (d *dispatcher) startDueDeliveries(ctx context.Context) error {
	if !d.deliveryLease.isHeld() {
		d.tenureStart = time.Now()
		d.hasUnreachableServer.Store(false)
		return nil
	}
	if d.busyCount.Load() == 0 && time.Since(d.tenureStart) > minTenure && d.hasUnreachableServer.Swap(false) {
		if successorID := d.findSuccessor(); successorID != "" {
			return d.deliveryLease.transferLease(successorID)
		}
	}
	for server := range d.listDueAttempts() {
		if _, isBusy := d.busyServers.LoadOrStore(server, true); isBusy {
			continue
		}
		d.busyCount.Add(1)
		d.group.Go(func() {
			defer d.busyCount.Add(-1)
			defer d.busyServers.Delete(server)
			if err := d.Budget.CatchPanic(func() error { return d.sendBatch(ctx, server) }); err != nil && ctx.Err() == nil {
				d.Logger.Warn("notifications are delayed", "error", err)
				sleepFor(ctx, retryDelay)
			}
		})
	}
	return nil
}

// findSuccessor returns the next responsive aggregator in the catalog's order, or "".
func (d *dispatcher) findSuccessor() string {
	nodes := d.Node.GetCatalog().Aggregators
	own := slices.IndexFunc(nodes, func(node chain.Aggregator) bool { return node.ID == d.Node.GetID() })
	for offset := 1; offset < len(nodes); offset++ {
		if id := nodes[(own+offset)%len(nodes)].ID; d.Node.IsPeerResponsive(id) {
			return id
		}
	}
	return ""
}

func (d *dispatcher) sendBatch(ctx context.Context, server string) error {
	if err := d.confirmState(ctx); err != nil {
		return err
	}
	attempts, start := d.listDueAttempts()[server], time.Now()
	var finished []attempt
	var report model.Notification
	for _, a := range attempts {
		if time.Since(start) > batchDuration || !d.deliveryLease.isHeld() {
			break
		}
		err := d.sendNotification(ctx, &a, &report)
		if ctx.Err() != nil && err != nil {
			break
		}
		a.recordOutcome(err)
		d.attemptCounts.WithLabelValues(a.delivery.State).Inc()
		finished = append(finished, a)
		if errors.Is(err, notify.ErrUnreachable) {
			d.hasUnreachableServer.Store(true)
			break
		}
	}
	return d.saveAttempts(finished)
}

func (a *attempt) recordOutcome(err error) {
	d := &a.delivery
	d.AttemptCount, d.AttemptTime, d.Error = d.AttemptCount+1, time.Now().UTC(), ""
	if err != nil {
		d.Error = fmt.Sprintf("%.300v", err)
	}
	switch {
	case err == nil:
		d.State = model.DeliverySent
	case !isTransient(err):
		d.State = model.DeliveryCancelled
	case time.Since(a.notification.Created) > deliveryTimeout && d.AttemptCount > minAttemptCount:
		d.State = model.DeliveryFailed
	}
}

// authorizeAttempt returns the rule and its owner, or a refusal if the notification may no longer leave.
func (d *dispatcher) authorizeAttempt(a *attempt) (*savedRule, *access.Principal, error) {
	rule := &savedRule{}
	entry := d.Table.GetEntry(rulePrefix + a.notification.RuleID)
	if _, found := decodeRecord(entry, rule); !found {
		return nil, nil, refusal.New(refusal.NotFound, "the rule has been deleted")
	}
	principal, err := d.authenticateOwner(rule.Owner)
	if err != nil {
		return nil, nil, err
	}
	// All that a report says of any store is computed again for each attempt.
	if rule.Kind != model.RuleReport && !a.notification.isVisible(principal.GetScope()) {
		return nil, nil, refusal.New(refusal.Forbidden, "the owner may no longer see some of its stores")
	}
	return rule, principal, checkDestination(a.delivery, principal.GetScope().Catalog.Notifications)
}

// sendNotification keeps in message what it has sent, so that the recipients of one report share its workbook.
func (d *dispatcher) sendNotification(ctx context.Context, a *attempt, message *model.Notification) error {
	rule, principal, err := d.authorizeAttempt(a)
	if err != nil {
		return err
	}
	if message.ID != a.notification.ID {
		next := a.notification.Notification
		next.Deliveries = nil
		if next.Kind == model.RuleReport {
			if err := d.attachWorkbook(ctx, principal, rule, &next, a.notification.Created); err != nil {
				return err
			}
		}
		*message = next
	}
	settings := principal.GetScope().Catalog.Notifications
	record := &audit.Record{Time: time.Now().UTC(), Token: principal.Name, Outcome: "ok"}
	if id := a.delivery.Webhook; id != "" {
		record.Address, record.Endpoint = id, "webhook "+message.ID
		err = d.Sender.SendWebhook(ctx, settings.FindWebhook(id), message)
	} else {
		record.Address, record.Endpoint = a.delivery.Email, "email "+message.ID
		err = d.Sender.SendEmail(ctx, settings.SMTP, a.delivery.Email, message)
	}
	if err != nil {
		record.Outcome = string(refusal.Unavailable)
	}
	if principal.User != nil {
		record.Subject = principal.User.Subject
	}
	record.Queries = []model.Query{rule.Query}
	d.Audit.Append(record)
	return err
}

// saveAttempts changes only their own deliveries, of the notifications as they are now.
func (d *dispatcher) saveAttempts(attempts []attempt) error {
	d.recordLock.acquire()
	defer d.recordLock.release()
	entries := userdata.Entries{}
	for _, a := range attempts {
		key := notificationPrefix + a.notification.ID
		entry := entries[key]
		if entry == nil {
			entry = d.Table.GetEntry(key)
		}
		var current savedNotification
		version, found := decodeRecord(entry, &current)
		if found && current.Deliveries[a.index].State == model.DeliveryPending {
			current.Deliveries[a.index], current.version = a.delivery, version+1
			entries[key] = current.encode()
		}
	}
	return d.store.putEntries(entries)
}
