package chain

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
)

const (
	// CatalogFormat is the newest version of the encoding in docs/internals/formats/catalog.md. Earlier ones lack some
	// fields. An update states it only while a reader must not ignore them; see Placement.HasMerge.
	CatalogFormat = 8
	// accessFormat is the version that adds UserSections, and the limits of tokens.
	accessFormat = 7
	// SignedFormat is the first signed version. A catalog keeps it until it needs a field of a later one.
	SignedFormat = 6
	// MaxCatalogBytes is the largest encoded catalog.
	MaxCatalogBytes = 64 << 20

	// maxListEntries bounds the memory of decoding, since a list entry of 2 bytes can decode to a whole Store.
	maxListEntries = 1 << 20
	MaxProducts    = 1<<16 - productSlack
)

// EncodeCatalog returns the catalog as JSON. Equal catalogs have equal encodings.
func EncodeCatalog(catalog *Catalog) ([]byte, error) {
	stored := *catalog
	if catalog.Format >= SignedFormat {
		stored.Stores = slices.Clone(catalog.Stores)
		for index := range stored.Stores {
			stored.Stores[index].Closures, stored.Stores[index].WeeklyClosures = nil, nil
		}
	}
	return json.Marshal(&stored)
}

// DecodeCatalog parses and validates a full or a ForStore catalog.
func DecodeCatalog(data []byte) (*Catalog, error) {
	if err := CheckDecodingLimits(data); err != nil {
		return nil, err
	}
	catalog := &Catalog{}
	if err := json.Unmarshal(data, catalog); err != nil {
		return nil, fmt.Errorf("decode catalog: %w", err)
	}
	if err := catalog.Resolve(); err != nil {
		return nil, err
	}
	return catalog, nil
}

// Resolve derives the fields that are not encoded, and validates the catalog.
func (c *Catalog) Resolve() error {
	if c.Format < 1 || c.Format > CatalogFormat {
		return fmt.Errorf("catalog has format %d; this build reads formats 1 to %d", c.Format, CatalogFormat)
	}
	err := c.BindTimeZones()
	if err == nil && c.Format >= SignedFormat {
		err = c.ExpandClosures()
	}
	if err != nil {
		return fmt.Errorf("invalid catalog: %w", err)
	}
	return c.Validate()
}

// CheckDecodingLimits refuses JSON that would take too much memory to decode as a catalog.
func CheckDecodingLimits(data []byte) error {
	return checkLimits(data, MaxCatalogBytes, maxListEntries)
}

// CheckReservedLimits is CheckDecodingLimits without the room that is reserved for revocations, which holds over 1,000.
func CheckReservedLimits(data []byte) error {
	const reserveDivisor = 64
	return checkLimits(data, MaxCatalogBytes-MaxCatalogBytes/reserveDivisor, maxListEntries-maxListEntries/reserveDivisor)
}

func checkLimits(data []byte, maxBytes, maxEntries int) error {
	if len(data) > maxBytes {
		return fmt.Errorf("catalog has %d bytes; the limit is %d", len(data), maxBytes)
	}
	// This upper bound of countListEntries is ten times faster.
	if bytes.Count(data, []byte("["))+bytes.Count(data, []byte("{"))+bytes.Count(data, []byte(",")) <= maxEntries {
		return nil
	}
	if count := countListEntries(data); count > maxEntries {
		return fmt.Errorf("catalog has %d list entries; the limit is %d", count, maxEntries)
	}
	return nil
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
	clone.Placement = c.Placement.Clone()
	clone.TimeZones = slices.Clone(c.TimeZones)
	clone.RevokedSerials = slices.Clone(c.RevokedSerials)
	clone.AnalystTokens = slices.Clone(c.AnalystTokens)
	clone.RevokedTokenDigests = slices.Clone(c.RevokedTokenDigests)
	clone.RevokedUsers = slices.Clone(c.RevokedUsers)
	clone.Certificates = slices.Clone(c.Certificates)
	return &clone
}
