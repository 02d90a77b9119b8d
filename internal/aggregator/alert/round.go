package alert

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/access"
	"github.com/storesum/storesum/internal/aggregator/userdata"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/refusal"
)

const (
	// Each rule is evaluated once in each evaluationInterval. One starts a minute after the stores' hourly release.
	evaluationInterval = 5 * time.Minute
	evaluationOffset   = time.Minute
	// maxCatchUpDays bounds the ranges that a rule evaluates after a downtime. A pause skips them all.
	maxCatchUpDays = 14
	// saveInterval bounds how long a long round keeps a notification unsaved.
	saveInterval = time.Second
)

// evaluation is one rule in one round.
type evaluation struct {
	*savedRule
	principal *access.Principal
	clock     *clock
	// progress is what the checks change. version and savedProgress are those of the table.
	progress      progress
	version       uint64
	savedProgress []byte
	// notifications has those that are not saved yet.
	notifications []*savedNotification
	// needsAnotherRound is set after a transient error, and while the rule catches up.
	needsAnotherRound bool
}

func (e *evaluation) getToday() cell.Day { return e.clock.getDay(e.principal.GetScope(), 0) }

// resolveRange returns the dates that the rule reads on today.
func (e *evaluation) resolveRange(today cell.Day) cell.DayRange {
	days, _ := e.principal.GetScope().Catalog.ResolveRange(cmp.Or(e.Query.Range, "yesterday"), today) // It is valid.
	return days
}

// limitCatchUp skips the ranges from before maxCatchUpDays. It also returns from a later range, which only a wrong
// clock reaches, and which would silence the rule until then.
func (e *evaluation) limitCatchUp() {
	today := e.getToday()
	if day := e.progress.Day; day > today+2 && e.resolveRange(day-2).Last > e.resolveRange(today).Last {
		e.progress.Day = today
	}
	e.progress.Day = max(e.progress.Day, today-maxCatchUpDays)
}

// addNotification adds a notification about stores, whose id derives from the rule and occurrence alone.
func (e *evaluation) addNotification(notification model.Notification, stores selection, occurrence ...any) {
	digest := sha256.Sum256(fmt.Appendln([]byte(e.ID+" "), occurrence...))
	notification.ID, notification.Time = hex.EncodeToString(digest[:16]), e.clock.now.UTC().Truncate(time.Second)
	notification.RuleID, notification.RuleName, notification.Kind = e.ID, e.Name, e.Kind
	notification.Deliveries = listDeliveries(&e.Rule)
	e.notifications = append(e.notifications, &savedNotification{
		Notification: notification, OwnerKey: e.Owner.GetKey(), Stores: encodeStores(stores.codes),
		Created: time.Now().UTC(),
	})
}

// recordError returns err if it is transient, and otherwise shows it to the rule's owner.
func (e *evaluation) recordError(err error) error {
	if isTransient(err) {
		e.needsAnotherRound = true
		return err
	}
	if err != nil {
		e.progress.Problem = err.Error()
	}
	return nil
}

// check is one query of a rule, and what follows from its result.
type check struct {
	query model.Query
	// isSeparable means that the result says the same of each store, whichever others the query selects.
	isSeparable bool
	// judge reads only the stores of selection.
	judge func(context.Context, *reading, selection) error

	evaluation *evaluation
}

// checkGroup has the checks that one query answers.
type checkGroup struct {
	checks []check
	// isMerged means that the query selects the union of their stores.
	isMerged bool
}

// interval numbers the evaluationInterval by both clocks, since a manual one can stand still while data arrives.
type interval struct{ chainNumber, systemNumber int64 }

func getIntervalNumber(instant time.Time) int64 {
	return instant.Add(-evaluationOffset).Unix() / int64(evaluationInterval.Seconds())
}

// evaluator evaluates the rules of some kinds.
type evaluator struct {
	*Service
	handlesKind func(string) bool
	// finishedRules has the ids of those that need no further evaluation in currentInterval.
	currentInterval interval
	finishedRules   map[string]bool
}

func newEvaluator(s *Service, handlesKind func(string) bool) *evaluator {
	return &evaluator{Service: s, handlesKind: handlesKind}
}

func (v *evaluator) listDueRules(records *snapshot) (rules []*savedRule) {
	for id, rule := range records.rules {
		if !v.finishedRules[id] && v.handlesKind(rule.Kind) {
			rules = append(rules, rule)
		}
	}
	return rules
}

// evaluateDueRules runs one round, if this node has the lease.
func (v *evaluator) evaluateDueRules(ctx context.Context) error {
	if !v.evaluationLease.isHeld() {
		return nil
	}
	if now := (interval{getIntervalNumber(v.GetTime()), getIntervalNumber(time.Now())}); now != v.currentInterval {
		v.currentInterval, v.finishedRules = now, map[string]bool{}
	}
	if len(v.listDueRules(v.store.getSnapshot())) == 0 {
		return nil
	}
	if err := v.confirmState(ctx); err != nil {
		return err
	}
	evaluations, groups, firstErr := v.planRound()
	unsaved, saveTime := map[*evaluation]bool{}, time.Now()
	for _, group := range groups {
		if ctx.Err() != nil || !v.evaluationLease.isHeld() {
			return ctx.Err()
		}
		firstErr = cmp.Or(firstErr, v.runGroup(ctx, group))
		for _, c := range group.checks {
			unsaved[c.evaluation] = len(c.evaluation.notifications) > 0
		}
		if time.Since(saveTime) >= saveInterval {
			maps.DeleteFunc(unsaved, func(_ *evaluation, hasNotification bool) bool { return !hasNotification })
			if err := v.saveEvaluations(slices.Collect(maps.Keys(unsaved))); err != nil {
				return err
			}
			unsaved, saveTime = map[*evaluation]bool{}, time.Now()
		}
	}
	if err := v.saveEvaluations(evaluations); err != nil {
		return err
	}
	for _, e := range evaluations {
		if !e.needsAnotherRound {
			v.finishedRules[e.ID] = true
			v.evaluationCount.Inc()
		}
	}
	return cmp.Or(firstErr, v.store.evictHistory(maxHistoryBytes))
}

