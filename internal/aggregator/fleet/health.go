package fleet

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/aggregator/clearing"
	"github.com/storesum/storesum/internal/aggregator/replica"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

func isSelected(selection *wire.StoreSelection, store chain.StoreCode) bool {
	return selection.Store == nil || *selection.Store == store
}

func (s *Service) describeHeldStores(selection *wire.StoreSelection) *wire.FleetReply {
	states := s.node.GetCommittedStates(selection.Store)
	reply := &wire.FleetReply{
		Contacts: s.listContacts(), RestoredEpochs: states.Restored, Summaries: s.summarizeStores(states),
	}
	maps.DeleteFunc(reply.Contacts, func(code chain.StoreCode, _ *wire.Contact) bool {
		return !isSelected(selection, code)
	})
	for _, session := range s.listLiveSessions() {
		reply.ConnectedStores = append(reply.ConnectedStores, session.store)
	}
	return reply
}

// summarizeStores returns wire.FleetReply.Summaries.
func (s *Service) summarizeStores(states replica.CommittedStates) map[chain.StoreCode]*wire.Summary {
	summaries, catalog := map[chain.StoreCode]*wire.Summary{}, s.node.GetCatalog()
	for code, committed := range states.Summaries {
		store := catalog.GetStore(code)
		if store == nil { // A catalog after a total loss can have fewer stores.
			continue
		}
		summary := clearing.AdjustSummary(committed, store)
		if states.Restored[code] > 0 { // The catalog's decisions are from before this restore.
			summary = clearing.AddRestoreGap(committed, store)
		}
		gaps := slices.Clone(summary.GetGaps())
		if days, found := states.Conflicts[code]; found {
			gaps = append(gaps, &wire.Gap{First: int32(days.First), Last: int32(days.Last), Reason: wire.Gap_SECOND_GATEWAY})
		}
		gaps = slices.DeleteFunc(gaps, isCleared)
		summaries[code] = &wire.Summary{
			Version: summary.GetVersion(), ReleasedThrough: summary.GetReleasedThrough(),
			ChainRevision: summary.GetChainRevision(), Gaps: gaps, Withholding: summary.GetWithholding(),
			PostedLate: &wire.PostedLate{AwaitingDays: summary.GetPostedLate().GetAwaitingDays()},
			Caveats:    listLatestUnverified(summary.GetCaveats(), maxUnverifiedRanges+1),
		}
	}
	return summaries
}

// maxUnverifiedRanges keeps the list of stores from growing with their history.
const maxUnverifiedRanges = 3

// listLatestUnverified returns the last maxCount of the maximal ranges of unverified days, ascending.
func listLatestUnverified(caveats []*wire.Caveat, maxCount int) (merged []*wire.Caveat) {
	caveats = slices.DeleteFunc(slices.Clone(caveats), func(c *wire.Caveat) bool { return !c.Kind.IsUnverified() })
	slices.SortFunc(caveats, func(a, b *wire.Caveat) int { return cmp.Compare(a.First, b.First) })
	for _, c := range caveats {
		if last := len(merged) - 1; last >= 0 && c.First <= merged[last].Last+1 {
			merged[last].Last = max(merged[last].Last, c.Last)
		} else {
			merged = append(merged, &wire.Caveat{First: c.First, Last: c.Last, Kind: wire.Caveat_UNVERIFIED})
		}
	}
	return merged[max(0, len(merged)-maxCount):]
}

func isCleared(gap *wire.Gap) bool { return gap.Reason.IsCleared() }

// CountHeldProblems returns how many of this aggregator's stores have client.ProblemGaps and client.ProblemUnfinished.
func (s *Service) CountHeldProblems() (gapCount, unfinishedCount int) {
	catalog, now := s.node.GetCatalog(), time.Now()
	for code, summary := range s.summarizeStores(s.node.GetCommittedStates(nil)) {
		if len(summary.Gaps) > 0 {
			gapCount++
		}
		state := storeState{catalog: catalog, store: catalog.GetStore(code), summary: summary}
		if state.store != nil && state.findUnfinishedDays(now).From != "" {
			unfinishedCount++
		}
	}
	return gapCount, unfinishedCount
}

