package chain

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/calendar"
	"github.com/storesum/storesum/internal/cell"
)

// Store is one store of the chain.
type Store struct {
	Named
	Code     StoreCode         `json:"code"`
	Region   int               `json:"region"` // Index into Catalog.Regions.
	Shard    ShardCode         `json:"shard"`  // Permanent: shards move between aggregators, but stores keep their shard.
	Opened   *cell.Day         `json:"opened,omitempty"`
	Closed   *cell.Day         `json:"closed,omitempty"` // The last trading day.
	Calendar calendar.Calendar `json:"calendar"`
	Weight   float64           `json:"weight,omitempty"` // Relative load, for placement. Zero means 1.
	// TillsRetry is the operator's assertion that every till resends each transaction until the gateway acknowledges it,
	// so that a downtime of the gateway loses none.
	TillsRetry bool `json:"tills_retry,omitempty"`
	// Lanes lists the sources of all the store's transactions, or is empty if its tills post to the gateway directly.
	Lanes []Lane `json:"lanes,omitempty"`
	// LaneEdits ascend by revision. The command of release 0.5.0 has recorded none.
	LaneEdits []LaneEdit `json:"lane_edits,omitempty"`
	// HasSimilarID is set if another store's id differs only in letter case, punctuation or leading zeros. A gateway's
	// catalog has no other store, so only this tells an import that the spelling of the id matters.
	HasSimilarID bool `json:"has_similar_id,omitempty"`
	// GatewayHosts lists the names and IP addresses under which tills reach the gateway over TLS.
	GatewayHosts []string `json:"gateway_hosts,omitempty"`
	// Attributes maps a name, such as format or banner, to the store's value.
	Attributes map[string]string `json:"attributes,omitempty"`
	// Closures lists the days on which the store does not trade, as ascending ranges that neither overlap nor touch.
	// From catalog format 6 on, it and WeeklyClosures are not encoded; see Catalog.ExpandClosures.
	Closures       []cell.DayRange `json:"closures,omitempty"`
	WeeklyClosures []WeeklyClosure `json:"weekly_closures,omitempty"`
	// FormerRegions ascend by their last day, and keep a new region's past closures from the store.
	FormerRegions []FormerRegion `json:"former_regions,omitempty"`
	// Clearings ascend by their first day. They come from storesum cluster clear-gaps, not from the chain file.
	Clearings []Clearing `json:"clearings,omitempty"`
	// AcceptedEpoch is the promised epoch at which the operator accepted what a restore from a backup has lost. A state
	// of a lower epoch is that restore's.
	AcceptedEpoch uint64 `json:"accepted_epoch,omitempty"`
	// HasUnsyncedLoss marks a store whose gateway was replaced while the aggregators had no state of it, so that nothing
	// else shows the loss to its successor.
	HasUnsyncedLoss bool `json:"has_unsynced_loss,omitempty"`
	// Removed marks a store that the chain file no longer lists.
	Removed bool `json:"removed,omitempty"`
	// HasHistory makes answers expect a removed store for its dates even if the aggregators have no sales of it, which
	// they may have lost. Every removal sets it, and only storesum cluster purge-store clears it.
	HasHistory bool `json:"has_history,omitempty"`

	// OwnClosures are the closure rules that name this store. No other rule applies to a removed store.
	OwnClosures []WeeklyClosure `json:"own_closures,omitempty"`
	// IsMissing marks a store whose current entry was lost. It has the id of an earlier entry, or a placeholder; see
	// HasPlaceholderID. It has no dates or closures, so it is expected on every day.
	IsMissing bool `json:"is_missing,omitempty"`
	// Retirement is zero unless the operator has stated that the store gets no further version.
	Retirement Retirement `json:"retirement,omitzero"`
}

// Retirement is the signed record that a store has no gateway. Readmitting the store ends it.
type Retirement struct {
	// Revision is that of the catalog which the retiring edit changed, or the next. It tells two retirements apart.
	Revision uint64 `json:"revision"`
	// IsPurged means that the store has never traded, so that no answer expects it.
	IsPurged bool `json:"is_purged,omitempty"`
}

