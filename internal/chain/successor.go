package chain

import (
	"fmt"
	"slices"

	"github.com/storesum/storesum/internal/cell"
)

// CheckSuccessor returns an error unless next is c itself or a later revision of the same chain in which every code
// keeps its meaning. Both are validated catalogs. c may be a ForStore catalog; next must have each of c's stores.
func (c *Catalog) CheckSuccessor(next *Catalog) error {
	switch {
	case next.ChainID != c.ChainID:
		return fmt.Errorf("the catalog belongs to chain %s, not to chain %s", next.ChainID, c.ChainID)
	case next.Revision < c.Revision:
		return fmt.Errorf("catalog revision %d is older than the current revision %d", next.Revision, c.Revision)
	case next.Revision == c.Revision && !c.Equal(next):
		return fmt.Errorf("two different catalogs have revision %d", c.Revision)
	}
	for _, check := range []func(*Catalog) error{c.checkCodesKept, c.checkTokensKept, c.checkPlacementSuccessor} {
		if err := check(next); err != nil {
			return fmt.Errorf("catalog revision %d does not descend from revision %d: %w", next.Revision, c.Revision, err)
		}
	}
	return nil
}

// BuildGatewaySuccessor returns the catalog that a gateway with c installs for next, which is later. An unsigned
// catalog or a merge can lack some edits of c, so next needs to keep only the codes that the gateway's data uses. The
// result has the revocations of both.
func (c *Catalog) BuildGatewaySuccessor(next *Catalog) (*Catalog, error) {
	required, successor := *c, *next
	required.Revision, required.Regions, required.Placement = 0, nil, Placement{}
	successor.AddRevokedSerials(c.RevokedSerials)
	return &successor, required.CheckSuccessor(&successor)
}

// AddRevokedSerials adds those of serials that c lacks. It changes no slice that c shares.
func (c *Catalog) AddRevokedSerials(serials []string) {
	known := slices.Sorted(slices.Values(c.RevokedSerials))
	c.RevokedSerials = slices.Clip(c.RevokedSerials)
	for _, serial := range serials {
		if _, isKnown := slices.BinarySearch(known, serial); !isKnown {
			c.RevokedSerials = append(c.RevokedSerials, serial)
		}
	}
}

func (c *Catalog) checkCodesKept(next *Catalog) error {
	for code, region := range c.Regions {
		if code >= len(next.Regions) || next.Regions[code].ID != region.ID {
			return fmt.Errorf("region %q lost code %d", region.ID, code)
		}
	}
	if err := c.CheckProductsKept(next); err != nil {
		return err
	}
	for _, store := range c.Stores {
		nextStore := next.GetStore(store.Code)
		if nextStore == nil || nextStore.Shard != store.Shard ||
			nextStore.ID != store.ID && !store.HasPlaceholderID() && !nextStore.HasPlaceholderID() {
			return fmt.Errorf("store %q lost code %d or shard %d", store.ID, store.Code, store.Shard)
		}
	}
	for _, serial := range c.RevokedSerials {
		if !slices.Contains(next.RevokedSerials, serial) {
			return fmt.Errorf("certificate %s is no longer revoked", serial)
		}
	}
	return nil
}

// CheckProductsKept returns an error unless each department and product code of c has the same meaning in next.
func (c *Catalog) CheckProductsKept(next *Catalog) error {
	for code, department := range c.Departments {
		if code >= len(next.Departments) || next.Departments[code].ID != department.ID {
			return fmt.Errorf("department %q lost code %d", department.ID, code)
		}
	}
	for code, product := range c.Products {
		if code >= len(next.Products) || next.Products[code].ID != product.ID ||
			!isSubset(product.Members, next.Products[code].Members) {
			return fmt.Errorf("product %d lost its id %q or a member", code, product.ID)
		}
	}
	return nil
}

func (c *Catalog) checkPlacementSuccessor(next *Catalog) error {
	before, after := c.Placement, next.Placement
	if after.Number < before.Number || len(after.Shards) < len(before.Shards) {
		return fmt.Errorf("placement %d with %d shards follows placement %d with %d",
			after.Number, len(after.Shards), before.Number, len(before.Shards))
	}
	if after.Number > before.Number {
		return nil
	}
	for code, shard := range before.Shards {
		if !shard.HasSameReplicas(after.Shards[code]) {
			return fmt.Errorf("shard %d changed replicas within placement %d", code, before.Number)
		}
	}
	return nil
}

// isSubset reports whether the ascending list superset has every element of subset.
func isSubset(subset, superset []cell.Product) bool {
	return !slices.ContainsFunc(subset, func(product cell.Product) bool {
		_, found := slices.BinarySearch(superset, product)
		return !found
	})
}