// ListStores merges what every aggregator knows about each store. It needs no quorum.
func (s *Service) ListStores(ctx context.Context) client.StoreList {
	return s.listSelectedStores(ctx, &wire.StoreSelection{})
}

func (s *Service) listSelectedStores(ctx context.Context, selection *wire.StoreSelection) client.StoreList {
	replies, failures := s.callAll(ctx, &wire.FleetRequest{Body: &wire.FleetRequest_ListStores{ListStores: selection}})
	summaries, isConnected := map[chain.StoreCode]*wire.Summary{}, map[chain.StoreCode]bool{}
	restoredEpochs := map[chain.StoreCode]uint64{}
	for _, reply := range replies {
		s.mergeContacts(reply.Contacts)
		for _, code := range reply.ConnectedStores {
			isConnected[code] = true
		}
		for code, summary := range reply.Summaries {
			order := cmp.Compare(summary.GetVersion(), summaries[code].GetVersion())
			if cmp.Or(order, cmp.Compare(reply.RestoredEpochs[code], restoredEpochs[code])) >= 0 {
				summaries[code], restoredEpochs[code] = summary, reply.RestoredEpochs[code]
			}
		}
	}
	list := client.StoreList{
		Stores:                 []client.StoreHealth{},
		UnreachableAggregators: append([]string{}, slices.Sorted(maps.Keys(failures))...),
	}
	catalog, contacts := s.node.GetCatalog(), s.listContacts()
	for _, store := range catalog.Stores {
		if !isSelected(selection, store.Code) {
			continue
		}
		code := store.Code
		state := storeState{catalog, &store, summaries[code], contacts[code], isConnected[code], restoredEpochs[code]}
		health := state.describeHealth(time.Now())
		isLost := store.HasHistory && health.Version == 0 && health.ReleasedThrough.IsZero()
		needsAction := len(health.Gaps) > 0 || health.Unfinished.From != "" || health.RestoredEpoch > 0 || isLost
		if !store.Removed || health.IsConnected || needsAction || selection.Store != nil {
			list.Stores = append(list.Stores, health)
		}
	}
	slices.SortFunc(list.Stores, func(a, b client.StoreHealth) int { return strings.Compare(a.Store, b.Store) })
	return list
}

// storeState is the merged knowledge about one store. summary and contact may be nil.
type storeState struct {
	catalog       *chain.Catalog
	store         *chain.Store
	summary       *wire.Summary
	contact       *wire.Contact
	isConnected   bool
	restoredEpoch uint64
}

func (s storeState) describeHealth(now time.Time) client.StoreHealth {
	info := s.contact.GetInfo()
	health := client.StoreHealth{
		Store: s.store.ID, Name: s.store.Name, Region: s.catalog.Regions[s.store.Region].ID,
		Problems: s.listProblems(now), IsConnected: s.isConnected,
		LastContact: convertTime(s.contact.GetTime() / 1000).Truncate(time.Minute),
		Version:     s.summary.GetVersion(), ReleasedThrough: convertTime(s.summary.GetReleasedThrough()),
		ChainRevision: s.summary.GetChainRevision(), Software: info.GetSoftware(), Gaps: []client.Gap{},
		CatalogFormat: int(info.GetCatalogFormat()), Unfinished: s.findUnfinishedDays(now),
		WithheldSince: s.findFirstWithheldDay(), RestoredEpoch: s.restoredEpoch,
		Certificate: client.StoreCertificate{
			Serial: s.contact.GetSerial(),
			Expiry: convertTime(info.GetCertificateExpiry()), Issuer: info.GetCertificateIssuer(),
			IsSelfRenewing: info.GetIsSelfRenewing(), RenewalError: info.GetRenewalError(),
		},
	}
	for _, gap := range s.summary.GetGaps() {
		health.Gaps = append(health.Gaps, client.Gap{
			Store: s.store.ID, From: cell.Day(gap.First).String(), To: cell.Day(gap.Last).String(),
			Reason: strings.ToLower(gap.Reason.String()),
		})
	}
	for _, caveat := range listLatestUnverified(s.summary.GetCaveats(), maxUnverifiedRanges) {
		days := client.DateRange{From: cell.Day(caveat.First).String(), To: cell.Day(caveat.Last).String()}
		health.Unverified = append(health.Unverified, days)
	}
	health.HasEarlierUnverified = len(s.summary.GetCaveats()) > maxUnverifiedRanges
	return health
}