// IsRetired reports whether the store has a Retirement.
func (s *Store) IsRetired() bool { return s.Retirement != Retirement{} }

// FormatPlaceholderID returns the id of a store of which only the code is known.
func FormatPlaceholderID(code StoreCode) string { return fmt.Sprintf("unknown-store-%d", code) }

// HasPlaceholderID reports whether the store's real id is unknown.
func (s *Store) HasPlaceholderID() bool { return s.IsMissing && s.ID == FormatPlaceholderID(s.Code) }

// FormerRegion is a region that the chain file gave a store through the day Last.
type FormerRegion struct {
	Region int      `json:"region"` // Index into Catalog.Regions.
	Last   cell.Day `json:"to"`
}

// Clearing is the operator's statement that some days of a store without a gateway are as complete as they will get.
// It holds only while the store has Version.
type Clearing struct {
	cell.DayRange
	Version uint64 `json:"version"`
}

// AddClearing records clearing for a store, in place of those for its other versions.
func (c *Catalog) AddClearing(code StoreCode, clearing Clearing) {
	store := &c.Stores[code]
	store.Clearings = append(slices.DeleteFunc(slices.Clone(store.Clearings), func(other Clearing) bool {
		return other.Version != clearing.Version || clearing.Contains(other.First) && clearing.Contains(other.Last)
	}), clearing)
	slices.SortFunc(store.Clearings, func(a, b Clearing) int { return cmp.Compare(a.First, b.First) })
}

// MarkUnsyncedLoss sets a store's HasUnsyncedLoss.
func (c *Catalog) MarkUnsyncedLoss(code StoreCode) {
	c.Stores[code].HasUnsyncedLoss = true
}

// AcceptRestore sets a store's AcceptedEpoch. It ends the store's clearings, whose author had not seen this loss.
// A removed store is expected from then on, since the lost versions may have had its only sales.
func (c *Catalog) AcceptRestore(code StoreCode, promisedEpoch uint64) {
	store := &c.Stores[code]
	store.AcceptedEpoch, store.Clearings, store.HasHistory = promisedEpoch, nil, store.Removed
}

// IsWithinDates reports whether day is within the store's opened and closed dates. Its gateway then accepts sales of
// day, even during a closure.
func (s *Store) IsWithinDates(day cell.Day) bool {
	return *cmp.Or(s.Opened, &day) <= day && day <= *cmp.Or(s.Closed, &day)
}

// IsTradingDay reports whether day is within the store's opened and closed dates, and in none of its closures.
func (s *Store) IsTradingDay(day cell.Day) bool {
	return s.IsWithinDates(day) && s.FindWeeklyClosure(day) != day &&
		!slices.ContainsFunc(s.Closures, func(closure cell.DayRange) bool { return closure.Contains(day) })
}

// WeeklyClosure closes a store on each Weekday in a range of days.
type WeeklyClosure struct {
	cell.DayRange
	Weekday time.Weekday `json:"weekday"`
}

// FindWeeklyClosure returns the first day from day on that is in a weekly closure, or one after cell.MaxDay.
func (s *Store) FindWeeklyClosure(day cell.Day) cell.Day {
	found := cell.MaxDay + 1
	for _, closure := range s.WeeklyClosures {
		first := max(day, closure.First)
		first += cell.Day(closure.Weekday%7-first.Time().Weekday()+14) % 7
		if first <= closure.Last {
			found = min(found, first)
		}
	}
	return found
}

// SkipWeeklyClosures returns the first day from day on that is in no weekly closure.
func (s *Store) SkipWeeklyClosures(day cell.Day) cell.Day {
	for day <= cell.MaxDay && s.FindWeeklyClosure(day) == day {
		day++
	}
	return day
}

// IsAfterRemoval reports whether day follows the store's last one, and the chain file no longer lists it. Its calendar
// has then missed the chain's changes.
func (s *Store) IsAfterRemoval(day cell.Day) bool {
	return s.Removed && s.Closed != nil && day > *s.Closed
}
