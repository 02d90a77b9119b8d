package alert

import (
	"cmp"
	"context"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/access"
	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/refusal"
)

const (
	queryTimeout = time.Minute
	// While the node serves pages, each query is followed by a pause of idleFactor times its duration.
	idleFactor = 4
	// A query waits for the interactive backlog to end, polling every backlogPollInterval for up to maxBacklogWait.
	backlogPollInterval = 5 * time.Millisecond
	maxBacklogWait      = time.Second
)

// catalogIndex resolves the ids of one catalog.
type catalogIndex struct {
	*chain.Index
	catalog *chain.Catalog
}

func (s *Service) getIndex(catalog *chain.Catalog) *catalogIndex {
	index := s.index.Load()
	if index == nil || index.catalog != catalog {
		index = &catalogIndex{chain.NewIndex(catalog), catalog}
		s.index.Store(index)
	}
	return index
}

// formatLabel returns the name of a dimension's member, or else label.
func (i *catalogIndex) formatLabel(dimension, label string) string {
	var name string
	switch dimension {
	case model.DimensionStore:
		name = i.catalog.Stores[i.Stores[label]].Name
		if name != "" {
			name += " (" + label + ")"
		}
	case model.DimensionRegion:
		name = i.catalog.Regions[i.Regions[label]].Name
	case model.DimensionDepartment:
		name = i.catalog.Departments[i.Departments[label]].Name
	case model.DimensionCategory:
		name = i.catalog.Products[i.Categories[label]].Name
	}
	return cmp.Or(name, label)
}

// clock is one instant, with the business dates that it has computed.
type clock struct {
	service *Service
	now     time.Time
	days    map[dayKey]cell.Day
}

type dayKey struct {
	tagMask uint64
	delay   time.Duration
}

func (s *Service) newClock() *clock { return &clock{s, s.GetTime(), map[dayKey]cell.Day{}} }

// getDay returns the today of a query under scope, delay ago. It reads only the scope's stores.
func (c *clock) getDay(scope *access.Scope, delay time.Duration) cell.Day {
	key := dayKey{scope.TagMask, delay}
	day, found := c.days[key]
	if found {
		return day
	}
	visible := scope.Catalog
	if !scope.IsWholeChain() {
		codes := c.service.getIndex(scope.Catalog).Stores
		visible = &chain.Catalog{}
		for _, id := range scope.ListStoreIDs() {
			visible.Stores = append(visible.Stores, chain.Store{Calendar: scope.Catalog.Stores[codes[id]].Calendar})
		}
	}
	c.days[key] = visible.GetToday(c.now.Add(-delay), nil)
	return c.days[key]
}

// buildDatedQuery returns query for days, in the form that lists its whole coverage and tolerates a lost shard.
func buildDatedQuery(query model.Query, days cell.DayRange) model.Query {
	query.Range, query.From, query.To = "", days.First.String(), days.Last.String()
	query.AllowPartial, query.CoverageDetails = true, true
	return query
}

// restrictQuery resolves the store lists of query, and makes it select only the stores of scope.
func (s *Service) restrictQuery(scope *access.Scope, query *model.Query) error {
	// maxRuleBytes bounds the lists that one query names.
	resolver, err := s.StoreLists.NewResolver(scope, []model.Query{*query}, func(int) error { return nil })
	if err == nil && resolver != nil {
		err = resolver.ResolveFilter(&query.Filter)
	}
	if err != nil {
		return err
	}
	return scope.RestrictQuery(query)
}

// runQuery passes the result of a restricted query under catalog to use, which must not retain it. Pages go first: it
// starts when none is queued, counts as bulk work, and then pauses while the node has any.
func (s *Service) runQuery(
	ctx context.Context, catalog *chain.Catalog, query *model.Query, use func(*model.Result) error,
) error {
	for waitStart := time.Now(); s.Budget.GetBacklog() > 0 && time.Since(waitStart) < maxBacklogWait; {
		sleepFor(ctx, backlogPollInterval)
	}
	var duration time.Duration
	defer func() {
		if s.Budget.CountInteractiveRequests() > 0 {
			sleepFor(ctx, idleFactor*duration)
		}
	}()
	reservation, err := s.Budget.AdmitRequest()
	if err != nil {
		return err
	}
	defer reservation.Release()
	if err := reservation.ReserveBulk(time.Millisecond); err != nil {
		return err
	}
	queryContext, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	s.queryCount.Inc()
	start := time.Now()
	result, err := s.Execute(queryContext, reservation, query)
	duration = time.Since(start)
	if err != nil {
		return err
	}
	if result.ChainRevision != catalog.Revision { // The owner's stores may have changed.
		return refusal.New(refusal.Unavailable, "chain revision %d was replaced during the query", catalog.Revision)
	}
	return s.Budget.CatchPanic(func() error { return use(result) })
}

// lowerPriority returns use at the thread priority of bulk work. use must run no query, which could hold a permit.
func lowerPriority(use func(*model.Result) error) func(*model.Result) error {
	return func(result *model.Result) (err error) {
		budget.Bulk.RunAtPriority(func() { err = use(result) })
		return err
	}
}