// planRound groups the checks of the due rules. It also returns the first transient error.
func (v *evaluator) planRound() (evaluations []*evaluation, groups map[string]*checkGroup, firstErr error) {
	records, clock := v.store.getSnapshot(), v.newClock()
	groups = map[string]*checkGroup{}
	for _, rule := range v.listDueRules(records) {
		e := &evaluation{savedRule: rule, clock: clock}
		evaluations = append(evaluations, e)
		e.version, _ = decodeRecord(v.Table.GetEntry(progressPrefix+rule.ID), &e.progress)
		e.progress.Day = cmp.Or(e.progress.Day, rule.FirstDay)
		e.savedProgress, _ = json.Marshal(e.progress) // It has only encodable fields.
		var err error
		e.principal, err = v.authenticateOwner(rule.Owner)
		switch {
		case isTransient(err):
			firstErr = cmp.Or(firstErr, e.recordError(err))
		case refusal.GetCode(err) == refusal.Forbidden:
			e.progress.Day = max(e.progress.Day, cell.GetDay(clock.now.UTC())-1)
		case err == nil && records.checkBacklog(rule.ID) == nil:
			e.limitCatchUp()
			for _, c := range ruleKinds[rule.Kind].listChecks(e) {
				c.evaluation, e.progress.Problem = e, ""
				firstErr = cmp.Or(firstErr, e.recordError(v.addCheck(groups, c)))
			}
		}
	}
	return evaluations, groups, firstErr
}

// addCheck restricts the query of c to its owner's stores, and adds it to the group of equal queries. Separable ones
// that list their stores are equal whichever those are, so that one query serves the managers of all stores.
func (v *evaluator) addCheck(groups map[string]*checkGroup, c check) error {
	scope := c.evaluation.principal.GetScope()
	if err := v.restrictQuery(scope, &c.query); err != nil {
		return err
	}
	shared, tagMask, codes := c.query, scope.TagMask, v.getIndex(scope.Catalog).Stores
	filter := &shared.Filter
	isUnknown := func(id string) bool { _, found := codes[id]; return !found }
	isMerged := c.isSeparable && len(filter.Store) > 0 && !slices.ContainsFunc(filter.Store, isUnknown) &&
		filter.Region == nil && filter.StoreGroup == nil && filter.Attribute == nil
	if isMerged {
		filter.Store, tagMask = nil, 0
	}
	text, _ := json.Marshal(shared) // It has only encodable fields.
	key := fmt.Sprint(scope.Catalog.Revision, tagMask, isMerged, string(text))
	if groups[key] == nil {
		groups[key] = &checkGroup{isMerged: isMerged}
	}
	groups[key].checks = append(groups[key].checks, c)
	return nil
}

// runGroup returns only a transient error.
func (v *evaluator) runGroup(ctx context.Context, group *checkGroup) (firstErr error) {
	query, scope := group.checks[0].query, group.checks[0].evaluation.principal.GetScope()
	if group.isMerged {
		union := map[string]bool{}
		for _, c := range group.checks {
			for _, id := range c.query.Filter.Store {
				union[id] = true
			}
		}
		query.Filter.Store = slices.Sorted(maps.Keys(union))
	} else {
		ctx = scope.RestrictContext(ctx)
	}
	err := v.runQuery(ctx, scope.Catalog, &query, func(result *model.Result) error {
		r := newReading(v.getIndex(scope.Catalog), &query, result)
		for _, c := range group.checks {
			stores := r.getWholeSelection
			if group.isMerged {
				stores = func() selection { return r.selectStores(c.query.Filter.Store) }
			}
			firstErr = cmp.Or(firstErr, c.evaluation.recordError(c.judge(ctx, r, stores())))
		}
		return nil
	})
	for _, c := range group.checks {
		if group.isMerged && err != nil && !isTransient(err) { // The refusal can concern, and name, another rule's store.
			firstErr = cmp.Or(firstErr, v.runGroup(ctx, &checkGroup{checks: []check{c}}))
		} else {
			firstErr = cmp.Or(firstErr, c.evaluation.recordError(err))
		}
	}
	return firstErr
}

// saveEvaluations saves the notifications on a majority, and only then the progress that suppresses their repeat.
func (s *Service) saveEvaluations(evaluations []*evaluation) error {
	notifications, changes := userdata.Entries{}, userdata.Entries{}
	for _, e := range evaluations {
		for _, notification := range e.notifications {
			// An earlier attempt may be on no majority, and may have been delivered.
			key := notificationPrefix + notification.ID
			notifications[key] = cmp.Or(s.Table.GetEntry(key), notification.encode())
		}
		e.notifications = nil
		if text, _ := json.Marshal(e.progress); !slices.Equal(text, e.savedProgress) {
			e.version, e.savedProgress = e.version+1, text
			changes[progressPrefix+e.ID] = encodeRecord(e.version, e.progress, time.Time{})
		}
	}
	if err := s.store.putEntries(notifications); err != nil {
		return err
	}
	return s.store.putEntries(changes)
}
