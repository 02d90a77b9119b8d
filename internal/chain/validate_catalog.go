package chain

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

// Validate checks every index, id, time zone and setting, so that a caller can use them without further checks.
func (c *Catalog) Validate() error {
	for _, validate := range []func() error{
		c.validateSettings, c.validateIDs, c.validateProducts, c.validateStores, c.validatePlacement, c.validateTokens,
	} {
		if err := validate(); err != nil {
			return fmt.Errorf("invalid catalog: %w", err)
		}
	}
	return nil
}

func (c *Catalog) validateSettings() error {
	if c.ChainID == "" || c.Revision == 0 {
		return errors.New("chain_id and revision are required")
	}
	if _, isKnown := periodWeeks[c.Fiscal.Pattern]; !isKnown {
		return fmt.Errorf("fiscal.pattern %q is unknown", c.Fiscal.Pattern)
	}
	for _, setting := range []struct {
		name                    string
		value, minimum, maximum int
	}{
		{"privacy.min_shoppers", c.Privacy.MinShoppers, MinShoppersFloor, MaxMinShoppers},
		{"privacy.earlier_min_shoppers", c.Privacy.GetLowestMinShoppers(), MinShoppersFloor, c.Privacy.MinShoppers},
		{"replication_factor", c.ReplicationFactor, 1, MaxAggregators},
		{"correction_window_days", c.CorrectionWindowDays, 1, MaxWindowDays},
		{"hourly_retention_days", c.HourlyRetentionDays, 1, int(cell.MaxDay)},
		{"earlier_hourly_retention_days", c.GetLowestRetentionDays(), 1, c.HourlyRetentionDays},
		{"week_start", c.WeekStart, int(time.Sunday), int(time.Saturday)},
		{"late_window_hours", c.getLateWindowHours(), 0, MaxLateWindowHours},
		{"currency_decimals", c.GetCurrencyDecimals(), 0, MaxCurrencyDecimals},
		{"fiscal.end_month_index", c.Fiscal.EndMonthIndex, 0, int(time.December) - 1},
		{"the store count", len(c.Stores), 1, MaxStores},
		{"the product count", len(c.Products), 1, MaxProducts},
		{"the aggregator count", len(c.Aggregators), 1, 2 * MaxAggregators},
		{"the shard count", len(c.Placement.Shards), 1, MaxStores},
	} {
		if setting.value < setting.minimum || setting.value > setting.maximum {
			return fmt.Errorf("%s is %d; expected %d to %d", setting.name, setting.value, setting.minimum, setting.maximum)
		}
	}
	return nil
}

func (c *Catalog) validateIDs() error {
	categories := slices.DeleteFunc(slices.Clone(c.Products), func(product Product) bool { return !product.IsCategory() })
	return errors.Join(
		checkUniqueIDs("region", c.Regions, func(region Named) string { return region.ID }),
		checkUniqueIDs("department", c.Departments, func(department Department) string { return department.ID }),
		checkUniqueIDs("category", categories, func(category Product) string { return category.ID }),
		checkUniqueIDs("store", c.Stores, func(store Store) string { return store.ID }),
		checkUniqueIDs("store group", c.StoreGroups, func(group StoreGroup) string { return group.ID }),
		checkUniqueIDs("aggregator", c.Aggregators, func(aggregator Aggregator) string { return aggregator.ID }),
	)
}

func checkUniqueIDs[Entry any](kind string, entries []Entry, getID func(Entry) string) error {
	seen := make(map[string]bool, len(entries))
	for _, entry := range entries {
		id := getID(entry)
		if err := CheckID(id); err != nil {
			return fmt.Errorf("%s id %w", kind, err)
		}
		if seen[id] {
			return fmt.Errorf("%s %q is listed twice", kind, id)
		}
		seen[id] = true
	}
	return nil
}

func (c *Catalog) validateProducts() error {
	if rest := c.Products[cell.RestOfStore]; rest.IsCategory() || len(rest.Members) > 0 {
		return errors.New("product 0 must be empty")
	}
	if !slices.ContainsFunc(c.Products, func(product Product) bool { return product.ID == UnknownID }) {
		return fmt.Errorf("category %q is missing", UnknownID)
	}
	for code, product := range c.Products {
		if product.Department < 0 || product.Department >= len(c.Departments) {
			return fmt.Errorf("product %d has unknown department %d", code, product.Department)
		}
		for index, member := range product.Members {
			isCategory := int(member) < len(c.Products) && c.Products[member].IsCategory()
			if product.IsCategory() || !isCategory || index > 0 && member <= product.Members[index-1] {
				return fmt.Errorf("product %d has invalid member %d; expected ascending categories in a folded product",
					code, member)
			}
		}
	}
	for _, department := range c.Departments {
		if department.Rest == cell.RestOfStore || int(department.Rest) >= len(c.Products) ||
			c.Products[department.Rest].IsCategory() {
			return fmt.Errorf("department %q has rest %d, which is not a folded product", department.ID, department.Rest)
		}
	}
	return nil
}

func (c *Catalog) validateStores() error {
	for _, group := range c.StoreGroups {
		if slices.ContainsFunc(group.Stores, func(code StoreCode) bool { return c.GetStore(code) == nil }) {
			return fmt.Errorf("store group %q has an unknown store", group.ID)
		}
	}
	for index, store := range c.Stores {
		err := errors.Join(CheckNodeID(store.ID), store.Calendar.Validate())
		isUnknown := func(former FormerRegion) bool { return former.Region < 0 || former.Region >= len(c.Regions) }
		switch {
		case err != nil:
			return fmt.Errorf("store %q: %w", store.ID, err)
		case store.Code >= MaxStores || len(c.Stores) > 1 && int(store.Code) != index:
			return fmt.Errorf("store %q has code %d at index %d", store.ID, store.Code, index)
		case store.Region < 0 || store.Region >= len(c.Regions):
			return fmt.Errorf("store %q has unknown region %d", store.ID, store.Region)
		case slices.ContainsFunc(store.FormerRegions, isUnknown):
			return fmt.Errorf("store %q has an unknown region in former_regions", store.ID)
		case int(store.Shard) >= len(c.Placement.Shards):
			return fmt.Errorf("store %q has unknown shard %d", store.ID, store.Shard)
		case store.Weight < 0 || store.Weight > MaxWeight:
			return fmt.Errorf("store %q has invalid weight %v", store.ID, store.Weight)
		}
	}
	return nil
}

func (c *Catalog) validatePlacement() error {
	for _, aggregator := range c.Aggregators {
		if err := CheckNodeID(aggregator.ID); err != nil {
			return err
		}
	}
	for code, shard := range c.Placement.Shards {
		if len(shard.Replicas) == 0 {
			return fmt.Errorf("shard %d has no replicas", code)
		} else if shard.IsMerge && len(shard.Next) == 0 {
			return fmt.Errorf("shard %d has is_merge without next", code)
		}
		for _, ids := range [][]string{shard.Replicas, shard.Next} {
			for index, id := range ids {
				if c.GetAggregator(id) == nil || slices.Contains(ids[:index], id) {
					return fmt.Errorf("shard %d has unknown or repeated aggregator %q", code, id)
				}
			}
		}
	}
	return nil
}
