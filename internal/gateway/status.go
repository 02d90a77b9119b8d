package gateway

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/refusal"
	"github.com/storesum/storesum/internal/wire"
)

// maxCellCount bounds the reply of ReadCells.
const maxCellCount = 500_000

// Status is the gateway's part of GET /v1/status. It has no amount and no count of unreleased transactions.
type Status struct {
	Store             string          `json:"store"`
	Version           uint64          `json:"version"`
	AckedVersion      uint64          `json:"acked_version"`
	ChainRevision     uint64          `json:"chain_revision"`
	Time              time.Time       `json:"time"`
	IsClockConfirmed  bool            `json:"clock_confirmed"`
	ReleasedThrough   time.Time       `json:"released_through"`
	Withholding       []cell.DayRange `json:"withholding"`
	HasPendingReturns bool            `json:"pending_returns"`
	Gaps              []Gap           `json:"gaps"`
	// Unverified holds the days that are not exact for lack of control totals.
	Unverified []cell.DayRange `json:"unverified"`
	// MissingTotals holds those of them that watched files feed.
	MissingTotals []cell.DayRange `json:"missing_totals,omitempty"`
	// Unverifiable holds those of them that no control totals make exact.
	Unverifiable  []Gap `json:"unverifiable,omitempty"`
	RejectedCount int   `json:"rejected_count"`
	// QuarantinedCount counts the transactions since the last restore that the adopted cells may hold.
	QuarantinedCount int64    `json:"quarantined_count"`
	Warnings         []string `json:"warnings"`
	// CopyCount is the number of the store's machines, up to 2, that a transaction now reaches.
	CopyCount int `json:"copies"`
	// Lanes must not leave the store's machine.
	Lanes []LaneStatus `json:"lanes,omitempty"`
}

// Gap is a range of days that may lack sales.
type Gap struct {
	cell.DayRange
	Reason string `json:"reason"`
}

// GetStatus returns the status. It works while the data directory fails.
func (g *Gateway) GetStatus() Status {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	reading := g.clock.readTime()
	summary := g.published
	status := Status{
		Store:             g.store.ID,
		Version:           summary.Version,
		AckedVersion:      g.ackedVersion,
		ChainRevision:     g.catalog.Revision,
		Time:              reading.now.UTC(),
		IsClockConfirmed:  reading.isConfirmed(),
		ReleasedThrough:   time.Unix(summary.ReleasedThrough, 0).UTC(),
		HasPendingReturns: summary.HasPendingReturns,
		Withholding: append(
			[]cell.DayRange{},
			newSummaryBuilder(summary).withholding...),
		Gaps:       []Gap{},
		Warnings:   []string{},
		Unverified: []cell.DayRange{},
		Lanes:      g.listLanes(reading.getLatest()),
	}
	status.CopyCount = countCopies(status.Lanes)
	if g.standby != nil {
		if err := g.standby.CheckCopy(); err != nil {
			status.CopyCount, status.Warnings = 1, append(status.Warnings, err.Error())
		}
	}
	for _, caveat := range summary.Caveats {
		if caveat.Kind == wire.Caveat_UNVERIFIED {
			status.Unverified = append(status.Unverified, crdt.ToDayRange(caveat))
		}
	}
	for _, gap := range summary.Gaps {
		days := crdt.ToDayRange(gap)
		status.Gaps = append(status.Gaps, Gap{days, strings.ToLower(gap.Reason.String())})
	}
	if !status.IsClockConfirmed {
		status.Warnings = append(status.Warnings, fmt.Sprintf(
			"the system clock shows %s, and elapsed time or an aggregator says %s; correct it, or POST /v1/clock/confirm",
			reading.wall.UTC().Format(time.RFC3339), reading.central.UTC().Format(time.RFC3339)))
	}
	if g.writeError != nil {
		status.Warnings = append(status.Warnings, g.writeError.Error())
	}
	if g.lastDamage != nil {
		status.Warnings = append(status.Warnings,
			fmt.Sprintf("the data directory was rebuilt; check the disk: %v", g.lastDamage))
	}
	if e := g.engine; e != nil {
		status.RejectedCount = len(e.rejected.Entries)
		status.QuarantinedCount = e.state.Recovery.ArrivalCount
		for _, days := range e.listUnconfirmedCurrencyDays().intersect(status.Unverified) {
			status.Unverifiable = append(status.Unverifiable, Gap{days, "unconfirmed_currency"})
		}
		for _, days := range e.state.listUnlinkedDays() {
			status.Unverifiable = append(status.Unverifiable, Gap{days, "unlinked_refund"})
		}
		status.MissingTotals = slices.Clone(e.state.Watched.UnverifiedDays)
		if e.lacksShopperIDs {
			status.Warnings = append(status.Warnings, "sales are withheld because too few baskets have a shopper id; "+
				"send ids, or set privacy.anonymous_baskets to distinct")
		}
	}
	return status
}

