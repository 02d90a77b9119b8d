package chain

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
)

const (
	// CatalogFormat is the newest version of the encoding in docs/formats/catalog.md. Earlier ones lack some fields.
	CatalogFormat = 6
	// BaseCatalogFormat is the format of a compiled catalog that needs no field of a later one.
	BaseCatalogFormat = 2
	// MaxCatalogBytes is the largest encoded catalog.
	MaxCatalogBytes = 64 << 20

	// maxListEntries bounds the memory of decoding, since a list entry of 2 bytes can decode to a whole Store.
	maxListEntries = 1 << 20
	maxProducts    = 1<<16 - productSlack
)

// selectFormat returns the lowest format that has the catalog's fields, so that nodes of the previous release keep
// reading a catalog that uses nothing new.
func (c *Catalog) selectFormat() int {
	switch {
	case c.Currency != "", slices.ContainsFunc(c.Stores, func(s Store) bool { return s.TillsRetry }):
		return 6
	case slices.ContainsFunc(c.Stores, func(s Store) bool { return len(s.FormerRegions) > 0 || s.HasUnsyncedLoss }),
		c.FirstRetainedDay > 0:
		return 5
	case slices.ContainsFunc(c.Stores, func(s Store) bool { return s.AcceptedEpoch > 0 }),
		c.EarlierHourlyRetentionDays > 0:
		return 4
	case slices.ContainsFunc(c.Stores, func(s Store) bool { return len(s.WeeklyClosures)+len(s.Clearings) > 0 }):
		return 3
	}
	return BaseCatalogFormat
}

// EncodeCatalog returns the catalog as JSON. Equal catalogs have equal encodings.
func EncodeCatalog(catalog *Catalog) ([]byte, error) { return json.Marshal(catalog) }

// DecodeCatalog parses and validates a full or a ForStore catalog.
func DecodeCatalog(data []byte) (*Catalog, error) {
	if len(data) > MaxCatalogBytes {
		return nil, fmt.Errorf("catalog has %d bytes; the limit is %d", len(data), MaxCatalogBytes)
	}
	if count := countListEntries(data); count > maxListEntries {
		return nil, fmt.Errorf("catalog has %d list entries; the limit is %d", count, maxListEntries)
	}
	catalog := &Catalog{}
	if err := json.Unmarshal(data, catalog); err != nil {
		return nil, fmt.Errorf("decode catalog: %w", err)
	}
	if catalog.Format < 1 || catalog.Format > CatalogFormat {
		return nil, fmt.Errorf("catalog has format %d; this build reads formats 1 to %d", catalog.Format, CatalogFormat)
	}
	if err := catalog.bindTimeZones(); err != nil {
		return nil, fmt.Errorf("invalid catalog: %w", err)
	}
	if err := catalog.Validate(); err != nil {
		return nil, err
	}
	return catalog, nil
}

// countListEntries returns the number of array elements in valid JSON, plus its empty arrays and objects. Each value
// but the outermost follows "[", "{" or ",", and each one in an object also follows ":".
func countListEntries(data []byte) (count int) {
	isInString := false
	for index := 0; index < len(data); index++ {
		switch character := data[index]; {
		case character == '"':
			isInString = !isInString
		case isInString && character == '\\':
			index++
		case isInString:
		case character == '[' || character == '{' || character == ',':
			count++
		case character == ':':
			count--
		}
	}
	return count
}

// Equal reports whether both catalogs have the same encoding.
func (c *Catalog) Equal(other *Catalog) bool {
	data, err := EncodeCatalog(c)
	otherData, otherErr := EncodeCatalog(other)
	return err == nil && otherErr == nil && bytes.Equal(data, otherData)
}

// Clone returns a copy whose list entries can be replaced or appended to. Lists nested in an entry stay shared.
func (c *Catalog) Clone() *Catalog {
	clone := *c
	clone.Regions = slices.Clone(c.Regions)
	clone.Departments = slices.Clone(c.Departments)
	clone.Products = slices.Clone(c.Products)
	clone.Stores = slices.Clone(c.Stores)
	clone.Aggregators = slices.Clone(c.Aggregators)
	clone.Placement.Shards = slices.Clone(c.Placement.Shards)
	clone.TimeZones = slices.Clone(c.TimeZones)
	clone.RevokedSerials = slices.Clone(c.RevokedSerials)
	clone.AnalystTokens = slices.Clone(c.AnalystTokens)
	return &clone
}
