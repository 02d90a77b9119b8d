package fleet

import (
	"context"
	"slices"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/refusal"
	"github.com/storesum/storesum/internal/wire"
)

const (
	clearingTimeout      = 5 * time.Second
	clearingPollInterval = 50 * time.Millisecond
)

// ClearGaps tells a store's gateway, which is the only writer of its gaps, to clear those in days, and returns the
// store's health once they are gone. Nothing is queued for an offline store, because a later delivery could clear a gap
// that the operator has not seen.
func (s *Service) ClearGaps(ctx context.Context, storeID string, days cell.DayRange) (*client.StoreHealth, error) {
	code, isKnown := chain.NewIndex(s.node.GetCatalog()).Stores[storeID]
	if !isKnown {
		return nil, refusal.New(refusal.Invalid, "the chain has no store %.200q", storeID)
	}
	health, hasGap := s.findGap(ctx, code, days)
	switch {
	case slices.Contains(health.Problems, client.ProblemUnavailable):
		return nil, refusal.New(refusal.Unavailable, "no replica of store %q responds", storeID)
	case !hasGap:
		return health, nil
	case !health.IsConnected:
		return nil, refusal.New(refusal.Conflict,
			"store %q is not connected; if its gateway is gone for good, run storesum cluster clear-gaps", storeID)
	}
	clearing := &wire.GapClearing{Store: code, Days: &wire.DayRange{First: int32(days.First), Last: int32(days.Last)}}
	s.callAll(ctx, &wire.FleetRequest{Body: &wire.FleetRequest_ClearGaps{ClearGaps: clearing}})
	for start := time.Now(); time.Since(start) < clearingTimeout && ctx.Err() == nil; {
		time.Sleep(clearingPollInterval)
		if health, hasGap := s.findGap(ctx, code, days); !hasGap {
			return health, nil
		}
	}
	return nil, refusal.New(refusal.Unavailable,
		"store %q has not confirmed within %s; it is safe to repeat the request", storeID, clearingTimeout)
}

// findGap reports whether the store has, or may have, a gap in days.
func (s *Service) findGap(ctx context.Context, code chain.StoreCode, days cell.DayRange) (*client.StoreHealth, bool) {
	health := &s.listSelectedStores(ctx, &wire.StoreSelection{Store: &code}).Stores[0]
	overlapsDays := func(gap client.Gap) bool { return gap.From <= days.Last.String() && days.First.String() <= gap.To }
	isUnknown := slices.Contains(health.Problems, client.ProblemUnavailable)
	return health, isUnknown || slices.ContainsFunc(health.Gaps, overlapsDays)
}

func (s *Service) sendGapClearing(clearing *wire.GapClearing) {
	for _, session := range s.listLiveSessions() {
		if session.store == clearing.Store {
			session.sendClearing(clearing.Days)
		}
	}
}
