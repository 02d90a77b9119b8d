// Package alert evaluates analysts' alerts and scheduled reports, and delivers their notifications. It reads only the
// results of ordinary queries, under each owner's current access. See docs/analysts/alerts.md.
//
// All state is in a replicated table. A notification is saved on a majority before its rule's progress, and its
// delivery after the destination has confirmed it. So a fault can repeat either step, under the same id, and skips
// neither. No rule of safety depends on the leases.
//
//	rules.go, history.go, sign_ins.go          the API, and the owners' sign-ins
//	records.go, lease.go                       the table; which node evaluates, and which delivers
//	round.go, queries.go, reading.go           plan the due rules, run each shared query once, and save the outcome
//	threshold.go, dark.go, schedule.go         the kinds of rules
//	delivery.go, workbook.go                   attempts and retries; a report's file
package alert

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/access"
	"github.com/storesum/storesum/internal/aggregator/audit"
	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/aggregator/signin"
	"github.com/storesum/storesum/internal/aggregator/storelist"
	"github.com/storesum/storesum/internal/aggregator/userdata"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/refusal"
)

const (
	tickInterval = 500 * time.Millisecond
	// retryDelay follows a round in which a query or a write has failed.
	retryDelay = 2 * time.Second
)

// Node is the part of an aggregator that a Service uses.
type Node interface {
	GetID() string
	GetCatalog() *chain.Catalog
	CheckReadiness() error
	IsPeerResponsive(nodeID string) bool
}

// Sender is a notify.Sender, except in tests.
type Sender interface {
	SendEmail(_ context.Context, _ *chain.SMTP, recipient string, _ *model.Notification) error
	SendWebhook(context.Context, *chain.Webhook, *model.Notification) error
}

// Config holds the dependencies of NewService. Every field but Registerer is required.
type Config struct {
	Node  Node
	Table *userdata.Table
	// Execute is that of a query.Coordinator.
	Execute    func(context.Context, *budget.Reservation, *model.Query) (*model.Result, error)
	Budget     *budget.Budget
	Tokens     *access.Authenticator
	StoreLists *storelist.Service
	Sender     Sender
	Audit      *audit.Log
	// GetTime decides which day is today, as for a query.
	GetTime    func() time.Time
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Service is safe for concurrent use.
type Service struct {
	Config
	store                          recordStore
	evaluationLease, deliveryLease lease
	index                          atomic.Pointer[catalogIndex]

	// signInLock is held while sign-ins are being saved, and signInMutex guards unsavedSignIns.
	signInLock     channelLock
	signInMutex    sync.Mutex
	unsavedSignIns map[string]*signin.Identity // By subject.

	queryCount, evaluationCount prometheus.Counter
	attemptCounts               *prometheus.CounterVec
}

// NewService returns a Service, which evaluates and delivers only during Run.
func NewService(config Config) *Service {
	s := &Service{Config: config, store: recordStore{table: config.Table, writeLock: make(channelLock, 1)}}
	s.signInLock = make(channelLock, 1)
	s.evaluationLease = lease{key: leasePrefix + "evaluation", nodeID: config.Node.GetID(), store: &s.store}
	s.deliveryLease = lease{key: leasePrefix + "delivery", nodeID: config.Node.GetID(), store: &s.store}
	factory := promauto.With(config.Registerer)
	s.queryCount = factory.NewCounter(prometheus.CounterOpts{
		Name: "storesum_alert_queries_total", Help: "Queries that this aggregator has run for alerts and reports.",
	})
	s.evaluationCount = factory.NewCounter(prometheus.CounterOpts{
		Name: "storesum_alert_evaluations_total", Help: "Evaluations of a rule that this aggregator has finished.",
	})
	s.attemptCounts = factory.NewCounterVec(prometheus.CounterOpts{
		Name: "storesum_alert_attempts_total", Help: "Attempts to deliver a notification, by the state that followed.",
	}, []string{"state"})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "storesum_alert_pending_seconds", Help: "Age of the oldest notification that awaits delivery, or 0.",
	}, s.measurePendingSeconds)
	return s
}

func (s *Service) measurePendingSeconds() float64 {
	if pending := s.store.getSnapshot().pending; len(pending) > 0 {
		return time.Since(pending[0].Created).Seconds()
	}
	return 0
}

// Run works until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	repeatStep := func(step func(context.Context) error) {
		group.Go(func() { s.repeatStep(ctx, step) })
	}
	repeatStep(func(context.Context) error {
		canWork := sync.OnceValue(func() bool { return s.hasWork() && s.Node.CheckReadiness() == nil })
		s.evaluationLease.updateLease(canWork)
		s.deliveryLease.updateLease(canWork)
		return nil
	})
	repeatStep(func(context.Context) error { return s.saveSignIns() })
	// A deviation rule reads eight weeks, which must not delay the others.
	repeatStep(newEvaluator(s, func(kind string) bool { return kind == model.RuleDeviation }).evaluateDueRules)
	repeatStep(newEvaluator(s, func(kind string) bool { return kind != model.RuleDeviation }).evaluateDueRules)
	repeatStep(newDispatcher(s, &group).startDueDeliveries)
	s.Table.Run(ctx)
}

func (s *Service) repeatStep(ctx context.Context, step func(context.Context) error) {
	for delay := tickInterval; sleepFor(ctx, delay); {
		delay = tickInterval
		if err := s.Budget.CatchPanic(func() error { return step(ctx) }); err != nil && ctx.Err() == nil {
			s.Logger.Warn("alerts are delayed", "error", err)
			delay = retryDelay
		}
	}
}

// sleepFor returns false if ctx has ended.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// hasWork keeps a chain without rules from writing.
func (s *Service) hasWork() bool {
	for key, entry := range s.Table.IterateEntries() {
		if strings.HasPrefix(key, rulePrefix) && len(entry.Value) > 0 {
			return true
		}
	}
	return len(s.store.getSnapshot().pending) > 0
}

// confirmState returns nil once the table and the catalog have every write and revocation from before the call.
func (s *Service) confirmState(ctx context.Context) error {
	if !s.Tokens.ConfirmCatalog(ctx) {
		return refusal.New(refusal.Unavailable, "aggregator %s cannot confirm its catalog", s.Node.GetID())
	}
	return s.Table.ConfirmCurrent()
}

// isTransient reports whether err can end without a change of the rule, its owner or the chain.
func isTransient(err error) bool {
	switch refusal.GetCode(err) {
	case "", refusal.Unavailable, refusal.Overloaded, refusal.DiskFull:
		return err != nil
	}
	return false
}
