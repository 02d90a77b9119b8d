// Package workload is the seeded model of the storm-hour benchmark: the chain, every store's cells at every
// version, and the queries. It does no I/O, and the same Shape gives the same data on every machine.
package workload

import (
	"errors"
	"fmt"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// The values of History.Cells.
const (
	// DenseCells gives every store a cell for every category in every hour.
	DenseCells = "dense"
	// FoldedCells gives every store the cells that package privacy releases for synthetic baskets.
	FoldedCells = "folded"
)

// StormDay is the business date of the first storm, 2055-01-06. The complete days of history precede it. It is in the
// future, so that the aggregators take the time from the median store, and results do not depend on the date of a run.
const StormDay cell.Day = 31051

const (
	hoursPerDay = 24
	// historyHours is the number of hours of StormDay that the history holds.
	historyHours = 7
	// returnWindowDays is the number of days over which late returns are spread.
	returnWindowDays = 30

	maxDays           = 3000
	maxCellMultiplier = 16
)

// History determines the bulk-loaded data.
type History struct {
	Stores int `json:"stores"`
	// Days counts the complete days before StormDay.
	Days  int    `json:"days"`
	Cells string `json:"cells"`
	// BasketsPerStore is the mean number of baskets per store-day. It applies to FoldedCells only.
	BasketsPerStore int `json:"baskets_per_store"`
	// CellMultiplier multiplies the 500 categories and the baskets, and so the cells.
	CellMultiplier int    `json:"cell_multiplier"`
	Seed           uint64 `json:"seed"`
	// IsUniform puts all stores in UTC, with no gap, closure, opening, closing, late posting or stalled store.
	IsUniform bool `json:"tidy"`
}

// Shape determines the chain file, the history and all later releases.
type Shape struct {
	History
	// Mix is the mix of the dashboard queries. ExploreMix adds store groups and an attribute to the chain file, and
	// ManagerMix another attribute. Every chain serves PageMix, DashboardMix and QueryMix.
	Mix string `json:"mix"`
	// OfflineStores is the number of stores that miss OfflineHours releases and reconnect in the storm.
	OfflineStores int `json:"offline_stores"`
	// ReturnsPerRelease is the number of late returns in each hourly release of a live store.
	ReturnsPerRelease int `json:"returns_per_release"`
	// Corrections is the number of further late returns in each store's first release after the history.
	Corrections int `json:"corrections"`
	// HasUnevenVersions gives each store its own numbering of the releases after the history. See GetWireVersion.
	HasUnevenVersions bool `json:"uneven_versions"`
	// TicketlessShare is the fraction of the stores that have no TLS session ticket when the storm starts.
	TicketlessShare float64 `json:"ticketless_share"`
}

// Validate reports the first field that is out of range.
func (s Shape) Validate() error {
	switch {
	case s.Stores < 1 || s.Stores > chain.MaxStores:
		return fmt.Errorf("stores=%d must be from 1 to %d", s.Stores, chain.MaxStores)
	case s.Days < 1 || s.Days > maxDays:
		return fmt.Errorf("days=%d must be from 1 to %d", s.Days, maxDays)
	case s.Cells != DenseCells && s.Cells != FoldedCells:
		return fmt.Errorf("cells=%q must be %s or %s", s.Cells, DenseCells, FoldedCells)
	case s.BasketsPerStore < 1:
		return fmt.Errorf("baskets_per_store=%d must be positive", s.BasketsPerStore)
	case s.CellMultiplier < 1 || s.CellMultiplier > maxCellMultiplier:
		return fmt.Errorf("cell_multiplier=%d must be from 1 to %d", s.CellMultiplier, maxCellMultiplier)
	case !slices.Contains([]string{"", PageMix, DashboardMix, ExploreMix, ManagerMix, QueryMix}, s.Mix):
		return fmt.Errorf("mix=%q must be %s, %s, %s, %s or %s",
			s.Mix, PageMix, DashboardMix, ExploreMix, ManagerMix, QueryMix)
	case !(s.TicketlessShare >= 0 && s.TicketlessShare <= 1):
		return fmt.Errorf("ticketless_share=%g must be from 0 to 1", s.TicketlessShare)
	case s.OfflineStores < 0 || s.OfflineStores > s.Stores:
		return fmt.Errorf("offline_stores=%d must be from 0 to stores=%d", s.OfflineStores, s.Stores)
	case s.ReturnsPerRelease < 0 || s.Corrections < 0:
		return errors.New("returns_per_release and corrections must not be negative")
	}
	return nil
}

// GetFirstDay returns the first business date of the history.
func (h History) GetFirstDay() cell.Day { return StormDay - cell.Day(h.Days) }

// GetVersion returns every store's version at the end of the history. A store's version is the number of hours
// that have closed in the first region since the start of GetFirstDay.
func (h History) GetVersion() uint64 { return uint64(h.Days*hoursPerDay + historyHours) }

// GetReleaseDay returns the first region's business date of the last hour that version includes.
func (h History) GetReleaseDay(version uint64) cell.Day {
	return h.GetFirstDay() + cell.Day((version-1)/hoursPerDay)
}

// IsOffline reports whether store is one of the OfflineStores, which are consecutive stores and so whole regions.
func (s Shape) IsOffline(store chain.StoreCode) bool { return int(store) < s.OfflineStores }

// LacksTickets reports whether store is in the TicketlessShare.
func (s Shape) LacksTickets(store chain.StoreCode) bool {
	return float64(s.hashKey(streamTickets, uint64(store), 0)>>11)/(1<<53) < s.TicketlessShare
}
