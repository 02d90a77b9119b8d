package checker

import (
	"bytes"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"time"
	_ "time/tzdata" // The checker may run on a machine without a zone database.

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogfile"
)

const (
	minShoppers          = 10
	correctionWindowDays = 30
	secondsPerDay        = 24 * 60 * 60
)

// catalog is the part of docs/internals/formats/catalog.md that the checker needs.
type catalog struct {
	WeekStart   time.Weekday `json:"week_start"`
	Revision    uint64
	Regions     []struct{ ID string }
	Departments []struct{ ID string }
	Products    []struct {
		ID, Name   string
		Department int
		Members    []int
	}
	Stores      []*catalogStore
	Aggregators []struct {
		ID          string
		SyncAddress string `json:"sync_address"`
		HTTPAddress string `json:"http_address"`
	}
	ReplicationFactor int           `json:"replication_factor"`
	ClosureRules      []closureRule `json:"closure_rules"`
	digest            uint64        // Of the whole plain form.
}

type catalogStore struct {
	ID, Name string
	Region   int
	Opened   date // 0 if the store has always been open.
	Calendar []struct {
		TimeZone string `json:"time_zone"`
	}
	OwnClosures []closureRule `json:"own_closures"`
	Attributes  map[string]string
	TillsRetry  bool `json:"tills_retry"`
	location    *time.Location
	closures    []closureRule
}

// closureRule closes the days of a weekday, or every day if Weekday is -1. Without Regions, it closes every store.
type closureRule struct {
	From, To date
	Weekday  time.Weekday
	Regions  []int
}

// readCatalog lets the product unpack the signed objects of an output directory.
func readCatalog(bundleDirectory string) (*catalog, error) {
	unpacked, err := catalogfile.Read(filepath.Join(bundleDirectory, catalogfile.FileName))
	if err != nil {
		return nil, err
	}
	content, err := chain.EncodeCatalog(unpacked)
	if err != nil {
		return nil, err
	}
	return decodeCatalog(content)
}

func decodeCatalog(content []byte) (*catalog, error) {
	decoded := &catalog{digest: xxh3.Hash(bytes.TrimSpace(content))}
	if err := json.Unmarshal(content, decoded); err != nil {
		return nil, fmt.Errorf("catalog: %w", err)
	}
	return decoded, decoded.prepareStores()
}

// prepareStores sets each store's unexported fields.
func (c *catalog) prepareStores() error {
	for _, store := range c.Stores {
		if len(store.Calendar) != 1 {
			return fmt.Errorf("store %s must have one time zone and start hour", store.ID)
		}
		location, err := time.LoadLocation(store.Calendar[0].TimeZone)
		if err != nil {
			return err
		}
		store.location, store.closures = location, slices.Clone(store.OwnClosures)
		for _, rule := range c.ClosureRules {
			if rule.Regions == nil || slices.Contains(rule.Regions, store.Region) {
				store.closures = append(store.closures, rule)
			}
		}
	}
	return nil
}

// isUnreliable reports whether the store gets scenarios. A replay does not preserve which cell holds a line, so only
// the day totals of such a store are compared with its transactions.
func (s *catalogStore) isUnreliable() bool { return s.Attributes["gateway"] == "unreliable" }

// clearsGaps reports whether the store's gaps are cleared after a replay, instead of ended by control totals.
func (s *catalogStore) clearsGaps() bool { return s.Attributes["recovery"] == "clear" }

// getRegion returns the region that a store has in c.
func (c *catalog) getRegion(storeID string) string {
	index := slices.IndexFunc(c.Stores, func(store *catalogStore) bool { return store.ID == storeID })
	return c.Regions[c.Stores[index].Region].ID
}

// listCategories returns the product codes of the categories in the chain file.
func (c *catalog) listCategories() (codes []int) {
	for code, product := range c.Products {
		if product.ID != "" && product.ID != "unknown" {
			codes = append(codes, code)
		}
	}
	return codes
}

// mayContain reports whether a cell of product may hold lines of category.
func (c *catalog) mayContain(product, category int) bool {
	return product == 0 || product == category || slices.Contains(c.Products[product].Members, category)
}

// listMembers returns the categories that a product other than 0 may contain.
func (c *catalog) listMembers(product int) []int {
	if c.Products[product].ID != "" {
		return []int{product}
	}
	return c.Products[product].Members
}

// getDepartment returns "" for the rest of the store, and for a folded product that spans departments.
func (c *catalog) getDepartment(product int) string {
	members := c.listMembers(product)
	if len(members) == 0 {
		return ""
	}
	department := c.Products[members[0]].Department
	if slices.ContainsFunc(members, func(member int) bool { return c.Products[member].Department != department }) {
		return ""
	}
	return c.Departments[department].ID
}

// getTime returns the instant of a store-local time. day counts from 1970-01-01.
func (s *catalogStore) getTime(day, hour, minute int) time.Time {
	return time.Date(1970, 1, 1+day, hour, minute, 0, 0, s.location)
}

// getDayHour is the inverse of getTime.
func (s *catalogStore) getDayHour(instant time.Time) (day, hour int) {
	local := instant.In(s.location)
	_, offset := local.Zone()
	return (int(local.Unix()) + offset) / secondsPerDay, local.Hour()
}

// getSlot returns the slot of an instant, as docs/internals/formats/sync.md defines it, and the end of that hour.
func (s *catalogStore) getSlot(instant time.Time) (slot int, hourEnd time.Time) {
	local := instant.In(s.location)
	start := local.Add(-time.Duration(local.Minute()*60+local.Second()) * time.Second)
	slot = local.Hour()
	if start.Add(-time.Hour).Hour() == slot {
		slot += slotRepeatedHours
	}
	return slot, start.Add(time.Hour)
}

func (s *catalogStore) hasRepeatedHour(day int) bool {
	return s.getTime(day+1, 0, 0).Sub(s.getTime(day, 0, 0)) > 24*time.Hour
}

func (s *catalogStore) hasClosure(day int) bool {
	return slices.ContainsFunc(s.closures, func(rule closureRule) bool {
		return int(rule.From) <= day && day <= int(rule.To) &&
			(rule.Weekday < 0 || rule.Weekday == s.getTime(day, openingHour, 0).Weekday())
	})
}

func formatDay(day int) string {
	return time.Unix(int64(day)*secondsPerDay, 0).UTC().Format(time.DateOnly)
}