// Measures holds the five standard measures.
type Measures struct {
	SalesCents  int64 `json:"sales_cents"`
	Units       int64 `json:"units"`
	RefundCents int64 `json:"refund_cents"`
	RefundUnits int64 `json:"refund_units"`
	Footfall    int64 `json:"footfall"`
}

// Totals is the store's totals since its first sale. Recorded = Released + Withheld.
type Totals struct {
	Version  uint64   `json:"version"`
	Recorded Measures `json:"recorded"`
	Released Measures `json:"released"`
	Withheld Measures `json:"withheld"`
}

func convertTotals(values cell.Values) Measures {
	return Measures{
		SalesCents: values[cell.SalesCents], Units: values[cell.Units], Footfall: values[cell.Footfall],
		RefundCents: values[cell.RefundCents], RefundUnits: values[cell.RefundUnits],
	}
}

// GetTotals returns the totals since the first sale. They come from three independent sources: a running sum of
// transactions, the released cells, and the buffer's pending lines.
func (g *Gateway) GetTotals() (totals Totals, err error) {
	err = g.readState(func(e *engine) error {
		totals = Totals{
			Version: e.summary.Version, Recorded: convertTotals(e.state.Recorded),
			Released: convertTotals(e.cells.GetTotals()), Withheld: convertTotals(e.buffer.GetWithheld()),
		}
		return nil
	})
	return totals, err
}

// Cell is a released cell with its codes resolved. Hour is null for a cell of whole days, Category for a folded cell,
// and Department for the rest of the store.
type Cell struct {
	Day        cell.Day     `json:"day"`
	LastDay    cell.Day     `json:"last_day"`
	Hour       *string      `json:"hour"`
	Slot       cell.Slot    `json:"slot"`
	View       string       `json:"view"`
	Product    cell.Product `json:"product"`
	Category   *string      `json:"category"`
	Department *string      `json:"department"`
	Measures
	Baskets  int64 `json:"baskets"`
	Shoppers int64 `json:"shoppers"`
	// ExclusiveSalesCents is cell.ExclusiveSales.
	ExclusiveSalesCents int64 `json:"exclusive_sales_cents,omitempty"`
	// ExclusionChangeCents is cell.ExclusionChange.
	ExclusionChangeCents int64 `json:"exclusion_change_cents,omitempty"`
}

// Cells is the reply of GET /v1/cells.
type Cells struct {
	Version uint64 `json:"version"`
	Cells   []Cell `json:"cells"`
}

var viewNames = [...]string{
	cell.ViewPartition: "partition", cell.ViewBreakdownIn: "breakdown_in",
	cell.ViewBreakdownOut: "breakdown_out", cell.ViewRefundsPaid: "refunds_paid",
	cell.ViewWeeklyIn: "weekly_in", cell.ViewWeeklyOut: "weekly_out",
}

// ReadCells returns the released cells that overlap the days first to last: cell.ViewPartition only, unless
// hasAllViews.
func (g *Gateway) ReadCells(first, last cell.Day, hasAllViews bool) (Cells, error) {
	reply := Cells{Cells: []Cell{}}
	err := g.readState(func(e *engine) error {
		reply.Version = e.summary.Version
		for _, info := range e.cells.ListDays() {
			if info.Day > last {
				break
			}
			cells, err := e.cells.ReadDay(info.Day)
			if err != nil {
				return err
			}
			for index := range cells {
				if c := &cells[index]; c.LastDay() >= first && (hasAllViews || c.View == cell.ViewPartition) {
					reply.Cells = append(reply.Cells, e.describeCell(c))
				}
			}
			if len(reply.Cells) > maxCellCount {
				return refusal.New(refusal.TooLarge, "%s to %s has more than %d cells; ask for fewer days",
					first, last, maxCellCount)
			}
		}
		return nil
	})
	return reply, err
}

func (s *session) describeCell(c *cell.Cell) Cell {
	described := Cell{
		Day: c.Day, LastDay: c.LastDay(), Slot: c.Slot, View: viewNames[c.View], Product: c.Product,
		Measures: convertTotals(c.Values), Baskets: c.Values[cell.Baskets], Shoppers: c.Values[cell.Shoppers],
	}
	if c.Slot != cell.NoSlot {
		described.Hour = new(s.store.Calendar.FormatHour(c.Day, c.Slot))
	}
	if c.View.IsWeekly() {
		described.LastDay = cell.GetWeek(c.Day).Last
	}
	if c.View == cell.ViewWeeklyOut {
		described.Baskets, described.ExclusionChangeCents = 0, c.Values[cell.ExclusionChange]
	}
	if int(c.Product) >= len(s.catalog.Products) {
		return described
	}
	if product := &s.catalog.Products[c.Product]; product.IsCategory() {
		described.Category, described.Department = &product.ID, &s.catalog.Departments[product.Department].ID
	} else {
		described.Baskets, described.ExclusiveSalesCents = 0, c.Values[cell.ExclusiveSales]
	}
	for index := range s.catalog.Departments {
		if department := &s.catalog.Departments[index]; department.Rest == c.Product && c.Product != cell.RestOfStore {
			described.Department = &department.ID
		}
	}
	return described
}