// findUnfinishedDays returns client.StoreHealth.Unfinished.
func (s storeState) findUnfinishedDays(now time.Time) client.DateRange {
	today, _ := s.store.Calendar.GetSlot(now)
	if s.store.Closed == nil || today <= *s.store.Closed || s.summary.GetReleasedThrough() == 0 {
		return client.DateRange{}
	}
	days, found := clearing.FindUnfinishedDays(s.summary, s.store, *s.store.Closed)
	if !found {
		return client.DateRange{}
	}
	return client.DateRange{From: days.First.String(), To: days.Last.String()}
}

// findFirstWithheldDay returns client.StoreHealth.WithheldSince.
func (s storeState) findFirstWithheldDay() string {
	days := slices.Clone(s.summary.GetPostedLate().GetAwaitingDays())
	for _, withheld := range s.summary.GetWithholding() {
		days = append(days, withheld.First)
	}
	if len(days) == 0 {
		return ""
	}
	return cell.Day(slices.Min(days)).String()
}

// convertTime returns the zero time for a Unix time that is unset, or past the calendar and so past what JSON encodes.
func convertTime(unixTime int64) time.Time {
	if unixTime <= 0 || unixTime > cell.MaxDay.Time().Unix() {
		return time.Time{}
	}
	return time.Unix(unixTime, 0).UTC()
}

func (s storeState) listProblems(now time.Time) []string {
	problems := []string{}
	addProblem := func(problem string, isPresent bool) {
		if isPresent {
			problems = append(problems, problem)
		}
	}
	today, _ := s.store.Calendar.GetSlot(now)
	isMissing := !s.isConnected && !s.store.Removed && s.store.IsTradingDay(today)
	hasConnected := s.contact != nil || s.summary.GetVersion() > 0
	info := s.contact.GetInfo()
	isExpiring := info.GetCertificateExpiry() < now.Add(bundle.ExpiryWarning).Unix()

	addProblem(client.ProblemUnavailable, s.summary == nil)
	addProblem(client.ProblemRestored, s.restoredEpoch > 0)
	addProblem(client.ProblemNeverConnected, isMissing && !hasConnected && s.summary != nil)
	addProblem(client.ProblemDisconnected, isMissing && hasConnected)
	addProblem(client.ProblemRevoked, isMissing && s.isRevoked())
	addProblem(client.ProblemGaps, len(s.summary.GetGaps()) > 0)
	addProblem(client.ProblemUnfinished, s.findUnfinishedDays(now).From != "")
	addProblem(client.ProblemCertificate, s.needsCertificate(now) && (isExpiring || info.GetRenewalError() != ""))
	addProblem(client.ProblemOneCopy, s.isConnected && info.GetCopyCount() == 1)
	return problems
}

func (s storeState) isRevoked() bool {
	return slices.Contains(s.catalog.RevokedSerials, s.contact.GetSerial())
}

// needsCertificate reports whether the store will sync again with the certificate of its last contact.
func (s storeState) needsCertificate(now time.Time) bool {
	hasClosed := s.store.Closed != nil && *s.store.Closed < cell.GetDay(now.UTC())
	return s.contact != nil && !hasClosed && !s.isRevoked()
}

// GetEarliestExpiry returns the Unix time at which the first store loses its connection, or infinity.
func (s *Service) GetEarliestExpiry() float64 {
	catalog, now, earliest := s.node.GetCatalog(), time.Now(), math.Inf(1)
	for code, contact := range s.listContacts() {
		state := storeState{catalog: catalog, store: catalog.GetStore(code), contact: contact}
		if state.store != nil && state.needsCertificate(now) {
			earliest = min(earliest, float64(contact.GetInfo().GetCertificateExpiry()))
		}
	}
	return earliest
}
