package chain

import (
	"slices"

	"github.com/storesum/storesum/internal/calendar"
)

// ForStore returns the catalog that a gateway holds: the same revision, with only its own store and time zones, and
// without the central sections.
func (c *Catalog) ForStore(code StoreCode) *Catalog {
	scoped := *c
	scoped.Stores = []Store{*c.GetStore(code)}
	scoped.StoreGroups, scoped.AnalystTokens, scoped.Certificates, scoped.IsCentralMissing = nil, nil, nil, false
	scoped.OmittedPromises, scoped.UserSections, scoped.RevokedUserDigests = nil, UserSections{}, nil
	scoped.TimeZones = slices.DeleteFunc(slices.Clone(c.TimeZones), func(zone calendar.TimeZone) bool {
		return !scoped.Stores[0].Calendar.UsesTimeZone(zone.Name)
	})
	if c.Format < SignedFormat {
		scoped.EarlierHourlyRetentionDays, scoped.FirstRetainedDay = 0, 0
		scoped.Stores[0].Clearings, scoped.Stores[0].AcceptedEpoch, scoped.Stores[0].FormerRegions = nil, 0, nil
	}
	return &scoped
}

// UpgradeFormat converts a clone of a catalog to the lowest signed format that has its fields, with the same meaning.
// It never lowers the format.
func (c *Catalog) UpgradeFormat() error {
	previousFormat := c.Format
	c.Format = max(c.Format, SignedFormat)
	if c.SignIn != nil || len(c.RevokedUsers) > 0 || slices.ContainsFunc(c.AnalystTokens, AnalystToken.needsFormat7) {
		c.Format = accessFormat
	}
	if previousFormat >= SignedFormat {
		return nil
	}
	for index := range c.Stores {
		store := &c.Stores[index]
		store.OwnClosures = store.ListExpandedClosures()
		for _, rule := range store.Calendar { // Format 1 has no time zones.
			if !slices.ContainsFunc(c.TimeZones, func(zone calendar.TimeZone) bool { return zone.Name == rule.TimeZone }) {
				c.TimeZones = append(c.TimeZones, calendar.TimeZone{Name: rule.TimeZone}.ReplaceOffsets(0, rule.GetLocation()))
			}
		}
	}
	return c.BindTimeZones()
}

// HasSameContent reports whether c, a compiled successor of previous, differs from it at most in its format.
func (c *Catalog) HasSameContent(previous *Catalog) bool {
	if previous.Format >= SignedFormat {
		return c.Revision == previous.Revision
	}
	// Under an earlier format, the encoding has the expanded closures in place of the rules.
	expanded := c.Clone()
	expanded.Format, expanded.Revision, expanded.ClosureRules = previous.Format, previous.Revision, nil
	expanded.TimeZones = previous.TimeZones // Another release has other built-in rules, or none.
	for index := range expanded.Stores {
		expanded.Stores[index].OwnClosures = nil
	}
	return expanded.Equal(previous)
}
